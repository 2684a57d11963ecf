package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;

/** COUNT(DISTINCT), as the number of occurrences of each value in the frame. */
final class DistinctCounter extends AggregateState {
    private static final int ENTRY_BYTES = 40;

    private final ArgumentDomain values;
    private final Long2IntOpenHashMap wordCounts = new Long2IntOpenHashMap(1);
    private final Map<WideValue, Integer> wideCounts = new HashMap<>();

    /** In an unbounded frame, the high and low word of each value in order of appearance. A delta is a suffix. */
    private final LongArrayList log = new LongArrayList();

    private final boolean unbounded;
    private int writtenLogSize;

    private record WideValue(long high, long low) {}

    DistinctCounter(StateContext context) {
        values = context.domains().getFirst();
        unbounded = !context.bounded();
    }

    @Override
    public void addRow(ArgumentRow row) {
        addValue(row.high, row.low, 1);
    }

    @Override
    public void removeRow(ArgumentRow row) {
        addValue(row.high, row.low, -1);
    }

    private void addValue(long high, long low, int sign) {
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

    void writeCount(Vector target, int row) {
        target.getWords()[row] = countValues();
    }

    @Override
    public void writeTo(ByteWriter target) {
        writeLog(target, 0);
    }

    @Override
    public void writeDelta(ByteWriter target) {
        writeLog(target, writtenLogSize);
    }

    @Override
    public boolean hasAdditiveDeltas() {
        return true;
    }

    private void writeLog(ByteWriter target, int first) {
        target.writeVarint((log.size() - first) / 2);
        for (int i = first; i < log.size(); i += 2) {
            values.writeValue(target, log.getLong(i), log.getLong(i + 1));
        }
        writtenLogSize = log.size();
    }

    @Override
    public void addFrom(ByteReader source) {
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
