package io.bullpen.runtime.window;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The output of an operator that emits one row per group. A column is computed only for the rows that are read, so a group
 * that fails a HAVING clause or a watchlist costs no other result.
 */
final class GroupOutput {
    private static final long SEQUENCE = -1;

    private final BatchConsumer downstream;
    private final Map<String, ColumnReader> columns = new TreeMap<>();
    private GroupBatch batch = new GroupBatch(new int[0], new int[0]);
    private long timeNanos;
    private long batchNumber;

    /** Defines the key, time and sequence columns. */
    GroupOutput(List<NamedExpression> keyColumns, PaneTable table, BatchConsumer downstream) {
        this.downstream = downstream;
        for (int i = 0; i < keyColumns.size(); i++) {
            int keyIndex = i;
            defineColumn(
                    keyColumns.get(i).toReference(),
                    (groups, target) ->
                            table.getKeys().gatherColumn(keyIndex, groups.getKeyIds(), groups.size(), target));
        }
        defineColumn(PhysicalOperator.TIME, (groups, target) -> target.fillRows(groups.size(), timeNanos));
        defineColumn(PhysicalOperator.SEQUENCE, (groups, target) -> target.fillRows(groups.size(), SEQUENCE));
    }

    /** Defines a column whose rows {@code computation} replaces for each batch. */
    void defineColumn(ColumnReference column, BiConsumer<GroupBatch, Vector> computation) {
        columns.put(column.name(), new LazyColumn(new Vector(column.type()), computation));
    }

    /** Defines a column that the caller fills before each batch. */
    void exposeVector(String name, Vector vector) {
        columns.put(name, () -> vector);
    }

    ColumnReader bindColumn(ColumnReference column) {
        ColumnReader reader = columns.get(column.name());
        if (reader == null) {
            throw new IllegalArgumentException(
                    "Column %s is not among the outputs %s".formatted(column.name(), columns.keySet()));
        }
        return reader;
    }

    void emitBatch(GroupBatch groups, long rowTimeNanos) {
        batch = groups;
        timeNanos = rowTimeNanos;
        batchNumber++;
        downstream.acceptBatch(groups.size());
    }

    private final class LazyColumn implements ColumnReader {
        private final Vector vector;
        private final BiConsumer<GroupBatch, Vector> computation;
        private long computedBatchNumber;

        LazyColumn(Vector vector, BiConsumer<GroupBatch, Vector> computation) {
            this.vector = vector;
            this.computation = computation;
        }

        @Override
        public Vector read() {
            if (computedBatchNumber != batchNumber) {
                computedBatchNumber = batchNumber;
                computation.accept(batch, vector);
            }
            return vector;
        }

        @Override
        public void gatherRows(int[] rows, int count, Vector target) {
            computation.accept(batch.selectRows(rows, count), target);
        }

        @Override
        public boolean canSkipRows() {
            return true;
        }
    }
}
