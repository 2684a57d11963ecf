package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.formats.RowEncoder;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.expression.ExpressionScope;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * The encoded rows of one batch, for queries that select the same columns from the same rows or from subsets of them.
 * A row is encoded when the first query writes it, and the others copy its bytes.
 */
final class SharedRecords {
    private static final int NOT_ENCODED = -1;

    private final ExpressionScope scope;
    private final BoundColumns keys;
    private final BoundColumns columns;
    private final ResultSizeLimit sizeLimit;
    private final RowEncoder encoder;
    private final Supplier<Boolean> errorFree;
    private final ByteWriter records = new ByteWriter();
    private int[] startsByRow = {};
    private int[] endsByRow = {};
    private int[] missingRows = {};
    private int viewCount;

    /** Creates the records of the columns of {@code plan} for the rows of {@code scope}. */
    SharedRecords(PhysicalOperator.Output plan, ExpressionScope scope) {
        this.scope = scope;
        keys = new BoundColumns(plan.keys(), scope);
        columns = new BoundColumns(plan.columns(), scope);
        sizeLimit = new ResultSizeLimit(plan, scope);
        encoder = ResultOutput.createEncoder(plan);
        errorFree = scope.cachePerBatch(this::beginBatch);
    }

    /** Adds a query. {@code selectedRows} supplies the index in the shared batch of each row of the query's batch. */
    View createView(PhysicalOperator.Output plan, Supplier<int[]> selectedRows) {
        viewCount++;
        return new View(new BoundColumns(plan.columns(), scope), selectedRows);
    }

    private boolean beginBatch() {
        int rowCount = scope.getRowCount();
        startsByRow = IntArrays.grow(startsByRow, rowCount, 0);
        endsByRow = IntArrays.grow(endsByRow, rowCount, 0);
        missingRows = IntArrays.grow(missingRows, rowCount, 0);
        Arrays.fill(startsByRow, 0, rowCount, NOT_ENCODED);
        records.setLength(0);
        return !columns.hasErrors(rowCount) && !sizeLimit.canBeExceeded();
    }

    private void encodeMissingRows(int[] rows, int count) {
        int missingCount = 0;
        for (int i = 0; i < count; i++) {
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
            endsByRow[missingRows[i]] = offset;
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

        /** Appends row i of the query's batch to {@code targets[partitions[i]]}. Adjacent records take one copy. */
        void appendRecords(int rowCount, int[] partitions, ByteWriter[] targets) {
            int[] rows = selectedRows.get();
            encodeMissingRows(rows, rowCount);
            int next = 0;
            while (next < rowCount) {
                int partition = partitions[next];
                int start = startsByRow[rows[next]];
                int end = start;
                for (; next < rowCount && startsByRow[rows[next]] == end && partitions[next] == partition; next++) {
                    end = endsByRow[rows[next]];
                }
                targets[partition].writeBytes(records.getArray(), start, end - start);
            }
        }
    }
}
