package io.bullpen.exchange;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntConsumer;

/** Finds the last row in event order that one batch has in each slice of each split key. */
final class LastSliceRows {
    private final ColumnReader keyColumn;
    private final ColumnReader timeColumn;
    private final ColumnReader sequenceColumn;
    private final Long2IntOpenHashMap rowsBySlice = new Long2IntOpenHashMap();
    private final IntArrayList slicedRows = new IntArrayList();
    private final LongArrayList slices = new LongArrayList();

    LastSliceRows(Expression key, InputBinder input) {
        keyColumn = input.bind(key);
        timeColumn = input.bind(PhysicalOperator.TIME);
        sequenceColumn = input.bind(PhysicalOperator.SEQUENCE);
    }

    void addRow(int row, int keyIndex, int task) {
        slicedRows.add(row);
        slices.add(((long) keyIndex << Integer.SIZE) + task);
    }

    /** Passes at least the last rows to {@code consumer}, except those of the NULL key, and forgets all rows. */
    void takeRows(IntConsumer consumer) {
        Vector keys = keyColumn.read();
        long[] times = timeColumn.read().getWords();
        long[] sequences = sequenceColumn.read().getWords();
        for (int i = 0; i < slicedRows.size(); i++) {
            int row = slicedRows.getInt(i);
            if (keys.getMark(row) != Vector.PRESENT) {
                continue;
            }
            int last = rowsBySlice.getOrDefault(slices.getLong(i), row);
            if (keys.getWords()[row] != keys.getWords()[last] || keys.getHighWord(row) != keys.getHighWord(last)) {
                // Two keys with equal hashes share their slices.
                consumer.accept(row);
            } else if (times[row] > times[last] || (times[row] == times[last] && sequences[row] >= sequences[last])) {
                rowsBySlice.put(slices.getLong(i), row);
            }
        }
        rowsBySlice.values().forEach(consumer);
        rowsBySlice.clear();
        slicedRows.clear();
        slices.clear();
    }
}
