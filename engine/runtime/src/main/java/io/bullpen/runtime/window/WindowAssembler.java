package io.bullpen.runtime.window;

/** Combines the panes of a {@link PaneTable} into windows, and removes the panes that no later window contains. */
sealed interface WindowAssembler permits CumulativeAssembler, HopAssembler {
    /** Emits the windows that have a row and whose end is in (emittedIndex, limitIndex], in the order of their ends. */
    void emitWindows(long emittedIndex, long limitIndex, WindowConsumer consumer);

    /** Discards all state that can be derived again from the panes, whose key IDs have already changed. */
    default void discardDerivedState() {}

    /** Receives the groups of windows. */
    @FunctionalInterface
    interface WindowConsumer {
        /** Receives some groups of the window that consists of the panes in [startIndex, endIndex). */
        void acceptGroups(GroupBatch groups, long startIndex, long endIndex);
    }
}
