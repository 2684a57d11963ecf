package io.bullpen.exchange;

import io.bullpen.data.Vector;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** Computes a {@code MergeOrder}: it groups the words of a {@link TimeSorter} by key, and compares the rows that remain tied. */
final class KeySorter implements RowOrder {
    /** Key IDs outlive a step to save interning. Beyond a limit they start anew. */
    static final int MAX_RETAINED_KEYS = 1 << 19;

    private static final int MAX_RETAINED_KEY_BYTES = 64 << 20;
    /** Keys with this many rows in a step precede the others, so that their batches have long runs. */
    private static final int MIN_FREQUENT_KEY_ROWS = 32;

    private final ReceivedRows received;
    private final Lane splitLane;
    private final List<ColumnDecoder> keyDecoders;
    private final Vector[] keys;
    private final TimeSorter timeSorter;
    private final KeyTable keyTable;
    /** The key ID of each row, and later the buffer of a merge sort. */
    private int[] keyIds = {};
    /** By key ID, the number of rows and then the index of the next one. It is all zeros between steps. */
    private int[] offsets = {};
    /** A bit per key ID, which is set only within {@link #sortStepKeys}. */
    private long[] keyBits = {};

    private int[] stepKeyIds = {};
    private int stepKeyCount;
    private int[] order = {};

    /** Creates a sorter that takes the rows of split keys from {@code splitLane}. */
    KeySorter(ReceivedRows received, Lane splitLane, List<ColumnDecoder> keyDecoders, TimeSorter timeSorter) {
        this.received = received;
        this.splitLane = splitLane;
        this.keyDecoders = keyDecoders;
        this.timeSorter = timeSorter;
        keys = keyDecoders.stream().map(ColumnDecoder::getRows).toArray(Vector[]::new);
        keyTable = new KeyTable(Arrays.stream(keys).map(Vector::getType).toList());
    }

    @Override
    public OrderedRows orderRows() {
        internKeys(received.getRowCount());
        stepKeyCount = 0;
        int splitCount = assignOffsets(splitLane, 0);
        int splitKeyCount = stepKeyCount;
        int count = assignOffsets(Lane.UNSPLIT, splitCount);
        // The rows that only other exchanges emit get an unused ID, and follow all others.
        int omittedId = keyTable.size();
        offsets[omittedId] = count;
        received.forEachRange(
                splitLane == Lane.SLICE ? Lane.OWNER_COPY : Lane.SLICE,
                (startRow, endRow) -> Arrays.fill(keyIds, startRow, endRow, omittedId));
        long[] grouped = groupEntries(timeSorter.sortEntries(), received.getRowCount());
        offsets[omittedId] = 0;
        for (int i = 0; i < stepKeyCount; i++) {
            offsets[stepKeyIds[i]] = 0;
        }
        resolveTies(grouped, count, timeSorter.getRowBits());
        timeSorter.assignSequences(order, count);
        return new OrderedRows(order, splitCount, count, splitKeyCount, stepKeyCount - splitKeyCount);
    }

    /** Returns the memory that grows with the rows of a step. */
    long getBufferBytes() {
        return ((long) keyIds.length + order.length + stepKeyIds.length) * Integer.BYTES;
    }

    /** Returns the memory that grows with the keys of all steps. */
    long getCacheBytes() {
        return keyTable.getRetainedBytes() + (long) offsets.length * Integer.BYTES;
    }

    void clearCache() {
        keyTable.clear();
        offsets = IntArrays.EMPTY_ARRAY;
    }

    private void internKeys(int rowCount) {
        keyDecoders.forEach(ColumnDecoder::decodeRows);
        if (keyTable.size() > MAX_RETAINED_KEYS
                || keyTable.getRetainedBytes() > MAX_RETAINED_KEY_BYTES
                || keyTable.hasFullDictionary()) {
            keyTable.clear();
        }
        keyIds = IntArrays.grow(keyIds, rowCount, 0);
        keyTable.internKeys(keys, rowCount, keyIds);
        order = IntArrays.grow(order, rowCount, 0);
        stepKeyIds = IntArrays.grow(stepKeyIds, Math.min(rowCount, keyTable.size()) + 1, 0);
        offsets = IntArrays.grow(offsets, keyTable.size() + 1, 0);
        keyBits = LongArrays.grow(keyBits, Math.ceilDiv(keyTable.size(), Long.SIZE), 0);
    }

