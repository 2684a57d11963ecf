package io.bullpen.exchange;

import java.util.List;

/** Selects and orders the {@link ReceivedRows} that one exchange emits. */
interface RowOrder {
    /** Follows the loading of a step's rows. */
    default void beginStep() {}

    /** Orders the rows of {@code lane}. The result is valid until the next call. */
    List<Section> orderRows(Lane lane);

    /**
     * The range {@code [start, end)} of {@code rows}, which no tile shares with other rows.
     *
     * @param keyCount the number of distinct keys, or 1 if they were not counted
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Section(int[] rows, int start, int end, int keyCount) {}
}
