package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import java.util.function.Supplier;

/** Selects the TRUE rows of a BOOLEAN column, and reports its errors. */
final class PredicateSelector implements RowSelector {
    private static final int BLOCK_ROWS = 8;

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

    /** Skips blocks without a TRUE row, which are the rule for an alert. Has no branch per row. */
    private static int selectPlain(long[] conditions, int rowCount, int[] rows) {
        int count = 0;
        int first = 0;
        for (; first <= rowCount - BLOCK_ROWS; first += BLOCK_ROWS) {
            long any = 0;
            for (int i = 0; i < BLOCK_ROWS; i++) {
                any |= conditions[first + i];
            }
            if (any != 0) {
                for (int i = 0; i < BLOCK_ROWS; i++) {
                    rows[count] = first + i;
                    count += (int) conditions[first + i];
                }
            }
        }
        for (int row = first; row < rowCount; row++) {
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
