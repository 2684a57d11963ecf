package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_ROWS;
import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_SHIFT;

import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.over.block.FrameRows;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Slides one frame along a lane of a history, and lists the rows that leave it. The history already has the rows of the tile. The
 * <em>previous frame</em> of a run is that of the key's last row before the tile. A key without a slot finds it in the history.
 *
 * <pre>
 * slot: | size of the key's last frame: 32 bits | a position from which the next row of the lane is its first: 32 bits |
 * </pre>
 */
public abstract class FrameCursor {
    /** The slot of a key whose frames have no row that is hidden from this cursor, so that one with an earlier start has the same. */
    private static final long SHARED = -1;

    /** A frame is read in pieces of about this many rows, which stay in the cache. */
    private static final int PIECE_ROWS = 1 << 10;

    final RowHistory history;
    final TileRecords records;
    final int lane;
    private final long startNanos;
    private final KeySlots slots;
    private final FrameRows rows;
    private final Supplier<Frames> frameBuffer;
    private final BufferPool.Borrower scratchBorrower;
    private final Supplier<Walk> walkBuffer;
    private long advancedTileNumber;

    /**
     * What the cursors of one frame have in common.
     *
     * @param sharesFrames true if the cursor omits the keys in whose frames {@code startNanos} hides no row
     */
    public record Source(
            RowHistory history, int lane, long startNanos, KeySlots slots, FrameRows rows, boolean sharesFrames) {}

    /** The frames of one tile. */
    static final class Frames {
        /** The slot of each run before the tile. */
        long[] previousSlots = {};

        /** The runs whose keys had no slot. */
        final IntArrayList resetRuns = new IntArrayList();

        long[] leavingRows = {};
        int[] leavingEnds = {};
        long[] firstRows = {};
        long[] pieceRows = {};
    }

    /** The state of each run while the frames advance. */
    static final class Walk {
        /** The runs from which rows may leave. The other arrays are valid only for those. */
        int[] runs = {};

        long[] slots = {};
        int[] chunkPositions = {};
        long[] chunkRows = {};
        int[] rowSizes = {};

        /** The rows of the chunk that are in the lane, and have not left. */
        long[] remainingBits = {};

        int[] sizes = {};
        long[] chunks = {};
        long[] logPositions = {};
        int[] sealedIndexes = {};
        long[] times = {};

        Walk reserveRuns(int runCount) {
            if (runCount >= runs.length) {
                int length = runCount + runCount / 2 + 1;
                runs = new int[length];
                slots = new long[length];
                chunkPositions = new int[length];
                chunkRows = new long[length];
                rowSizes = new int[length];
                remainingBits = new long[length];
                sizes = new int[length];
                chunks = new long[length];
                logPositions = new long[length];
                sealedIndexes = new int[length];
            }
            return this;
        }
    }

    FrameCursor(Source source) {
        history = source.history();
        records = history.getTileRecords();
        lane = source.lane();
        startNanos = source.startNanos();
        slots = source.slots();
        history.addCursor(slots);
        frameBuffer = source.rows().getBorrower().bindBuffer(Frames.class, Frames::new);
        scratchBorrower = source.rows().createScratchBorrower();
        walkBuffer = scratchBorrower.bindBuffer(Walk.class, Walk::new);
        rows = source.sharesFrames()
                ? source.rows().filterRows(mask -> removeSharedRuns(source.rows(), mask))
                : source.rows();
    }

    static boolean hasStart(long slot) {
        return slot > 0;
    }

    static int getStart(long slot) {
        return (int) slot;
    }

    static int getSize(long slot) {
        return (int) (slot >>> Integer.SIZE);
    }

    static long toSlot(int size, int start) {
        return (long) size << Integer.SIZE | Integer.toUnsignedLong(start);
    }

    /** Returns the rows whose frames this cursor has. A function must see all of them, in each tile. */
    public final FrameRows getRows() {
        return rows;
    }

    public final RowHistory getHistory() {
        return history;
    }

    public final KeySlots getSlots() {
        return slots;
    }

    /** Slides the frames across the tile, unless another method has done so. */
    public final void advanceTile() {
        advanceFrames();
    }

    /** Returns the runs of the tile whose previous frames may differ from the last ones that a function has seen. */
    public final IntArrayList listResetRuns() {
        return advanceFrames().resetRuns;
    }

    /** Returns at least the size of any frame so far. */
    public abstract int getMaxSize();

    /**
     * Returns, for each row, the end of the leaving rows that leave up to it. If it returns null, exactly one leaves at each row,
     * which is NULL while the frame grows.
     */
    public abstract int @Nullable [] getLeavingEnds();

