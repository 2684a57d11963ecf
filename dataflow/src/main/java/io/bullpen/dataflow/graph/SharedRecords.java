package io.bullpen.dataflow.graph;
import it.unimi.dsi.fastutil.ints.IntArrays;

import java.util.Arrays;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.Call;
import io.bullpen.data.Column;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.stateless.FilterOperator;
import java.util.List;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.formats.RowEncoder;
import java.util.stream.Stream;
import java.util.function.Supplier;

/**
 * The encoded rows of one batch, for queries that filter the same rows and select the same columns. A row is encoded
 * when the first of them selects it, and the others copy its bytes.
 */
final class SharedRecords {
    private static final int NOT_ENCODED = -1;

    private final ExpressionScope scope;
    private final BoundColumns keys;
    private final BoundColumns columns;
    private final RowEncoder encoder;
    private final Supplier<Boolean> errorFree;
    private final ByteWriter records = new ByteWriter();
    private int[] startsByRow = {};
    private int[] endsByRow = {};
    private int[] missingRows = {};
    private int queryCount;

    /** Everything that determines the bytes of a row of {@code input}. */
    record Layout(NodeOutput input, List<Expression> keys, List<Expression> columns, List<Column> schema, DataFormat format) {
        static Layout of(NodeOutput input, PhysicalOperator.Output plan) {
            return new Layout(input, plan.keys(), plan.columns(), plan.query().plan().columns(), plan.query().format());
        }

        /** A computed column would be evaluated for the rows that no query selects. */
        boolean isShareable() {
            return Stream.concat(keys.stream(), columns.stream()).noneMatch(Call.class::isInstance);
        }
    }

    SharedRecords(Layout layout) {
        scope = layout.input().getScope();
        keys = new BoundColumns(layout.keys(), scope);
        columns = new BoundColumns(layout.columns(), scope);
        encoder = RowEncoder.create(layout.format(), layout.schema(), layout.keys().stream().map(Expression::type).toList());
        errorFree = scope.cachePerBatch(this::beginBatch);
    }

    /** Returns the output of a query that follows {@code filter}. It leaves batches with errors to {@code fallback}. */
    BatchConsumer addQuery(FilterOperator filter, OutputBuffers buffers, BatchConsumer fallback) {
        queryCount++;
        return count -> {
            if (errorFree.get()) {
                appendRecords(filter.getSelectedRows(), count, buffers.openWriters()[0]);
                buffers.addRowCount(0, count);
            } else {
                fallback.acceptBatch(count);
            }
        };
    }

    private boolean beginBatch() {
        int rowCount = scope.getRowCount();
        if (queryCount > 1) {
            startsByRow = IntArrays.grow(startsByRow, rowCount, 0);
            endsByRow = IntArrays.grow(endsByRow, rowCount, 0);
            missingRows = IntArrays.grow(missingRows, rowCount, 0);
            Arrays.fill(startsByRow, 0, rowCount, NOT_ENCODED);
            records.setLength(0);
        }
        return !columns.hasErrors(rowCount);
    }

    private void appendRecords(int[] rows, int count, ByteWriter target) {
        if (queryCount == 1) {
            encoder.encodeRows(keys.readVectors(), columns.readVectors(), rows, count, target);
        } else {
            encodeMissingRows(rows, count);
            copyRecords(rows, count, target);
        }
    }

    private void encodeMissingRows(int[] rows, int count) {
        int missingCount = 0;
        for (int i = 0; i < count; i++) {
            missingRows[missingCount] = rows[i];
            missingCount += startsByRow[rows[i]] >>> 31;
        }
        int offset = records.getLength();
        encoder.encodeRows(keys.readVectors(), columns.readVectors(), missingRows, missingCount, records);
        for (int i = 0; i < missingCount; i++) {
            startsByRow[missingRows[i]] = offset;
            offset += Integer.BYTES + ByteReader.getInt(records.getArray(), offset);
            endsByRow[missingRows[i]] = offset;
        }
    }

    /** Copies adjacent records together, which for a filter on the key are all rows of a key. */
    private void copyRecords(int[] rows, int count, ByteWriter target) {
        int start = startsByRow[rows[0]];
        int end = start;
        for (int i = 0; i < count; i++) {
            if (startsByRow[rows[i]] != end) {
                target.writeBytes(records.getArray(), start, end - start);
                start = startsByRow[rows[i]];
            }
            end = endsByRow[rows[i]];
        }
        target.writeBytes(records.getArray(), start, end - start);
    }
}
