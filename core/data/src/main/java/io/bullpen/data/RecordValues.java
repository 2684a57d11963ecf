package io.bullpen.data;

/** The values of consecutive log records that lie in one array. Its owner reuses it for the following records. */
public final class RecordValues {
    /** Is large enough for the cache misses of many records to overlap, and keeps their bytes in the L1 cache. */
    public static final int CAPACITY = 256;

    private final int[] offsets = new int[CAPACITY];
    private final int[] lengths = new int[CAPACITY];
    private byte[] array = {};
    private int count;

    /** Discards all values. Those that follow lie in {@code newArray}. */
    public void reset(byte[] newArray) {
        array = newArray;
        count = 0;
    }

    /** Adds a value, whose {@code length} is -1 if it is null. */
    public void addValue(int offset, int length) {
        offsets[count] = offset;
        lengths[count++] = length;
    }

    /** Adds the values at the indexes {@code [first, end)} of the two arrays. */
    public void addValues(int[] valueOffsets, int[] valueLengths, int first, int end) {
        System.arraycopy(valueOffsets, first, offsets, count, end - first);
        System.arraycopy(valueLengths, first, lengths, count, end - first);
        count += end - first;
    }

    /** Makes each value empty that is null or longer than {@code maxLength}. */
    public void clearUnreadableValues(int maxLength) {
        for (int index = 0; index < count; index++) {
            if (Integer.compareUnsigned(lengths[index], maxLength) > 0) {
                lengths[index] = 0;
            }
        }
    }

    public int computeMeanLength() {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += Math.max(lengths[index], 0);
        }
        return sum / count;
    }

    public byte[] getArray() {
        return array;
    }

    public int getCount() {
        return count;
    }

    public int getOffset(int index) {
        return offsets[index];
    }

    public int getLength(int index) {
        return lengths[index];
    }
}
