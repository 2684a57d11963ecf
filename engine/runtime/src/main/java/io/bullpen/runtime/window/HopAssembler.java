package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Window;

/** Enumerates the HOP windows that have a pane. Every merge adds later panes to earlier ones, as ordered input requires. */
abstract sealed class HopAssembler implements WindowAssembler permits MergingAssembler, BlockAssembler {
    /** Blocks need about this many merges for each group of a pane. */
    private static final int MAX_MERGED_OVERLAP = 6;

    final PaneTable table;
    final long panesPerWindow;
    final long panesPerSlide;
    private final long originIndex;

    HopAssembler(Window window, PaneTable table) {
        this.table = table;
        panesPerWindow = window.sizeNanos() / table.getGrid().getPeriodNanos();
        panesPerSlide = window.slideNanos() / table.getGrid().getPeriodNanos();
        originIndex = table.getGrid().getIndex(window.offsetNanos());
    }

    static HopAssembler create(Window window, PaneTable table) {
        return window.sizeNanos() / window.slideNanos() <= MAX_MERGED_OVERLAP
                ? new MergingAssembler(window, table)
                : new BlockAssembler(window, table);
    }

    /** Emits the groups of the panes in [startIndex, endIndex). There is no earlier pane. */
    abstract void emitWindow(long startIndex, long endIndex, WindowConsumer consumer);

    abstract void evictPanesBefore(long startIndex);

    @Override
    public final void emitWindows(long emittedIndex, long limitIndex, WindowConsumer consumer) {
        long endIndex = emittedIndex;
        while (!table.isEmpty()) {
            long earliestEnd = Math.max(endIndex, table.getOldestPane().getIndex()) + 1;
            endIndex = earliestEnd + Math.floorMod(originIndex + panesPerWindow - earliestEnd, panesPerSlide);
            if (endIndex > limitIndex) {
                return;
            }
            long startIndex = endIndex - panesPerWindow;
            // A slide larger than the size leaves panes between the windows.
            evictPanesBefore(startIndex);
            emitWindow(startIndex, endIndex, consumer);
            evictPanesBefore(Math.min(startIndex + panesPerSlide, endIndex));
        }
    }
}
