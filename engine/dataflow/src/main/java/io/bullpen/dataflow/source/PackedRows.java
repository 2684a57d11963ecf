package io.bullpen.dataflow.source;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.runtime.state.VectorCodec;
import io.bullpen.state.EntryLog;
import io.bullpen.state.Memory;
import io.bullpen.state.StateSpace;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Waiting rows in a log of the state store. A chunk becomes several <em>blocks</em> of consecutive time ranges, so that a
 * delayed row does not make a step read the whole chunk. Rows are not sorted within a block.
 *
 * <pre>
 * block: | each column, as by VectorCodec |
 * </pre>
 */
final class PackedRows {
    /** Rows that are read too early and packed again get time ranges that are this many times shorter. */
    private static final int MAX_BLOCKS_PER_CHUNK = 32;

    /** Few blocks are worth the memory of a shorter range, because a step usually spans more. */
    private static final int MIN_RANGE_SHIFT = 27;

    /** The memory of a {@link Block} and its entry in {@link #blocks}. */
    private static final long BLOCK_INDEX_BYTES = 104;

    private static final int MAX_KEPT_BUFFER_BYTES = 1 << 20;

    private final StateSpace space;
    private final EntryLog log;
    private final Vector[] columns;
    private final int[] rows;
    private final NavigableSet<Block> blocks =
            new TreeSet<>(Comparator.comparing(Block::first).thenComparingLong(Block::logPosition));
    private ByteWriter buffer = new ByteWriter();

    /** The bytes that have been read since the last {@link #prefetchBlocks}. */
    private long readBytes;

    /** {@code first} is the lowest position of the rows, and {@code chunkBytes} their memory in a chunk. */
    private record Block(Position first, long logPosition, int length, int rowCount, long chunkBytes) {}

    /** {@code columns} are vectors with the types of a chunk, which this instance then owns. */
    PackedRows(StateSpace space, Vector[] columns, int chunkCapacity) {
        this.space = space;
        log = space.openLog("rows");
        space.abandonAddresses();
        this.columns = columns;
        rows = new int[chunkCapacity];
    }

    /** Returns the lowest time of a row, or {@code Long.MAX_VALUE} if there is none. */
    long getMinTimeNanos() {
        return blocks.isEmpty() ? Long.MAX_VALUE : blocks.getFirst().first().timeNanos();
    }

    boolean hasRowsBelow(Position end) {
        return !blocks.isEmpty() && end.isAbove(blocks.getFirst().first());
    }

    long getLogBytes() {
        return log.getLiveBytes();
    }

    void close() {
        space.close();
    }

    long getIndexBytes() {
        return blocks.size() * BLOCK_INDEX_BYTES;
    }

    /** Copies the rows of {@code chunk} from {@code released} on. */
    void addChunk(RowChunk chunk, Position released) {
        long[] times = chunk.getTimes();
        long minNanos = chunk.getMinTimeNanos();
        long maxNanos = minNanos;
        for (int row = 0; row < chunk.getRowCount(); row++) {
            maxNanos = Math.max(maxNanos, times[row]);
        }
        long rangeNanos =
                Math.max(1L << MIN_RANGE_SHIFT, Long.divideUnsigned(maxNanos - minNanos, MAX_BLOCKS_PER_CHUNK) + 1);
        long firstNanos = minNanos;
        for (boolean last = false; !last; ) {
            last = Long.compareUnsigned(maxNanos - firstNanos, rangeNanos) < 0;
            long lastNanos = last ? maxNanos : firstNanos + rangeNanos - 1;
            long nextNanos = Long.MAX_VALUE;
            int count = 0;
            for (int row = 0; row < chunk.getRowCount(); row++) {
                long timeNanos = times[row];
                rows[count] = row;
                count += (timeNanos >= firstNanos ? 1 : 0) & (timeNanos <= lastNanos ? 1 : 0);
                nextNanos = Math.min(nextNanos, timeNanos > lastNanos ? timeNanos : Long.MAX_VALUE);
            }
            addBlock(
                    chunk,
                    firstNanos == released.timeNanos() ? removeRowsBelow(released, chunk, count) : count,
                    firstNanos);
            firstNanos = nextNanos;
        }
        trimBuffer();
    }

    /** Moves the blocks with a row below {@code end} to the empty {@code chunk}, as far as they fit it. */
    void fillChunk(RowChunk chunk, Position end) {
        while (hasRowsBelow(end)
                && chunk.getRowCount() + blocks.getFirst().rowCount() <= rows.length
                && chunk.getByteCount() < MAX_KEPT_BUFFER_BYTES) {
            Block block = blocks.removeFirst();
            buffer.setLength(0);
            byte[] bytes = buffer.reserve(block.length() + Long.BYTES);
            try {
                Memory.readBytes(log.getAddress(block.logPosition()), bytes, 0, block.length());
                log.discardEntry(block.logPosition(), block.length());
                space.releaseAddresses();
            } finally {
                space.abandonAddresses();
            }
            readBytes += block.length();
            ByteReader source = new ByteReader(new ByteSlice(bytes, 0, block.length()));
            for (int index = 0; index < columns.length; index++) {
                Vector target = chunk.getColumns()[index];
                if (target.getType().kind() == TypeKind.VARCHAR) {
                    columns[index].setDictionary(target.getDictionary());
                }
                VectorCodec.readRows(source, columns[index], block.rowCount());
                target.appendRange(chunk.getRowCount(), columns[index], 0, block.rowCount());
            }
            chunk.addRows(block.rowCount(), block.first().timeNanos(), block.chunkBytes());
        }
        trimBuffer();
    }

    /** Starts to load twice as many bytes as were read since the last call. */
    void prefetchBlocks() {
        long remainingBytes = 2 * readBytes;
        readBytes = 0;
        for (Iterator<Block> next = blocks.iterator(); remainingBytes > 0 && next.hasNext(); ) {
            Block block = next.next();
            log.prefetchEntries(block.logPosition(), block.logPosition() + 1);
            remainingBytes -= block.length();
        }
    }

    /** Returns how many of the first {@code count} elements of {@link #rows} remain. */
    private int removeRowsBelow(Position released, RowChunk chunk, int count) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            rows[keptCount] = row;
            keptCount += released.isAbove(chunk.getTimes()[row], chunk.getSequences()[row]) ? 0 : 1;
        }
        return keptCount;
    }

    private void addBlock(RowChunk chunk, int count, long minTimeNanos) {
        long minSequence = Long.MAX_VALUE;
        for (int index = 0; index < count; index++) {
            if (chunk.getTimes()[rows[index]] == minTimeNanos) {
                minSequence = Math.min(minSequence, chunk.getSequences()[rows[index]]);
            }
        }
        buffer.setLength(0);
        for (int index = 0; index < columns.length; index++) {
            Vector column = chunk.getColumns()[index];
            if (count < chunk.getRowCount()) {
                columns[index].gather(column, rows, count);
                column = columns[index];
            }
            VectorCodec.writeRows(buffer, column, count);
        }
        long logPosition = log.appendEntry(buffer.getLength());
        Memory.writeBytes(buffer.getArray(), 0, log.getAddress(logPosition), buffer.getLength());
        long chunkBytes = chunk.getByteCount() * count / chunk.getRowCount();
        blocks.add(
                new Block(new Position(minTimeNanos, minSequence), logPosition, buffer.getLength(), count, chunkBytes));
        space.releaseAddresses();
    }

    private void trimBuffer() {
        if (buffer.getArray().length > MAX_KEPT_BUFFER_BYTES) {
            buffer = new ByteWriter();
        }
    }
}
