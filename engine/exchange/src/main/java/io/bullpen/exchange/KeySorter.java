package io.bullpen.exchange;

import io.bullpen.data.Vector;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** Computes a {@code MergeOrder}: it groups the rows of a {@link TimeSorter} by key, with one counting sort on dense key IDs. */
final class KeySorter implements RowOrder {
    /** Key IDs outlive a step to save interning. Beyond a limit they start anew. */
    private static final int MAX_RETAINED_KEYS = 1 << 19;

    private static final int MAX_RETAINED_KEY_BYTES = 64 << 20;

    /** Keys with this many rows in a step precede the others, so that their tiles have long runs. */
    private static final int MIN_FREQUENT_KEY_ROWS = 32;

    private final ReceivedRows received;
    private final Vector[] keys;
    private final TimeSorter timeSorter;
    private final KeyTable keyTable;

    /** The key ID of each row. */
    private int[] keyIds = {};

    /** By key ID, the number of rows and then the index of the next one. It is all zeros between steps. */
    private int[] offsets = {};

    /** A bit per key ID, which is set only within {@link #sortStepKeys}. */
    private long[] keyBits = {};

    private int[] stepKeyIds = {};
    private int stepKeyCount;
    private int[] order = {};

    /** {@code keys} hold all received rows of each step. */
    KeySorter(ReceivedRows received, Vector[] keys, TimeSorter timeSorter) {
        this.received = received;
        this.keys = keys;
        this.timeSorter = timeSorter;
        keyTable = new KeyTable(Arrays.stream(keys).map(Vector::getType).toList());
    }

    @Override
    public void beginStep() {
        if (keyTable.size() > MAX_RETAINED_KEYS
                || keyTable.getRetainedBytes() > MAX_RETAINED_KEY_BYTES
                || keyTable.hasFullDictionary()) {
            keyTable.clear();
        }
        int rowCount = received.getRowCount();
        keyIds = IntArrays.grow(keyIds, rowCount, 0);
        keyTable.internKeys(keys, rowCount, keyIds);
        order = IntArrays.grow(order, rowCount, 0);
        stepKeyIds = IntArrays.grow(stepKeyIds, Math.min(rowCount, keyTable.size()) + 1, 0);
        offsets = IntArrays.grow(offsets, keyTable.size(), 0);
        keyBits = LongArrays.grow(keyBits, Math.ceilDiv(keyTable.size(), Long.SIZE), 0);
    }

    @Override
    public List<Section> orderRows(Lane lane) {
        int start = received.getStart(lane);
        int end = received.getEnd(lane);
        countRows(start, end);
        sortStepKeys();
        List<Section> sections = assignOffsets(start, end);
        groupRows(timeSorter.sortRows(lane), start, end);
        for (int i = 0; i < stepKeyCount; i++) {
            offsets[stepKeyIds[i]] = 0;
        }
        timeSorter.resolveTies(order, start, end, keyIds);
        return sections;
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

    private void countRows(int startRow, int endRow) {
        int keyCount = 0;
        for (int row = startRow; row < endRow; row++) {
            int keyId = keyIds[row];
            stepKeyIds[keyCount] = keyId;
            keyCount += (offsets[keyId]++ - 1) >>> 31;
        }
        stepKeyCount = keyCount;
    }

    /** Operators also number keys by first appearance, so ascending IDs let them visit their state in address order. */
    private void sortStepKeys() {
        for (int i = 0; i < stepKeyCount; i++) {
            keyBits[stepKeyIds[i] / Long.SIZE] |= 1L << stepKeyIds[i];
        }
        for (int word = 0, i = 0; i < stepKeyCount; word++) {
            for (long bits = keyBits[word]; bits != 0; bits &= bits - 1) {
                stepKeyIds[i++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
            keyBits[word] = 0;
        }
    }

    /** Divides {@code [start, end)} among the keys, and returns the sections of the frequent and the rare ones. */
    private List<Section> assignOffsets(int start, int end) {
        int rareStart = start;
        int frequentKeyCount = 0;
        for (int i = 0; i < stepKeyCount; i++) {
            int count = offsets[stepKeyIds[i]];
            rareStart += count >= MIN_FREQUENT_KEY_ROWS ? count : 0;
            frequentKeyCount += count >= MIN_FREQUENT_KEY_ROWS ? 1 : 0;
        }
        int frequentOffset = start;
        int rareOffset = rareStart;
        for (int i = 0; i < stepKeyCount; i++) {
            int count = offsets[stepKeyIds[i]];
            if (count >= MIN_FREQUENT_KEY_ROWS) {
                offsets[stepKeyIds[i]] = frequentOffset;
                frequentOffset += count;
            } else {
                offsets[stepKeyIds[i]] = rareOffset;
                rareOffset += count;
            }
        }
        return List.of(
                new Section(order, start, rareStart, frequentKeyCount),
                new Section(order, rareStart, end, stepKeyCount - frequentKeyCount));
    }

    private void groupRows(int[] timeOrder, int start, int end) {
        for (int i = start; i < end; i++) {
            int row = timeOrder[i];
            order[offsets[keyIds[row]]++] = row;
        }
    }
}
