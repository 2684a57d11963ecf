package io.bullpen.runtime.keyed;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/** Collects results, each for a window and a stored row, and emits them in batches. A column is computed when it is read. */
final class WindowOutput {
    private static final long SEQUENCE = -1;

    private final BatchConsumer downstream;
    private final Map<ColumnReference, Consumer<Vector>> writersByColumn = new HashMap<>();
    private final IntArrayList rows = new IntArrayList();
    private final LongArrayList tags = new LongArrayList();
    private final LongArrayList starts = new LongArrayList();
    private final LongArrayList ends = new LongArrayList();

    WindowOutput(BatchConsumer downstream) {
        this.downstream = downstream;
        defineWords(PhysicalOperator.TIME, index -> ends.getLong(index) - 1);
        defineWords(PhysicalOperator.SEQUENCE, _ -> SEQUENCE);
    }

    int size() {
        return rows.size();
    }

    /** Returns what the operator has passed with the result at {@code index} of the batch. */
    long getTag(int index) {
        return tags.getLong(index);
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

    /** Defines a column as the value of each result's row in {@code stored}. */
    void defineStored(ColumnReference column, Supplier<Vector> stored) {
        defineColumn(column, target -> target.gather(stored.get(), rows.elements(), size()));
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
    void addResult(int row, long startNanos, long endNanos, long tag) {
        if (size() == Vector.BATCH_CAPACITY) {
            emitBatch();
        }
        rows.add(row);
        tags.add(tag);
        starts.add(startNanos);
        ends.add(endNanos);
    }

    void emitBatch() {
        if (size() > 0) {
            downstream.acceptBatch(size());
            rows.clear();
            tags.clear();
            starts.clear();
            ends.clear();
        }
    }

    long getRetainedBytes() {
        return (long) rows.elements().length * writersByColumn.size() * Long.BYTES;
    }
}
