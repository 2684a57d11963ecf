package io.bullpen.exchange;

import io.bullpen.data.Vector;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import java.util.List;

/**
 * Emits the rows of a step in tiles. A tile has either only rows of split keys or none. Tiles are as long as a batch may be, because
 * each visits every operator, whose objects have left the cache since the previous one.
 */
final class ExchangeReceiver {
    private final ChannelReader reader;
    private final int orderIndex;
    private final BatchConsumer downstream;
    private boolean emitsSplitKeys;

    /** The number of rows from the start of the current tile to the end of the step. */
    private int remainingRowCount;

    private int tileRowCount;

    ExchangeReceiver(ChannelReader reader, int orderIndex, BatchConsumer downstream) {
        this.reader = reader;
        this.orderIndex = orderIndex;
        this.downstream = downstream;
    }

    boolean hasBatchSplitKeys() {
        return emitsSplitKeys;
    }

    /** Returns a reader of negative numbers that increase in the order in which the rows of a step are emitted. */
    ColumnReader createSequenceReader() {
        Vector sequences = new Vector(PhysicalOperator.SEQUENCE.type());
        return () -> {
            sequences.reset(tileRowCount);
            for (int row = 0; row < tileRowCount; row++) {
                sequences.getWords()[row] = (long) row - remainingRowCount;
            }
            return sequences;
        };
    }

    void emitTiles(List<SortedRows> rowsByOrder) {
        SortedRows rows = rowsByOrder.get(orderIndex);
        remainingRowCount = rows.sections().stream()
                .mapToInt(section -> section.end() - section.start())
                .sum();
        for (int index = 0; index < rows.sections().size(); index++) {
            emitsSplitKeys = index < rows.splitSectionCount();
            emitSection(rows, rows.sections().get(index));
        }
    }

    private void emitSection(SortedRows rows, Section section) {
        int rowCount = section.end() - section.start();
        int tileCount = Math.ceilDiv(rowCount, downstream.getMaxRowCount());
        for (int start = section.start(); start < section.end(); start += tileRowCount) {
            tileRowCount = Math.min(Math.ceilDiv(rowCount, tileCount), section.end() - start);
            reader.selectTile(rows, start, tileRowCount);
            downstream.acceptBatch(tileRowCount);
            remainingRowCount -= tileRowCount;
        }
    }
}
