package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Window;
import io.bullpen.runtime.window.aggregate.AggregateTable;

/**
 * Assembles each HOP window by merging all of its panes. Where few windows overlap, that takes no more merges than the
 * {@link BlockAssembler}, and no memory between windows.
 */
final class MergingAssembler extends HopAssembler {

    MergingAssembler(Window window, PaneTable table) {
        super(window, table);
    }

    @Override
    void emitWindow(long startIndex, long endIndex, WindowConsumer consumer) {
        Pane total = table.createDetachedPane(startIndex);
        for (Pane pane : table.listPanes(startIndex, endIndex)) {
            pane.listBatches().forEach(batch -> table.mergeGroups(AggregateTable.Scope.ALL, batch, total));
        }
        total.listBatches().forEach(batch -> consumer.acceptGroups(batch, startIndex, endIndex));
        table.releaseDetachedPane(total);
    }

    @Override
    void evictPanesBefore(long startIndex) {
        table.listPanes(Long.MIN_VALUE, startIndex).forEach(table::removePane);
    }
}
