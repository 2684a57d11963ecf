package io.bullpen.runtime.stateless;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Numbers adjacent rows that have equal times and keys. Such a run may span batches, but never steps. */
public final class RowNumberOperator implements Operator {
    private final ColumnReference rankColumn;
    private final InputBinder input;
    private final BatchConsumer downstream;
    private final BoundColumns keyColumns;
    private final Vector ranks = new Vector(SqlType.BIGINT);
    private List<@Nullable Object> previousKey = List.of();
    private long previousRank;

    public RowNumberOperator(PhysicalOperator.RowNumber plan, InputBinder input, BatchConsumer downstream) {
        this.input = input;
        this.downstream = downstream;
        rankColumn = plan.rank();
        keyColumns = new BoundColumns(
                Stream.concat(Stream.of(PhysicalOperator.TIME), plan.keys().stream())
                        .toList(),
                input);
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return column.equals(rankColumn) ? () -> ranks : input.bind(column);
    }

    @Override
    public void acceptBatch(int rowCount) {
        Vector[] keys = keyColumns.readVectors();
        ranks.reset(rowCount);
        long[] words = ranks.getWords();
        words[0] = copyKey(keys, 0).equals(previousKey) ? previousRank + 1 : 1;
        for (int row = 1; row < rowCount; row++) {
            words[row] = VectorRows.areRowsEqual(keys, row - 1, keys, row) ? words[row - 1] + 1 : 1;
        }
        previousKey = copyKey(keys, rowCount - 1);
        previousRank = words[rowCount - 1];
        downstream.acceptBatch(rowCount);
    }

    private static List<@Nullable Object> copyKey(Vector[] keys, int row) {
        List<@Nullable Object> values = new ArrayList<>(keys.length);
        for (Vector key : keys) {
            values.add(key.getObject(row));
        }
        return values;
    }
}
