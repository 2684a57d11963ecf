package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import java.util.stream.IntStream;

/** Decides which rows of a batch pass a filter. */
@FunctionalInterface
public interface RowSelector {
    /** Returns the selected rows of the current batch. It is called exactly once per batch. */
    Selection selectRows(int rowCount);

    /** Lets other selectors reuse the array of the last selection while it is in the cache. The call is optional. */
    default void releaseSelection() {}

    /**
     * The first {@code count} elements of {@code rows} are ascending row indexes. They are unspecified if every row of
     * the batch is selected.
     */
    record Selection(int[] rows, int count) {
        private static final int[] ALL_ROWS =
                IntStream.range(0, Vector.BATCH_CAPACITY).toArray();

        /** Returns a read-only array in which element i is i. */
        public static int[] listAllRows() {
            return ALL_ROWS;
        }

        /** Returns the indexes of the selected rows, also if they are all {@code batchRowCount} rows. */
        public int[] listRows(int batchRowCount) {
            return count == batchRowCount ? ALL_ROWS : rows;
        }
    }
}
