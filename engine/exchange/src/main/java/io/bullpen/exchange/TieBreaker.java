package io.bullpen.exchange;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.SortKey;
import it.unimi.dsi.fastutil.ints.IntComparator;

/** Compares window results with equal times by one sort key. */
record TieBreaker(SortKey key, Vector values) implements IntComparator {
    @Override
    public int compare(int left, int right) {
        boolean leftPresent = values.getMark(left) == Vector.PRESENT;
        boolean rightPresent = values.getMark(right) == Vector.PRESENT;
        if (!leftPresent || !rightPresent) {
            return key.nullsFirst()
                    ? Boolean.compare(leftPresent, rightPresent)
                    : Boolean.compare(rightPresent, leftPresent);
        }
        return key.descending()
                ? VectorRows.compareValues(values, right, values, left)
                : VectorRows.compareValues(values, left, values, right);
    }

    boolean hasOrderedWords() {
        return !values.isWide() && values.getType().kind() != TypeKind.VARCHAR;
    }

    /** Returns a word per row, such that a row with a smaller word comes first. Requires {@link #hasOrderedWords}. */
    long[] computeOrderedWords(int rowCount) {
        long magnitudeMask = values.getType().kind() == TypeKind.DOUBLE ? Long.MAX_VALUE : 0;
        long directionMask = key.descending() ? -1 : 0;
        long markedWord = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
        long[] orderedWords = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
            long word = values.getWords()[row];
            orderedWords[row] = values.getMark(row) == Vector.PRESENT
                    ? word ^ ((word >> 63) & magnitudeMask) ^ directionMask
                    : markedWord;
        }
        return orderedWords;
    }
}
