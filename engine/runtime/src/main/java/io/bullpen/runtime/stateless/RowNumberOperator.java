package io.bullpen.runtime.stateless;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers adjacent rows that have equal times and keys. Such a run may span batches, but never steps. */
public final class RowNumberOperator implements Operator {
    private final PhysicalOperator.RowNumber plan;
    private final InputBinder input;
    private final BatchConsumer downstream;
    private final RunIndexes rowNumbers;
    private final Vector ranks = new Vector(SqlType.BIGINT);
    private final Vector denseRanks = new Vector(SqlType.BIGINT);

    /** Null unless a consumer reads RANK or DENSE_RANK. */
    private @Nullable RunIndexes peerNumbers;

    private long denseRank;

    public RowNumberOperator(PhysicalOperator.RowNumber plan, InputBinder input, BatchConsumer downstream) {
        this.plan = plan;
        this.input = input;
        this.downstream = downstream;
        rowNumbers = new RunIndexes(List.of());
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        boolean isRank = column.equals(RankFunction.RANK.deriveColumn(plan.rank()));
        if (isRank || column.equals(RankFunction.DENSE_RANK.deriveColumn(plan.rank()))) {
            peerNumbers = peerNumbers == null ? new RunIndexes(plan.sortValues()) : peerNumbers;
            return () -> isRank ? ranks : denseRanks;
        }
        return column.equals(plan.rank()) ? () -> rowNumbers.indexes : input.bind(column);
    }

    @Override
    public void acceptBatch(int rowCount) {
        long[] rowIndexes = rowNumbers.computeIndexes(rowCount);
        if (peerNumbers != null) {
            long[] peerIndexes = peerNumbers.computeIndexes(rowCount);
            ranks.reset(rowCount);
            denseRanks.reset(rowCount);
            for (int row = 0; row < rowCount; row++) {
                denseRank = rowIndexes[row] == 1 ? 1 : denseRank + (peerIndexes[row] == 1 ? 1 : 0);
                ranks.getWords()[row] = rowIndexes[row] - peerIndexes[row] + 1;
                denseRanks.getWords()[row] = denseRank;
            }
        }
        downstream.acceptBatch(rowCount);
    }

    /** The 1-based index of each row among the adjacent rows with its time, keys and further values. */
    private final class RunIndexes {
        private final BoundColumns columns;
        private final Vector indexes = new Vector(SqlType.BIGINT);
        private List<@Nullable Object> previousKey = List.of();
        private long previousIndex;

        RunIndexes(List<Expression> furtherValues) {
            List<Expression> values = new ArrayList<>(List.of(PhysicalOperator.TIME));
            values.addAll(plan.keys());
            values.addAll(furtherValues);
            columns = new BoundColumns(values, input);
        }

        long[] computeIndexes(int rowCount) {
            Vector[] keys = columns.readVectors();
            indexes.reset(rowCount);
            long[] words = indexes.getWords();
            words[0] = copyKey(keys, 0).equals(previousKey) ? previousIndex + 1 : 1;
            for (int row = 1; row < rowCount; row++) {
                words[row] = VectorRows.areRowsEqual(keys, row - 1, keys, row) ? words[row - 1] + 1 : 1;
            }
            previousKey = copyKey(keys, rowCount - 1);
            previousIndex = words[rowCount - 1];
            return words;
        }
    }

    private static List<@Nullable Object> copyKey(Vector[] keys, int row) {
        List<@Nullable Object> values = new ArrayList<>(keys.length);
        for (Vector key : keys) {
            values.add(key.getObject(row));
        }
        return values;
    }
}
