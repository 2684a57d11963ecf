package io.bullpen.functions.aggregate;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The latest values of a frame that are not NULL: the last one, and as many before it as the call's constant. */
final class RecentValues extends AggregateState {
    private final ArgumentDomain domain;
    private final int capacity;

    /** A ring with the high and the low word of each value. It grows up to the capacity. */
    private long[] words = LongArrays.EMPTY_ARRAY;

    private int nextIndex;
    private long count;

    /** The mark of the last row. */
    private byte lastMark = Vector.PRESENT;

    RecentValues(StateContext context) {
        domain = context.domains().getFirst();
        capacity = (int) context.constant() + 1;
    }

    @Override
    public void addRow(ArgumentRow row) {
        appendValue(row.high, row.low);
    }

    @Override
    public void addNullRow() {
        lastMark = Vector.NULL;
    }

    @Override
    public void removeRow(ArgumentRow row) {
        count--;
    }

    void writeLast(Vector target, int row) {
        writeValue(1, target, row);
    }

    /** Stores the value at the call's distance, which does not count the last row. */
    void writePreceding(Vector target, int row) {
        writeValue(lastMark == Vector.NULL ? capacity - 1 : capacity, target, row);
    }

    @Override
    public void writeTo(ByteWriter target) {
        int retainedCount = (int) Math.min(count, capacity);
        target.writeVarint(retainedCount);
        for (int distance = retainedCount; distance > 0; distance--) {
            int offset = findOffset(distance);
            domain.writeValue(target, words[offset], words[offset + 1]);
        }
        target.writeByte(lastMark);
    }

    @Override
    public void addFrom(ByteReader source) {
        for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
            Vector value = domain.readValue(source);
            appendValue(value.getHighWord(0), value.getWords()[0]);
        }
        if (source.readByte() == Vector.NULL) {
            addNullRow();
        }
    }

    @Override
    public long getRetainedBytes() {
        return OBJECT_BYTES + (long) words.length * Long.BYTES;
    }

    private void appendValue(long high, long low) {
        words = LongArrays.grow(words, 2 * nextIndex + 2);
        words[2 * nextIndex] = high;
        words[2 * nextIndex + 1] = low;
        nextIndex = nextIndex + 1 == capacity ? 0 : nextIndex + 1;
        count++;
        lastMark = Vector.PRESENT;
    }

    private void writeValue(int distance, Vector target, int row) {
        if (distance > count) {
            target.setMark(row, Vector.NULL);
        } else {
            int offset = findOffset(distance);
            target.setWide(row, words[offset], words[offset + 1]);
        }
    }

    /** The last value has the {@code distance} 1. */
    private int findOffset(int distance) {
        return 2 * (nextIndex - distance + (distance > nextIndex ? capacity : 0));
    }
}
