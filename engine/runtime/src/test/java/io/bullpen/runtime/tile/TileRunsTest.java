package io.bullpen.runtime.tile;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.state.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TileRunsTest {
    private static final List<ColumnReference> KEYS =
            List.of(new ColumnReference("first", SqlType.BIGINT), new ColumnReference("second", SqlType.BIGINT));

    private final Random random = new Random(1);
    private final Vector[] columns = new Vector[KEYS.size()];

    @ParameterizedTest
    @CsvSource({"1, false", "3, true", "100, false", "100, true", "100000, false"})
    void findsRunsAndKeyIds(int meanRunLength, boolean hasNulls) {
        ExpressionScope scope = new ExpressionScope(column -> () -> columns[KEYS.indexOf(column)]);
        TileRuns runs = TileRuns.shareIn(scope, KEYS);
        KeyTable table = new KeyTable(List.of(SqlType.BIGINT, SqlType.BIGINT));
        scope.addConsumer(rowCount -> {
            int[] expectedStarts = IntStream.rangeClosed(0, rowCount)
                    .filter(row -> row == 0 || row == rowCount || differsFromPrevious(row))
                    .toArray();
            assertThat(Arrays.copyOf(runs.readStarts(), runs.readRunCount() + 1))
                    .isEqualTo(expectedStarts);
            int[] actualIds = Arrays.copyOf(runs.readRowKeyIds(table), rowCount);
            int[] expectedIds = new int[rowCount];
            table.internKeys(columns, rowCount, expectedIds);
            assertThat(actualIds).isEqualTo(expectedIds);
        });
        for (int rowCount : new int[] {1, 2, 63, 64, 65, 1000, 128, Vector.BATCH_CAPACITY}) {
            Arrays.setAll(columns, _ -> createColumn(rowCount, meanRunLength, hasNulls));
            scope.acceptBatch(rowCount);
        }
    }

    private boolean differsFromPrevious(int row) {
        return Arrays.stream(columns)
                .anyMatch(column -> !Objects.equals(column.getObject(row), column.getObject(row - 1)));
    }

    private Vector createColumn(int rowCount, int meanRunLength, boolean hasNulls) {
        List<@Nullable Long> values = new ArrayList<>();
        Long value = 0L;
        while (values.size() < rowCount) {
            if (random.nextInt(meanRunLength) == 0) {
                value = hasNulls && random.nextInt(3) == 0 ? null : Long.valueOf(random.nextInt(4));
            }
            values.add(value);
        }
        return Vector.of(SqlType.BIGINT, values);
    }
}
