package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.state.RecordBytes;
import io.bullpen.runtime.state.RowFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** Collects results, each for a window and a key, and some with a stored row, and emits them in batches. A column is computed when it is read. */
final class WindowOutput {
    private static final long SEQUENCE = -1;

    /** A batch ends once its stored rows have this size. */
    private static final int MAX_ROW_BYTES = 1 << 18;

    private final BatchConsumer downstream;
    private final Map<ColumnReference, Consumer<Vector>> writersByColumn = new HashMap<>();
    private final IntArrayList keyIds = new IntArrayList();
    private final IntArrayList rowStarts = new IntArrayList();
    private final LongArrayList tags = new LongArrayList();
    private final LongArrayList starts = new LongArrayList();
    private final LongArrayList ends = new LongArrayList();
    private ByteWriter rowBytes = new ByteWriter();

    WindowOutput(BatchConsumer downstream) {
        this.downstream = downstream;
        defineWords(PhysicalOperator.TIME, index -> ends.getLong(index) - 1);
        defineWords(PhysicalOperator.SEQUENCE, _ -> SEQUENCE);
    }

    int size() {
        return keyIds.size();
    }

    /** Returns what the operator has passed with the result at {@code index} of the batch. */
    long getTag(int index) {
        return tags.getLong(index);
    }

    long getEndNanos(int index) {
        return ends.getLong(index);
    }

    /** Lets a later call define {@code column} again. */
    void removeColumn(ColumnReference column) {
        writersByColumn.remove(column);
    }

    /** Defines a column whose rows {@code writer} replaces for each batch, unless the column is defined. */
    void defineColumn(ColumnReference column, Consumer<Vector> writer) {
        writersByColumn.putIfAbsent(column, writer);
    }

    /** Defines a column by the word at each index of the batch. */
    void defineWords(ColumnReference column, IntToLongFunction words) {
        defineColumn(column, target -> {
            target.reset(size());
            for (int index = 0; index < size(); index++) {
                target.getWords()[index] = words.applyAsLong(index);
            }
        });
    }

    /** Defines a column as column {@code keyIndex} of each result's key in {@code keys}. */
    void defineKey(ColumnReference column, Supplier<KeyTable> keys, int keyIndex) {
        defineColumn(column, target -> keys.get().gatherColumn(keyIndex, keyIds.elements(), size(), target));
    }

    /** Defines {@code columns} as the fields of each result's row, which has {@code format}. */
    void defineRowColumns(List<ColumnReference> columns, RowFormat format) {
        for (ColumnReference column : columns) {
            int fieldIndex = columns.indexOf(column);
            defineColumn(
                    column,
                    target -> format.readField(fieldIndex, rowBytes.getArray(), rowStarts.elements(), size(), target));
        }
    }

    void defineBounds(ColumnReference windowStart, ColumnReference windowEnd) {
        defineWords(windowStart, starts::getLong);
        defineWords(windowEnd, ends::getLong);
    }

    ColumnReader bindColumn(ColumnReference column) {
        Consumer<Vector> writer = writersByColumn.get(column);
        if (writer == null) {
            throw new IllegalArgumentException(
                    "%s is not among the outputs %s".formatted(column, writersByColumn.keySet()));
        }
        Vector values = new Vector(column.type());
        return () -> {
            writer.accept(values);
            return values;
        };
    }

    /** Emits the earlier results first if they fill a batch. */
    void addResult(int keyId, long startNanos, long endNanos, long tag) {
        if (size() == Vector.BATCH_CAPACITY || rowBytes.getLength() > MAX_ROW_BYTES) {
            emitBatch();
        }
        keyIds.add(keyId);
        tags.add(tag);
        starts.add(startNanos);
        ends.add(endNanos);
    }

    /** Gives the latest result a copy of a row. */
    void setLastRow(byte[] source, int offset, int length) {
        rowStarts.add(rowBytes.getLength());
        rowBytes.writeBytes(source, offset, length);
    }

    /** Is {@link #setLastRow(byte[], int, int)} for a row in a page. */
    void setLastRow(long address, int length) {
        rowStarts.add(RecordBytes.appendBytes(address, length, rowBytes));
    }

    void emitBatch() {
        if (size() > 0) {
            downstream.acceptBatch(size());
            keyIds.clear();
            rowStarts.clear();
            rowBytes = rowBytes.getLength() > 2 * MAX_ROW_BYTES ? new ByteWriter() : rowBytes;
            rowBytes.setLength(0);
            tags.clear();
            starts.clear();
            ends.clear();
        }
    }

    long getRetainedBytes() {
        return (long) keyIds.elements().length * writersByColumn.size() * Long.BYTES + rowBytes.getArray().length;
    }
}
