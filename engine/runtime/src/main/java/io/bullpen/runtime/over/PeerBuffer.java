package io.bullpen.runtime.over;

import static io.bullpen.runtime.MaskKernels.LONGS;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.over.block.ColumnBuffer;
import io.bullpen.runtime.over.block.ForwardingColumn;
import io.bullpen.runtime.over.block.FrameRows;
import io.bullpen.runtime.over.block.MappedColumn;
import io.bullpen.runtime.over.block.RowIndexes;
import io.bullpen.runtime.over.block.RowRange;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.Tile;
import io.bullpen.runtime.over.block.ValueArray;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import jdk.incubator.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * Extends RANGE frames to <em>peers</em>, the rows with one key and time: all take the results of the last. The last peers of a tile
 * may continue in the next, so their output is copied and held, and can exceed the capacity of a batch. Other rows pass through.
 */
final class PeerBuffer {
    private final FrameRows rows;
    private final BatchConsumer consumer;
    private final Supplier<ValueArray> times;
    private final ColumnReader tileTimes;
    private final Supplier<int[]> lastPeers;
    /** The rows that a peer follows. */
    private final Supplier<RowMask> peerBuffer;

    private final RowRange heldRows;
    private final RowIndexes rowIndexes = new RowIndexes();
    private final List<BufferedColumn> columns = new ArrayList<>();
    private boolean hasPeers;
    private boolean flushing;
    private int heldCount;
    private int heldKeyId;
    private long heldNanos;

    PeerBuffer(FrameRows rows, BatchConsumer consumer) {
        this.rows = rows;
        this.consumer = consumer;
        times = rows.bindValues(PhysicalOperator.TIME);
        tileTimes = rows.getTile().getScope().bind(PhysicalOperator.TIME);
        Supplier<int[]> buffer = rows.getBorrower().bindIndexArray();
        lastPeers = rows.getTile().getScope().cachePerBatch(() -> findLastPeers(buffer.get()));
        peerBuffer = rows.getBorrower().bindBuffer(RowMask.class, RowMask::new);
        heldRows = new RowRange(rows.getTile().getScope().getPool());
    }

    /** Returns the output column for {@code source}. If {@code includesPeers}, that has results whose frames end with their own rows. */
    ColumnReader bindColumn(ColumnReader source, SqlType type, boolean includesPeers) {
        columns.add(new BufferedColumn(includesPeers ? new LastPeerColumn(source, type) : source, type, includesPeers));
        return columns.getLast();
    }

    void acceptBatch(int rowCount) {
        RowSelection selection = rows.readSelection();
        long[] rowTimes = times.get().getWords();
        int lastRun = selection.getRunCount() - 1;
        Tile tile = rows.getTile();
        int end = rowCount;
        if (selection.getTileRuns()[lastRun] == tile.getRunCount() - 1) {
            long lastNanos = tileTimes.read().getWords()[tile.getRowCount() - 1];
            while (end > selection.getStarts()[lastRun] && rowTimes[end - 1] == lastNanos) {
                end--;
            }
        }
        boolean continuesPeers = heldCount > 0 && selection.getKeyIds()[0] == heldKeyId && rowTimes[0] == heldNanos;
        if (continuesPeers) {
            columns.forEach(column -> column.copyPeerResult(0));
        }
        if (!continuesPeers || end > 0) {
            flushRows();
        }
        if (end > 0) {
            consumer.acceptBatch(end);
        }
        if (end < rowCount) {
            int firstRow = end;
            columns.forEach(column -> column.holdRows(firstRow, rowCount - firstRow));
            heldCount += rowCount - end;
            heldKeyId = selection.getKeyIds()[lastRun];
            heldNanos = rowTimes[end];
        }
    }

    /** Emits the held rows. Requires that they have no further peers. */
    void flushRows() {
        if (heldCount > 0) {
            columns.forEach(BufferedColumn::repeatPeerResult);
            flushing = true;
            heldRows.emitRows(0, heldCount, consumer);
            flushing = false;
            heldCount = 0;
        }
    }

