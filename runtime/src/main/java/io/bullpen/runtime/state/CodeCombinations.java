package io.bullpen.runtime.state;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Caches the IDs of keys that consist of strings from small dictionaries. The codes of a row are the digits of an
 * array index, so a known key needs no hashing and no comparison. The digit of NULL is 0.
 */
final class CodeCombinations {
    private static final int MAX_INDEX_BITS = 14;

    private final @Nullable StringDictionary[] dictionaries;
    private final int[] digitBits;

    /** Holds the key ID plus 1, or 0 for a combination that has not occurred. */
    private int[] entries = {};

    CodeCombinations(int columnCount) {
        dictionaries = new StringDictionary[columnCount];
        digitBits = new int[columnCount];
    }

    static boolean canIndex(Vector[] keys, int rowCount) {
        int indexBits = 0;
        for (Vector key : keys) {
            if (key.getType().kind() != TypeKind.VARCHAR || key.hasErrors(rowCount)) {
                return false;
            }
            indexBits += countDigitBits(key);
        }
        return indexBits <= MAX_INDEX_BITS;
    }

    /** Writes the ID of each row to {@code keyIds} and returns true, if all are known. Requires {@link #canIndex}. */
    boolean tryFindIds(Vector[] keys, int rowCount, int[] keyIds) {
        adaptLayout(keys);
        computeIndexes(keys, rowCount, keyIds);
        int signBits = 0;
        for (int row = 0; row < rowCount; row++) {
            keyIds[row] = entries[keyIds[row]] - 1;
            signBits |= keyIds[row];
        }
        return signBits >= 0;
    }

    /** Stores the IDs of the rows that {@link #tryFindIds} last saw. */
    void storeIds(Vector[] keys, int rowCount, int[] keyIds) {
        int[] rowIndexes = new int[rowCount];
        computeIndexes(keys, rowCount, rowIndexes);
        for (int row = 0; row < rowCount; row++) {
            entries[rowIndexes[row]] = keyIds[row] + 1;
        }
    }

    /** Empties the cache if a dictionary was replaced or has outgrown its digit. */
    private void adaptLayout(Vector[] keys) {
        boolean changed = entries.length == 0;
        for (int i = 0; i < keys.length; i++) {
            changed |= !keys[i].getDictionary().equals(dictionaries[i]) || countDigitBits(keys[i]) != digitBits[i];
            dictionaries[i] = keys[i].getDictionary();
            digitBits[i] = countDigitBits(keys[i]);
        }
        if (changed) {
            entries = new int[1 << Arrays.stream(digitBits).sum()];
        }
    }

    private void computeIndexes(Vector[] keys, int rowCount, int[] indexes) {
        Arrays.fill(indexes, 0, rowCount, 0);
        for (int i = 0; i < keys.length; i++) {
            appendDigits(keys[i], digitBits[i], indexes, rowCount);
        }
    }

    private static void appendDigits(Vector key, int bitCount, int[] indexes, int rowCount) {
        long[] codes = key.getWords();
        for (int row = 0; row < rowCount; row++) {
            int presentMask = key.getMark(row) - Vector.NULL;
            indexes[row] = (indexes[row] << bitCount) | (((int) codes[row] + 1) & presentMask);
        }
    }

    private static int countDigitBits(Vector key) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(key.getDictionary().size());
    }
}
