package io.bullpen.runtime.over.accumulator;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.runtime.over.history.ArgumentValues;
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
    void addValue(long high, long low, int sign) {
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
    public void writeResult(Vector target, int row) {
        target.getWords()[row] = countValues();
    }

    @Override
    public void writeState(ByteWriter target, boolean complete) {
        int first = complete ? 0 : writtenLogSize;
        target.writeVarint((log.size() - first) / 2);
        for (int i = first; i < log.size(); i += 2) {
            values.writeValue(target, log.getLong(i), log.getLong(i + 1));
        }
        writtenLogSize = log.size();
    }

    @Override
    public void readState(ByteReader source) {
        appendState(source);
    }

    @Override
    public void appendState(ByteReader source) {
        for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
            Vector value = values.readValue(source);
            addValue(value.getHighWord(0), value.getWords()[0], 1);
        }
    }

    @Override
    public long getRetainedBytes() {
        return 4 * OBJECT_BYTES + (long) countValues() * ENTRY_BYTES;
    }

    private int countValues() {
        return wordCounts.size() + wideCounts.size();
    }
}
