package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.runtime.ColumnReader;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** Selects the TRUE rows of a BOOLEAN column, and reports its errors. */
final class PredicateSelector implements RowSelector {
    private final ColumnReader predicate;
    private final RowErrorListener errorListener;
    private int[] rows = {};

    PredicateSelector(ColumnReader predicate, RowErrorListener errorListener) {
        this.predicate = predicate;
        this.errorListener = errorListener;
    }

    @Override
    public Selection selectRows(int rowCount) {
        Vector conditions = predicate.read();
        rows = IntArrays.grow(rows, rowCount, 0);
        int count = conditions.hasMarks()
                ? selectMarked(conditions, rowCount)
                : selectPlain(conditions.getWords(), rowCount, rows);
        return new Selection(rows, count);
    }

    /** Collects 64 conditions into a bit mask at a time, so that only the selected rows cost a store. */
private static int selectPlain(long[] conditions, int rowCount, int[] rows) {
int count = 0;
for (int first = 0; first < rowCount; first += Long.SIZE) {
long mask = 0;
for (int row = Math.min(first + Long.SIZE, rowCount) - 1; row >= first; row--) {
mask = 2 * mask + conditions[row];
}
for (; mask != 0; mask &= mask - 1) {
rows[count++] = first + Long.numberOfTrailingZeros(mask);
}
}
        return count;
    }

    private int selectMarked(Vector conditions, int rowCount) {
        long[] words = conditions.getWords();
        byte[] marks = conditions.useMarks();
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[count] = row;
            count += (int) (words[row] & WordFunctions.isEqual(marks[row], Vector.PRESENT));
            if (marks[row] > Vector.NULL) {
                errorListener.onRowError(row, Vector.toError(marks[row]));
            }
        }
        return count;
    }
}