    /** Reserves the indexes from {@code start} on for the rows of {@code lane}, and returns their end. No key is in two lanes. */
    private int assignOffsets(Lane lane, int start) {
        int firstKey = stepKeyCount;
        received.forEachRange(lane, this::countRows);
        sortStepKeys(firstKey);
        int frequentOffset = start;
        int rareOffset = start;
        for (int i = firstKey; i < stepKeyCount; i++) {
            int count = offsets[stepKeyIds[i]];
            rareOffset += count >= MIN_FREQUENT_KEY_ROWS ? count : 0;
        }
        for (int i = firstKey; i < stepKeyCount; i++) {
            int count = offsets[stepKeyIds[i]];
            if (count >= MIN_FREQUENT_KEY_ROWS) {
                offsets[stepKeyIds[i]] = frequentOffset;
                frequentOffset += count;
            } else {
                offsets[stepKeyIds[i]] = rareOffset;
                rareOffset += count;
            }
        }
        return rareOffset;
    }

    private void countRows(int startRow, int endRow) {
        int keyCount = stepKeyCount;
        for (int row = startRow; row < endRow; row++) {
            int keyId = keyIds[row];
            stepKeyIds[keyCount] = keyId;
            keyCount += (offsets[keyId]++ - 1) >>> 31;
        }
        stepKeyCount = keyCount;
    }

    /** Operators also number keys by first appearance, so ascending IDs let them visit their state in address order. */
    private void sortStepKeys(int firstKey) {
        for (int i = firstKey; i < stepKeyCount; i++) {
            keyBits[stepKeyIds[i] / Long.SIZE] |= 1L << stepKeyIds[i];
        }
        for (int word = 0, i = firstKey; i < stepKeyCount; word++) {
            for (long bits = keyBits[word]; bits != 0; bits &= bits - 1) {
                stepKeyIds[i++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
            keyBits[word] = 0;
        }
    }

    private long[] groupEntries(long[] entries, int rowCount) {
        long[] grouped = timeSorter.getSpareEntries();
        int rowMask = (1 << timeSorter.getRowBits()) - 1;
        int keyShift = timeSorter.getKeyShift();
        for (int i = 0; i < rowCount; i++) {
            int keyId = keyIds[(int) entries[i] & rowMask];
            grouped[offsets[keyId]++] = entries[i] | ((long) keyId << keyShift);
        }
        return grouped;
    }

    private void resolveTies(long[] grouped, int count, int rowBits) {
        int rowMask = (1 << rowBits) - 1;
        for (int i = 0; i < count; i++) {
            order[i] = (int) grouped[i] & rowMask;
        }
        int comparedCount = 0;
        for (int end = findInversion(grouped, 1, count, rowBits);
                end < count;
                end = findInversion(grouped, end, count, rowBits)) {
            int start = end;
            while (start > 0 && isTiedWithPrevious(grouped, start, rowBits)) {
                start--;
            }
            while (end < count && isTiedWithPrevious(grouped, end, rowBits)) {
                end++;
            }
            System.arraycopy(order, start, keyIds, start, end - start);
            IntArrays.mergeSort(order, start, end, timeSorter, keyIds);
            comparedCount += end - start;
        }
        timeSorter.onRowsCompared(comparedCount);
    }

    /** Returns the first index from {@code start} whose row must precede its predecessor, or else {@code count}. */
    private int findInversion(long[] grouped, int start, int count, int rowBits) {
        for (int i = start; i < count; i++) {
            if (isTiedWithPrevious(grouped, i, rowBits) && timeSorter.compare(order[i - 1], order[i]) > 0) {
                return i;
            }
        }
        return count;
    }

    private static boolean isTiedWithPrevious(long[] grouped, int index, int rowBits) {
        return (grouped[index] ^ grouped[index - 1]) >>> rowBits == 0;
    }
}
