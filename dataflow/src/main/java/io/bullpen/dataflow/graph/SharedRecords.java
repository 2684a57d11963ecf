package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.formats.RowEncoder;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of one batch, for queries that select the same columns from the same rows or from subsets of them.
 * A row is encoded when the first query writes it, and the others copy its bytes.
 */
final class SharedRecords {
    private static final int NOT_ENCODED = -1;

    /** The bounds of records are read from their lengths, which is fast only while they are in the L1 cache. */
    private static final int CHUNK_ROWS = 256;

    private final ExpressionScope scope;
    private final BoundColumns keys;
    private final BoundColumns columns;
    private final ResultSizeLimit sizeLimit;
    private final RowEncoder encoder;
    private final Supplier<Boolean> errorFree;
    private final Supplier<Buffers> buffers;
    private int viewCount;

    private static final class Buffers {
        final ByteWriter records = new ByteWriter();
        final int[] startsByRow = new int[Vector.BATCH_CAPACITY];
        final int[] endsByRow = new int[Vector.BATCH_CAPACITY];
        final int[] missingRows = new int[CHUNK_ROWS];

        /** Adjacent records take one copy. */
        void copyRecords(int[] rows, int first, int end, int @Nullable [] partitions, ByteWriter[] targets) {
            int next = first;
            while (next < end) {
                int partition = partitions == null ? 0 : partitions[next];
                int startOffset = startsByRow[rows[next]];
                int endOffset = startOffset;
                for (;
                        next < end
                                && startsByRow[rows[next]] == endOffset
                                && (partitions == null || partitions[next] == partition);
                        next++) {
                    endOffset = endsByRow[rows[next]];
                }
                targets[partition].writeBytes(records.getArray(), startOffset, endOffset - startOffset);
            }
        }
    }

    /** Creates the records of the columns of {@code plan} for the rows of {@code scope}. */
    SharedRecords(PhysicalOperator.Output plan, ExpressionScope scope, RowEncoder encoder) {
        this.scope = scope;
        keys = new BoundColumns(plan.keys(), scope);
        columns = new BoundColumns(plan.columns(), scope);
        sizeLimit = new ResultSizeLimit(plan, scope);
        this.encoder = encoder;
        buffers = scope.getBorrower().bindBuffer(Buffers.class, Buffers::new);
        errorFree = scope.cachePerBatch(this::beginBatch);
    }

    /** Adds a query. {@code selectedRows} supplies the index in the shared batch of each row of the query's batch. */
    View createView(PhysicalOperator.Output plan, Supplier<int[]> selectedRows) {
        viewCount++;
        return new View(new BoundColumns(plan.columns(), scope), selectedRows);
    }

    private boolean beginBatch() {
        int rowCount = scope.getRowCount();
        Arrays.fill(buffers.get().startsByRow, 0, rowCount, NOT_ENCODED);
        buffers.get().records.setLength(0);
        return !columns.hasErrors(rowCount) && !sizeLimit.canBeExceeded();
    }

    private void encodeMissingRows(int[] rows, int first, int end, Buffers shared) {
        ByteWriter records = shared.records;
        int[] missingRows = shared.missingRows;
        int[] startsByRow = shared.startsByRow;
        int missingCount = 0;
        for (int i = first; i < end; i++) {
            missingRows[missingCount] = rows[i];
            missingCount += startsByRow[rows[i]] >>> 31;
        }
        int offset = records.getLength();
        if (missingCount > 0) {
            encoder.encodeRows(keys.readVectors(), columns.readVectors(), missingRows, missingCount, records);
        }
        for (int i = 0; i < missingCount; i++) {
            startsByRow[missingRows[i]] = offset;
            offset += Integer.BYTES + ByteReader.getInt(records.getArray(), offset);
            shared.endsByRow[missingRows[i]] = offset;
        }
    }

    /** One query's access to the records. */
    final class View {
        private final BoundColumns ownColumns;
        private final Supplier<int[]> selectedRows;

        private View(BoundColumns ownColumns, Supplier<int[]> selectedRows) {
            this.ownColumns = ownColumns;
            this.selectedRows = selectedRows;
        }

        /** Returns false if the query has to encode the current batch itself. */
        boolean isUsable() {
            return viewCount > 1 && Arrays.equals(ownColumns.readVectors(), columns.readVectors()) && errorFree.get();
        }

        /** Appends row i of the query's batch to {@code targets[partitions[i]]}, or to the only target. */
        void appendRecords(int rowCount, int @Nullable [] partitions, ByteWriter[] targets) {
            int[] rows = selectedRows.get();
            for (int first = 0; first < rowCount; first += CHUNK_ROWS) {
                int end = Math.min(rowCount, first + CHUNK_ROWS);
                encodeMissingRows(rows, first, end, buffers.get());
                buffers.get().copyRecords(rows, first, end, partitions, targets);
            }
        }
    }
}
