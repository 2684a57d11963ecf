package io.bullpen.runtime.over;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;

/** COUNT(DISTINCT), as the number of occurrences of each value in the frame. */
final class DistinctCounter extends FrameAccumulator.Persistent {
    private static final int ENTRY_BYTES = 40;

    private final ArgumentValues values;
    private final Long2IntOpenHashMap wordCounts = new Long2IntOpenHashMap(1);
    private final Map<WideValue, Integer> wideCounts = new HashMap<>();

    /** In an unbounded frame, the high and low word of each value in order of appearance. A delta is a suffix. */
    private final LongArrayList log = new LongArrayList();

    private final boolean unbounded;
    private int writtenLogSize;

    private record WideValue(long high, long low) {}

    DistinctCounter(ArgumentValues values, boolean unbounded) {
        this.values = values;
        this.unbounded = unbounded;
    }

    @Override
    void addValue(Vector source, int row, int sign) {
        long high = source.getHighWord(row);
        long low = source.getWords()[row];
        if (high != low >> 63) {
            wideCounts.merge(
                    new WideValue(high, low),
                    sign,
                    (count, change) -> change < 0 && count == 1 ? null : count + change);
        } else if (wordCounts.addTo(low, sign) == 1 && sign < 0) {
            wordCounts.remove(low);
        }
        if (unbounded && countValues() > log.size() / 2) {
            log.add(high);
            log.add(low);
        }
    }

    @Override
    void writeResult(Vector target, int row) {
        target.getWords()[row] = countValues();
    }

    @Override
    void writeState(ByteWriter target, boolean complete) {
        int first = complete ? 0 : writtenLogSize;
        target.writeVarint((log.size() - first) / 2);
        for (int i = first; i < log.size(); i += 2) {
            values.writeValue(target, log.getLong(i), log.getLong(i + 1));
        }
        writtenLogSize = log.size();
    }

    @Override
    void readState(ByteReader source) {
        appendState(source);
    }

    @Override
    void appendState(ByteReader source) {
        for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
            addValue(values.readValue(source), 0, 1);
        }
    }

    @Override
    long getRetainedBytes() {
        return 4 * OBJECT_BYTES + (long) countValues() * ENTRY_BYTES;
    }

    private int countValues() {
        return wordCounts.size() + wideCounts.size();
    }
}
