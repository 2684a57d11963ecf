package io.bullpen.reference.execution;

import java.util.List;
import java.util.function.Supplier;

/** Chooses the source rows that queries need. Any thread may call it. */
public interface SourceSelector {
    SourceSelector ALL_ROWS = rows -> rows;

    /** Returns the needed ones among some {@code rows} of one partition. */
    List<EventRow> selectRows(List<EventRow> rows);

    /** Returns false only if the row with {@code columnHashes} is not needed. {@code decoder} supplies that row. */
    default boolean mayNeedRow(long timeNanos, long[] columnHashes, Supplier<EventRow> decoder) {
        return true;
    }

    /** Follows a call of {@link #mayNeedRow} that returned false, if the row was neither late nor rejected. */
    default void onSkippedRow(long timeNanos, long[] columnHashes) {}
}