    /** Writes the size of each row's frame to {@code sizes}. */
    public abstract void computeSizes(long[] sizes);

    /** Replaces {@code target} by a column of the rows that leave. */
    public final void readLeavingValues(int column, ValueArray target) {
        Frames frames = advanceFrames();
        int rowCount = rows.readSelection().getRowCount();
        int[] ends = getLeavingEnds();
        history.getFormats()
                .readValues(column, frames.leavingRows, ends == null ? rowCount : ends[rowCount - 1], target);
    }

    /** Replaces {@code target} by a column of the first row of each frame. The cursor must have been created to find those. */
    public final void readFirstValues(int column, ValueArray target) {
        history.getFormats()
                .readValues(
                        column, advanceFrames().firstRows, rows.readSelection().getRowCount(), target);
    }

    /** Passes the row count of each piece of the previous frame of {@code run} to {@code consumer}, which calls {@link #readPiece}. */
    public final void visitPreviousFrame(int run, IntConsumer consumer) {
        Frames frames = advanceFrames();
        frames.pieceRows = LongArrays.grow(frames.pieceRows, PIECE_ROWS + CHUNK_ROWS, 0);
        int tileRun = rows.readSelection().getTileRuns()[run];
        int position = getStart(frames.previousSlots[run]);
        for (int remaining = getSize(frames.previousSlots[run]); remaining > 0; ) {
            int count = 0;
            for (; count < Math.min(remaining, PIECE_ROWS); position = (position | (CHUNK_ROWS - 1)) + 1) {
                long chunk = records.findChunk(tileRun, position);
                long firstRow = ChunkLog.getFirstRow(chunk);
                int rowSize = history.getChunks().getRowSize(chunk);
                for (long bits = ChunkLog.readMask(chunk, lane) & -1L << position; bits != 0; bits &= bits - 1) {
                    frames.pieceRows[count++] = firstRow + (long) Long.numberOfTrailingZeros(bits) * rowSize;
                }
            }
            consumer.accept(Math.min(count, remaining));
            remaining -= count;
        }
    }

    public final void readPiece(int column, int count, ValueArray target) {
        history.getFormats().readValues(column, frameBuffer.get().pieceRows, count, target);
    }

    /** Returns the most rows of the lane that a previous frame has. */
    abstract int getRowLimit();

    /** Lists the leaving rows in {@code frames}, and replaces the previous slots in {@code walk.slots} by the new ones. */
    abstract void slideFrames(RowSelection selection, Frames frames, Walk walk);

    final Frames advanceFrames() {
        Frames frames = frameBuffer.get();
        if (advancedTileNumber == rows.getTile().getNumber()) {
            return frames;
        }
        advancedTileNumber = rows.getTile().getNumber();
        RowSelection selection = rows.readSelection();
        int runCount = selection.getRunCount();
        frames.previousSlots = LongArrays.grow(frames.previousSlots, runCount, 0);
        long[] previousSlots = frames.previousSlots;
        slots.loadSlots(selection.getKeyIds(), runCount, history.getKeyLimit(), previousSlots);
        frames.resetRuns.clear();
        for (int run = 0; run < runCount; run++) {
            if (previousSlots[run] == 0) {
                previousSlots[run] = findPreviousFrame(selection.getTileRuns()[run]);
                frames.resetRuns.add(run);
            }
        }
        Walk walk = walkBuffer.get().reserveRuns(runCount);
        System.arraycopy(previousSlots, 0, walk.slots, 0, runCount);
        slideFrames(selection, frames, walk);
        slots.storeSlots(selection.getKeyIds(), runCount, walk.slots, walk.chunks);
        scratchBorrower.returnBuffers();
        return frames;
    }

