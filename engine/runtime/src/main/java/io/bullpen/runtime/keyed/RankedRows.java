package io.bullpen.runtime.keyed;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * For each key, a doubly linked list of rows from the best to the worst. Each row has a count of its <em>dominators</em>, which are
 * rows that rank before it in all of its remaining windows.
 */
final class RankedRows {
    static final int NONE = -1;

    // A row's elements are adjacent, and so are a key's. Links are stored plus 1, so that new elements are NONE.
    private static final int BETTER = 0;
    private static final int WORSE = 1;

    /** Is stored plus 1, and is 0 for a row that is in no list. */
    private static final int DOMINATORS = 2;

    private static final int ROW_STRIDE = 3;

    private int[] rowElements = {};

    /** The list is circular, and the key takes the position of {@link #NONE}. */
    private int[] keyElements = {};

    private int size;

    void reserveCapacity(int keyCount, int rowCount) {
        keyElements = IntArrays.grow(keyElements, Math.multiplyExact(2, keyCount));
        rowElements = IntArrays.grow(rowElements, Math.multiplyExact(ROW_STRIDE, rowCount));
    }

    int size() {
        return size;
    }

    int getBest(int keyId) {
        return keyElements[2 * keyId + WORSE] - 1;
    }

    int getWorst(int keyId) {
        return keyElements[2 * keyId + BETTER] - 1;
    }

    int getBetter(int row) {
        return rowElements[ROW_STRIDE * row + BETTER] - 1;
    }

    int getWorse(int row) {
        return rowElements[ROW_STRIDE * row + WORSE] - 1;
    }

    /** Returns {@link #NONE} for a row that is in no list. */
    int getDominatorCount(int row) {
        return rowElements[ROW_STRIDE * row + DOMINATORS] - 1;
    }

    void setDominatorCount(int row, int count) {
        rowElements[ROW_STRIDE * row + DOMINATORS] = count + 1;
    }

    /** Inserts {@code row} after {@code betterRow}, or first if that is {@link #NONE}. */
    void insertRow(int keyId, int betterRow, int row, int dominatorCount) {
        linkRows(keyId, row, betterRow == NONE ? getBest(keyId) : getWorse(betterRow));
        linkRows(keyId, betterRow, row);
        setDominatorCount(row, dominatorCount);
        size++;
    }

    /** The row keeps its own links, so that an iteration can continue. */
    void removeRow(int keyId, int row) {
        linkRows(keyId, getBetter(row), getWorse(row));
        setDominatorCount(row, NONE);
        size--;
    }

    long getRetainedBytes() {
        return ((long) rowElements.length + keyElements.length) * Integer.BYTES;
    }

    private void linkRows(int keyId, int betterRow, int worseRow) {
        setLink(keyId, betterRow, WORSE, worseRow);
        setLink(keyId, worseRow, BETTER, betterRow);
    }

    private void setLink(int keyId, int row, int direction, int targetRow) {
        if (row == NONE) {
            keyElements[2 * keyId + direction] = targetRow + 1;
        } else {
            rowElements[ROW_STRIDE * row + direction] = targetRow + 1;
        }
    }
}
