package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Window;

/**
 * Assembles CUMULATE windows, and TUMBLE windows as the case with one pane per period. The oldest pane of a period
 * holds the running total: each later pane is merged into it when it ends.
 */
final class CumulativeAssembler implements WindowAssembler {
    private final PaneTable table;
    private final WindowSnapshots snapshots;
    private final long panesPerPeriod;
    private final long originIndex;

    CumulativeAssembler(Window window, PaneTable table, WindowSnapshots snapshots) {
        if (window.sizeNanos() % window.slideNanos() != 0) {
            throw new IllegalArgumentException("The size is not a multiple of the step in " + window);
        }
        this.table = table;
        this.snapshots = snapshots;
        panesPerPeriod = window.sizeNanos() / window.slideNanos();
        originIndex = table.getGrid().getPaneIndex(window.offsetNanos());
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
            long startIndex = total.getIndex() - Math.floorMod(total.getIndex() - originIndex, panesPerPeriod);
            for (GroupBatch batch : total.listBatches()) {
                consumer.acceptGroups(batch, startIndex, endIndex);
            }
            if (endIndex - startIndex == panesPerPeriod) {
                table.removePane(total);
            }
        }
    }

    private void mergePane(Pane pane, Pane total) {
        for (GroupBatch batch : pane.listBatches()) {
            snapshots.markChanged(table.mergeGroups(batch, total), batch.size());
        }
        table.removePane(pane);
    }
}
