package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Runs;
import java.util.function.Supplier;

/** Selects the TRUE rows of a BOOLEAN column, and reports its errors. */
final class PredicateSelector implements RowSelector {
    /** A vectorized search for the end of a run costs as much as a plain loop over this many rows. */
    private static final int ROWS_PER_SEARCH = 24;

    private static final int MIN_SEARCH_COUNT = 8;

    private final ColumnReader predicate;
    private final BufferPool.Borrower borrower;
    private final RowErrorListener errorListener;
    private final BufferPool.Borrower rowBorrower;
    private final Supplier<int[]> rowBuffer;

    /** Creates a selector that returns the buffers of {@code borrower} as soon as it has read {@code predicate}. */
    PredicateSelector(
            ColumnReader predicate, BufferPool.Borrower borrower, BufferPool pool, RowErrorListener errorListener) {
        rowBorrower = pool.createBorrower();
        rowBuffer = rowBorrower.bindIndexArray();
        this.borrower = borrower;
        this.predicate = predicate;
        this.errorListener = errorListener;
    }

    @Override
    public Selection selectRows(int rowCount) {
        Vector conditions = predicate.read();
        int[] rows = rowBuffer.get();
        int count = conditions.hasMarks()
                ? selectMarked(conditions, rowCount, rows)
                : selectPlain(conditions.getWords(), rowCount, rows);
        borrower.returnBuffers();
        return new Selection(rows, count);
    }

    @Override
    public void releaseSelection() {
        rowBorrower.returnBuffers();
    }

    /** Skips or copies whole runs while they are long, as in an alert, and otherwise has no branch per row. */
    private static int selectPlain(long[] conditions, int rowCount, int[] rows) {
        int count = 0;
        int row = 0;
        for (int searchCount = 0;
                row < rowCount && searchCount < MIN_SEARCH_COUNT + row / ROWS_PER_SEARCH;
                searchCount++) {
            int end = Runs.findRunEnd(conditions, row, rowCount);
            if (conditions[row] != 0) {
                System.arraycopy(Selection.listAllRows(), row, rows, count, end - row);
                count += end - row;
            }
            row = end;
        }
        for (; row < rowCount; row++) {
            rows[count] = row;
            count += (int) conditions[row];
        }
        return count;
    }

    private int selectMarked(Vector conditions, int rowCount, int[] rows) {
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
