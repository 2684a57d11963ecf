package io.bullpen.runtime.state;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Caches the IDs of keys whose columns are strings or numbers from a narrow range. The values of a row are the digits
 * of an array index, so a known key needs no hashing and no comparison.
 */
final class DigitIndex {
    private static final long MIN_ENTRY_LIMIT = 1 << 12;
    private static final long MAX_ENTRIES_PER_KEY = 32;

    private final KeyColumn[] columns;

    /** Holds the key ID plus 1, or 0 for a key that has not occurred. */
    private int[] entries = {};

    private int[] rowIndexes = {};

    /** No digit ever narrows, so this sum of their widths identifies the layout of {@code entries}. */
    private int indexBits;

    DigitIndex(KeyColumn[] columns) {
        this.columns = columns;
    }

    /**
     * Writes the ID of each row to {@code keyIds}, or -1 if it is unknown. Returns false instead if the array would be
     * too large for a table of {@code keyCount} keys.
     */
    boolean tryFindIds(Vector[] keys, int rowCount, int keyCount, int[] keyIds) {
        if (keyCount == 0 || !isSmallEnough(keyCount) || !haveDigits(keys, rowCount)) {
            return false;
        }
        computeIndexes(keys, rowCount, keyIds);
        if (!isSmallEnough(keyCount)) {
            return false;
        }
        if (entries.length != 1 << indexBits) {
            entries = new int[1 << indexBits];
        }
        for (int row = 0; row < rowCount; row++) {
            keyIds[row] = entries[rowIndexes[row]] - 1;
        }
        return true;
    }

    /** Stores the ID of a row that {@link #tryFindIds} last saw. */
    void storeId(int row, int keyId) {
        entries[rowIndexes[row]] = keyId + 1;
    }

    long getRetainedBytes() {
        return (long) entries.length * Integer.BYTES;
    }

    private boolean isSmallEnough(int keyCount) {
        return indexBits < Integer.SIZE - 1 && 1L << indexBits <= MIN_ENTRY_LIMIT + MAX_ENTRIES_PER_KEY * keyCount;
    }

    private void computeIndexes(Vector[] keys, int rowCount, int[] digits) {
        rowIndexes = IntArrays.grow(rowIndexes, rowCount, 0);
        Arrays.fill(rowIndexes, 0, rowCount, 0);
        indexBits = 0;
        for (int i = 0; i < columns.length; i++) {
            int digitBits = columns[i].computeDigits(keys[i], rowCount, digits);
            for (int row = 0; row < rowCount; row++) {
                rowIndexes[row] = (rowIndexes[row] << digitBits) | digits[row];
            }
            indexBits += digitBits;
        }
    }

    private static boolean haveDigits(Vector[] keys, int rowCount) {
        for (Vector key : keys) {
            if (key.isWide() || key.hasErrors(rowCount)) {
                return false;
            }
        }
        return true;
    }
}
