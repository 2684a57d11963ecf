package io.bullpen.exchange;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes rows with equal keys adjacent, with one stable counting sort on dense key IDs. */
final class KeyGrouper {
    /** Key IDs outlive a step to save interning. Beyond a limit they start anew. */
    private static final int MAX_RETAINED_KEYS = 1 << 19;

    private static final int MAX_RETAINED_KEY_BYTES = 64 << 20;

    /** Keys with this many rows precede the others, so that their tiles have long runs. */
    private static final int MIN_FREQUENT_KEY_ROWS = 32;

    /** A tile visits every operator, which does not pay for fewer rows. */
    private static final int MIN_SECTION_ROWS = 512;

    private final KeyTable keyTable;
    private final @Nullable KeyClusters clusters;

    /** The key ID of each row. */
    private int[] keyIds = {};

    /** By key ID, the number of rows and then the index of the next one. It is all zeros between calls. */
    private int[] offsets = {};

    /** A bit per key ID, which is set only within {@link #sortPresentKeys}. */
    private long[] keyBits = {};

    private int[] presentKeyIds = {};
    private int presentKeyCount;
    private int[] order = {};

    KeyGrouper(List<SqlType> keyTypes, @Nullable KeyClusters clusters) {
        this.clusters = clusters;
        keyTable = new KeyTable(keyTypes);
    }

    /** Prepares for the {@code rowCount} rows that the following calls of {@link #groupRows} list. */
    void beginRows(int rowCount) {
        if (keyTable.size() > MAX_RETAINED_KEYS
                || keyTable.getRetainedBytes() > MAX_RETAINED_KEY_BYTES
                || keyTable.hasFullDictionary()) {
            clearCache();
        }
        keyIds = IntArrays.grow(keyIds, rowCount, 0);
        order = IntArrays.grow(order, rowCount, 0);
    }

    /** Takes the keys of the rows from {@code firstRow} on, before any are grouped. */
    void addKeys(Vector[] keys, int firstRow, int rowCount) {
        keyTable.internKeys(keys, rowCount, order);
        System.arraycopy(order, 0, keyIds, firstRow, rowCount);
    }

    int[] getOrder() {
        return order;
    }

    int[] getKeyIds() {
        return keyIds;
    }

    /** Groups the rows {@code [start, end)}, which the same range of {@code inputOrder} lists. The sections refer to {@link #getOrder}. */
    List<Section> groupRows(int[] inputOrder, int start, int end) {
        presentKeyIds = IntArrays.grow(presentKeyIds, Math.min(end - start, keyTable.size()) + 1, 0);
        offsets = IntArrays.grow(offsets, keyTable.size(), 0);
        keyBits = LongArrays.grow(keyBits, Math.ceilDiv(keyTable.size(), Long.SIZE), 0);
        countRows(start, end);
        sortPresentKeys();
        if (clusters != null) {
            clusters.sortKeys(keyTable, presentKeyIds, presentKeyCount);
        }
        List<Section> sections = assignOffsets(start, end);
        for (int i = start; i < end; i++) {
            int row = inputOrder[i];
            order[offsets[keyIds[row]]++] = row;
        }
        for (int i = 0; i < presentKeyCount; i++) {
            offsets[presentKeyIds[i]] = 0;
        }
        return sections;
    }

    /** Returns the memory that grows with the rows. */
    long getBufferBytes() {
        return ((long) keyIds.length + order.length + presentKeyIds.length) * Integer.BYTES;
    }

    /** Returns the memory that grows with the keys of all calls. */
    long getCacheBytes() {
        return keyTable.getRetainedBytes()
                + (long) offsets.length * Integer.BYTES
                + (clusters == null ? 0 : clusters.getRetainedBytes());
    }

    void clearCache() {
        keyTable.clear();
        offsets = IntArrays.EMPTY_ARRAY;
        if (clusters != null) {
            clusters.clearKeys();
        }
    }

    private void countRows(int startRow, int endRow) {
        int keyCount = 0;
        for (int row = startRow; row < endRow; row++) {
            int keyId = keyIds[row];
            presentKeyIds[keyCount] = keyId;
            keyCount += (offsets[keyId]++ - 1) >>> 31;
        }
        presentKeyCount = keyCount;
    }

    /** Operators also number keys by first appearance, so ascending IDs let them visit their state in address order. */
    private void sortPresentKeys() {
        for (int i = 0; i < presentKeyCount; i++) {
            keyBits[presentKeyIds[i] / Long.SIZE] |= 1L << presentKeyIds[i];
        }
        for (int word = 0, i = 0; i < presentKeyCount; word++) {
            for (long bits = keyBits[word]; bits != 0; bits &= bits - 1) {
                presentKeyIds[i++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
            keyBits[word] = 0;
        }
    }

    /** Divides {@code [start, end)} among the keys, and returns the sections of the frequent and the rare ones. */
    private List<Section> assignOffsets(int start, int end) {
        int rareStart = start;

        for (int i = 0; i < presentKeyCount; i++) {
            int count = offsets[presentKeyIds[i]];
            rareStart += count >= MIN_FREQUENT_KEY_ROWS ? count : 0;
        }
        int frequentOffset = start;
        int rareOffset = rareStart;
        for (int i = 0; i < presentKeyCount; i++) {
            int count = offsets[presentKeyIds[i]];
            if (count >= MIN_FREQUENT_KEY_ROWS) {
                offsets[presentKeyIds[i]] = frequentOffset;
                frequentOffset += count;
            } else {
                offsets[presentKeyIds[i]] = rareOffset;
                rareOffset += count;
            }
        }
        return Math.min(rareStart - start, end - rareStart) < MIN_SECTION_ROWS
                ? List.of(new Section(start, end))
                : List.of(new Section(start, rareStart), new Section(rareStart, end));
    }
}