    long getRetainedBytes() {
        long byteCount = 0;
        for (BufferedColumn column : columns) {
            byteCount += column.buffer.getRetainedBytes();
        }
        return byteCount;
    }

    /** Fills {@code target} only if it sets {@link #hasPeers}. */
    private int[] findLastPeers(int[] target) {
        RowSelection selection = rows.readSelection();
        long[] rowTimes = times.get().getWords();
        int rowCount = selection.getRowCount();
        long[] words = peerBuffer.get().getWords();
        int wordCount = RowMask.countWords(rowCount);
        for (int word = 0; word < wordCount; word++) {
            long bits = 0;
            for (int row = word * Long.SIZE; row < Math.min(rowCount, (word + 1) * Long.SIZE); row += LONGS.length()) {
                LongVector nextTimes = LongVector.fromArray(LONGS, rowTimes, row + 1);
                bits |= LongVector.fromArray(LONGS, rowTimes, row).eq(nextTimes).toLong() << row;
            }
            words[word] = bits;
        }
        words[wordCount - 1] &= -1L >>> -rowCount;
        int[] starts = selection.getStarts();
        for (int run = 1; run <= selection.getRunCount(); run++) {
            words[(starts[run] - 1) / Long.SIZE] &= ~(1L << (starts[run] - 1));
        }
        hasPeers = false;
        for (int word = wordCount - 1; word >= 0; word--) {
            if (words[word] != 0 && !hasPeers) {
                hasPeers = true;
                System.arraycopy(RowMask.listAllRows(), 0, target, 0, rowCount);
            }
            for (long bits = Long.reverse(words[word]); bits != 0; bits &= bits - 1) {
                int row = word * Long.SIZE + Long.SIZE - 1 - Long.numberOfTrailingZeros(bits);
                target[row] = target[row + 1];
            }
        }
        return target;
    }

    private final class LastPeerColumn extends MappedColumn {
        LastPeerColumn(ColumnReader source, SqlType type) {
            super(source, type, rows.getBorrower());
        }

        @Override
        protected long getBatchNumber() {
            return rows.getTile().getNumber();
        }

        @Override
        protected int getRowCount() {
            return rows.readSelection().getRowCount();
        }

        @Override
        protected int @Nullable [] findSourceRows() {
            int[] sourceRows = lastPeers.get();
            return hasPeers ? sourceRows : null;
        }
    }

    private final class BufferedColumn extends ForwardingColumn {
        private final ColumnReader source;
        private final boolean includesPeers;
        private final ColumnReader held;
        private final Vector gathered;
        private ColumnBuffer buffer;

        BufferedColumn(ColumnReader source, SqlType type, boolean includesPeers) {
            this.source = source;
            this.includesPeers = includesPeers;
            gathered = new Vector(type);
            buffer = new ColumnBuffer(type);
            held = heldRows.sliceColumn(() -> buffer.read(), type);
        }

        @Override
        public boolean canEstimate() {
            return source.canEstimate();
        }

        /** Buffers the result of {@code row} as the one of all held rows. */
        void copyPeerResult(int row) {
            if (includesPeers) {
                copyRows(row, 1, 0);
            }
        }

        void holdRows(int firstRow, int count) {
            if (includesPeers) {
                copyPeerResult(firstRow);
            } else {
                copyRows(firstRow, count, heldCount);
            }
        }

        void repeatPeerResult() {
            if (includesPeers && heldCount > 1) {
                gathered.gather(buffer.read(), new int[heldCount], heldCount);
                buffer.read().copyFrom(gathered, heldCount);
            }
        }

        @Override
        protected ColumnReader getDelegate() {
            return flushing ? held : source;
        }

        private void copyRows(int firstRow, int count, int bufferRow) {
            if (bufferRow == 0 && buffer.read().getDictionary().isFull()) {
                buffer = new ColumnBuffer(gathered.getType());
            }
            source.gatherRows(rowIndexes.listRows(firstRow, count), count, gathered);
            buffer.copyRows(gathered, count, bufferRow);
        }
    }
}