    /** Finds the first chunks of the first {@code count} of {@code walk.runs}, in short loops whose cache misses overlap. */
    final void loadFirstChunks(RowSelection selection, Walk walk, int count) {
        int[] tileRuns = selection.getTileRuns();
        int[] runs = walk.runs;
        long[] chunks = walk.chunks;
        long[] slots = walk.slots;
        for (int i = 0; i < count; i++) {
            int tileRun = tileRuns[runs[i]];
            int index = (getStart(slots[runs[i]]) - records.firstPositions[tileRun]) >>> CHUNK_SHIFT;
            // The entry of an open chunk is 0.
            int sealedMask = (index - records.sealedCounts[tileRun]) >> 31;
            chunks[i] = Memory.getLong((records.directories[tileRun] + (long) index * Long.BYTES) & sealedMask);
        }
        int sealedCount = 0;
        for (int i = 0; i < count; i++) {
            walk.logPositions[sealedCount] = ChunkLog.getPosition(chunks[i]);
            walk.sealedIndexes[sealedCount] = i;
            sealedCount += (int) ((chunks[i] | -chunks[i]) >>> 63);
        }
        history.getChunks().resolvePositions(walk.logPositions, sealedCount);
        for (int sealed = 0; sealed < sealedCount; sealed++) {
            long address = walk.logPositions[sealed];
            walk.logPositions[sealed] =
                    ChunkLog.toReference(ChunkLog.getTag(chunks[walk.sealedIndexes[sealed]]), address);
        }
        long openOffset = ChunkLog.toReference(history.getChunks().getCurrentTag(), KeyRecord.OPEN_CHUNK);
        for (int i = 0; i < count; i++) {
            chunks[i] = records.records[tileRuns[runs[i]]] + openOffset;
        }
        for (int sealed = 0; sealed < sealedCount; sealed++) {
            chunks[walk.sealedIndexes[sealed]] = walk.logPositions[sealed];
        }
        for (int i = 0; i < count; i++) {
            walk.remainingBits[runs[i]] = ChunkLog.readMask(chunks[i], lane);
        }
        for (int i = 0; i < count; i++) {
            int run = runs[i];
            int start = getStart(slots[run]);
            walk.remainingBits[run] &= -1L << start;
            walk.chunkPositions[run] = start & -CHUNK_ROWS;
            walk.chunkRows[run] = ChunkLog.getFirstRow(chunks[i]);
            walk.rowSizes[run] = history.getChunks().getRowSize(chunks[i]);
        }
    }

    /** Moves {@code run} to the next chunk that has a row of the lane, and returns those rows. There must be one. */
    final long enterNextChunk(Walk walk, int run, int tileRun) {
        long chunk;
        long bits;
        do {
            walk.chunkPositions[run] += CHUNK_ROWS;
            chunk = records.findChunk(tileRun, walk.chunkPositions[run]);
            bits = ChunkLog.readMask(chunk, lane);
        } while (bits == 0);
        walk.chunkRows[run] = ChunkLog.getFirstRow(chunk);
        walk.rowSizes[run] = history.getChunks().getRowSize(chunk);
        return bits;
    }

    /** Returns the slot of the last visible rows of the lane before a run. */
    private long findPreviousFrame(int tileRun) {
        int visibleStart = KeyRecord.findVisibleStart(records.records[tileRun], startNanos);
        int start = records.runPositions[tileRun];
        int size = 0;
        for (int end = start; end != visibleStart && size < getRowLimit(); ) {
            int count = Math.min(end - visibleStart, ((end - 1) & (CHUNK_ROWS - 1)) + 1);
            end -= count;
            long bits = ChunkLog.readMask(records.findChunk(tileRun, end), lane) & (-1L >>> -count << end);
            int excess = Long.bitCount(bits) - (getRowLimit() - size);
            bits = excess > 0 ? Long.expand(-1L << excess, bits) : bits;
            start = bits == 0 ? start : (end & -CHUNK_ROWS) + Long.numberOfTrailingZeros(bits);
            size += Long.bitCount(bits);
        }
        return toSlot(size, start);
    }

    private void removeSharedRuns(FrameRows allRows, RowMask mask) {
        RowSelection selection = allRows.readSelection();
        long[] words = walkBuffer.get().reserveRuns(selection.getRunCount()).slots;
        slots.loadSlots(selection.getKeyIds(), selection.getRunCount(), history.getKeyLimit(), words);
        mask.clear();
        int[] tileStarts = allRows.getTile().getStarts();
        for (int run = 0; run < selection.getRunCount(); run++) {
            if (words[run] == SHARED) {
                continue;
            }
            int tileRun = selection.getTileRuns()[run];
            if (getSize(words[run]) >= getRowLimit()
                    || KeyRecord.findVisibleStart(records.records[tileRun], startNanos)
                            == records.firstPositions[tileRun]) {
                slots.setSlot(selection.getKeyIds()[run], SHARED);
            } else {
                addRows(mask.getWords(), tileStarts[tileRun], tileStarts[tileRun + 1]);
            }
        }
        mask.intersectWith(allRows.readMask());
        scratchBorrower.returnBuffers();
    }

    private static void addRows(long[] words, int start, int end) {
        for (int row = start; row < end; ) {
            int count = Math.min(end - row, Long.SIZE - row % Long.SIZE);
            words[row / Long.SIZE] |= -1L >>> -count << row;
            row += count;
        }
    }
}
