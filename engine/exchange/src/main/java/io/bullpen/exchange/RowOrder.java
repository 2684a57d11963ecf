package io.bullpen.exchange;

/** Selects and orders the {@link ReceivedRows} that one exchange emits. */
interface RowOrder {
    /** Returns the order of the current step, whose array the next call reuses. */
    OrderedRows orderRows();

    /**
     * The first {@code count} of {@code rows}, of which the first {@code splitCount} have split keys.
     *
     * @param splitKeyCount the distinct keys of the split rows, or 1 if they were not counted
     * @param unsplitKeyCount likewise for the other rows
     */
    record OrderedRows(int[] rows, int splitCount, int count, int splitKeyCount, int unsplitKeyCount) {}
}
