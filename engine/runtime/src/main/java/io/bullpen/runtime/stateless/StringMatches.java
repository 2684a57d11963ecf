package io.bullpen.runtime.stateless;

import io.bullpen.data.Prefetcher;
import io.bullpen.data.Vector;
import io.bullpen.runtime.expression.RowIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** The reference row that matches each string of one dictionary. A string is looked up when it first occurs. */
final class StringMatches {
    /** The match of a string that has not been looked up. */
    private static final int UNKNOWN = RowIndex.NO_MATCH - 1;

    private final RowIndex index;

    /** A match minus {@link #UNKNOWN}: first that of a marked row, and then one per dictionary code. */
    private int[] entries = {RowIndex.NO_MATCH - UNKNOWN};

    StringMatches(RowIndex index) {
        this.index = index;
    }

    /** Writes the reference row of each of {@code strings}, or {@link RowIndex#NO_MATCH}. */
    void findRows(Vector strings, int rowCount, int[] matches) {
        int entryCount = 1 + strings.getDictionary().size();
        entries = IntArrays.grow(entries, entryCount);
        Prefetcher.prefetchTable(entries, entryCount, rowCount);
        if (!tryTranslateCodes(strings, rowCount, matches)) {
            lookUpUnknownRows(strings, rowCount, matches);
        }
    }

    private boolean tryTranslateCodes(Vector strings, int rowCount, int[] matches) {
        long[] codes = strings.getWords();
        int signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            int entry = entries[(1 + (int) codes[row]) & ((strings.getMark(row) - 1) >> 31)];
            matches[row] = entry + UNKNOWN;
            signBits |= entry - 1;
        }
        return signBits >= 0;
    }

    private void lookUpUnknownRows(Vector strings, int rowCount, int[] matches) {
        IntArrayList rows = new IntArrayList();
        for (int row = 0; row < rowCount; row++) {
            if (matches[row] == UNKNOWN) {
                rows.add(row);
            }
        }
        Vector unknownStrings = new Vector(strings.getType());
        unknownStrings.gather(strings, rows.elements(), rows.size());
        int[] newMatches = new int[rows.size()];
        index.findRows(new Vector[] {unknownStrings}, rows.size(), newMatches);
        for (int i = 0; i < newMatches.length; i++) {
            matches[rows.getInt(i)] = newMatches[i];
            entries[1 + (int) unknownStrings.getWords()[i]] = newMatches[i] - UNKNOWN;
        }
    }
}
