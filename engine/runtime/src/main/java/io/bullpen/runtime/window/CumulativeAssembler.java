package io.bullpen.runtime.window;

import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.runtime.window.aggregate.AggregateTable;

/**
 * Assembles CUMULATE windows, and TUMBLE windows as the case with one pane per period. The oldest pane of a period
 * holds the running total: each later pane is merged into it when it ends.
 */
final class CumulativeAssembler implements WindowAssembler {
    private final PaneTable table;
    private final WindowSnapshots snapshots;
    private final WindowGrid windows;

    CumulativeAssembler(WindowGrid windows, PaneTable table, WindowSnapshots snapshots) {
        this.windows = windows;
        this.table = table;
        this.snapshots = snapshots;
    }

    @Override
    public void emitWindows(long emittedIndex, long limitIndex, WindowConsumer consumer) {
        long endIndex = emittedIndex;
        while (!table.isEmpty()) {
            Pane total = table.getOldestPane();
            endIndex = Math.max(endIndex, total.getIndex()) + 1;
            if (endIndex > limitIndex) {
                return;
            }
            for (Pane pane : table.listPanes(total.getIndex() + 1, endIndex)) {
                mergePane(pane, total);
            }
            long startIndex = windows.findStartIndex(endIndex);
            for (GroupBatch batch : total.listBatches()) {
                consumer.acceptGroups(batch, startIndex, endIndex);
            }
            if (endIndex == windows.findLastEndIndex(startIndex)) {
                table.removePane(total);
            }
        }
    }

    private void mergePane(Pane pane, Pane total) {
        for (GroupBatch batch : pane.listBatches()) {
            snapshots.markChanged(table.mergeGroups(AggregateTable.Scope.ALL, batch, total), batch.size());
        }
        table.removePane(pane);
    }
}
