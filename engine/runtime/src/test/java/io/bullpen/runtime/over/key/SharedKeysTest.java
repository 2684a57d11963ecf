package io.bullpen.runtime.over.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.Position;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.state.KeyTable;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SharedKeysTest {
    private static final int KEY_COUNT = 100_000;

    private final SharedKeys shared = new SharedKeys(
            List.of(new ColumnReference("key", SqlType.BIGINT)),
            new ExpressionScope(column -> () -> new Vector(column.type())));
    private final KeyTable largeTable = new KeyTable(List.of(SqlType.BIGINT));

    SharedKeysTest() {
        Vector keys = Vector.of(
                SqlType.BIGINT,
                LongStream.range(0, KEY_COUNT).map(i -> 1_000 * i).boxed().toList());
        largeTable.internKeys(new Vector[] {keys}, KEY_COUNT, new int[KEY_COUNT]);
    }

    @Test
    void adoptsTheLargestTableAndDividesItsMemory() {
        shared.registerOperator(createStep(0), new KeyTable(List.of(SqlType.BIGINT)), 0);
        shared.registerOperator(createStep(0), largeTable, KEY_COUNT);
        shared.registerOperator(createStep(0), largeTable, KEY_COUNT);
        assertThat(shared.getTable()).isSameAs(largeTable);
        assertThat(shared.getShareBytes(largeTable, KEY_COUNT)).isEqualTo(largeTable.getRetainedBytes() / 2);
    }

    @Test
    void replacesAMostlyUnusedTableOnlyAtTheStartOfAStep() {
        KeySubset subset = new KeySubset(largeTable);
        subset.translateIds(new int[] {70, 5, 70}, 3);
        shared.registerOperator(createStep(0), largeTable, KEY_COUNT);
        assertThat(shared.getTable()).isSameAs(largeTable);
        shared.registerOperator(createStep(0), largeTable, 0);
        assertThat(shared.getTable()).isSameAs(largeTable);

        shared.registerOperator(createStep(1), largeTable, subset.size());
        subset.moveKeys(shared.getTable());
        assertThat(shared.getTable().size()).isEqualTo(2);
        assertThat(subset.gatherKeys(new int[] {0, 1})[0].getWords()).startsWith(70_000, 5_000);
    }

    private static Step createStep(long timeNanos) {
        return new Step(Position.atTime(timeNanos), Position.atTime(timeNanos + 1), false);
    }
}
