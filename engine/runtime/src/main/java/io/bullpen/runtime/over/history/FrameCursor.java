package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.block.RowSelection.BLOCK_RUNS;
import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_ROWS;

import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.over.block.FrameRows;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Slides one frame along a lane of a history, and lists the rows that leave it. Its chunks have already received the tile. The
 * <em>previous frame</em> of a run is that of the key's last row before the tile. If a slot is unknown, the history is searched.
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
    final int slotOffset;
    final long startNanos;
    final LaneRings rings;
    private final int lane;
    private final FrameRows rows;
    private final Supplier<Frames> frameBuffer;
    private final BufferPool.Borrower scratchBorrower;
    private final Supplier<Walk> walkBuffer;
    private long advancedTileNumber;

    /**
     * What the cursors of all frames have in common.
     *
     * @param name determines the cursor among those of {@code history} in all plans
     * @param sharesFrames true if the cursor omits the keys in whose frames {@code startNanos} hides no row
     * @param rings returns the rings of the lane for some of {@code rows}
     */
    public record Source(
            String name,
            RowHistory history,
            int lane,
            long startNanos,
            FrameRows rows,
            boolean sharesFrames,
            Function<FrameRows, LaneRings> rings) {}

    /** The frames of one tile. */
    static final class Frames {
        /** For each run, its record in the {@link SlotTable}, and its slot before the tile. */
        long[] slotRecords = {};

        long[] previousSlots = {};

        /** The runs whose slots were unknown. */
        final IntArrayList resetRuns = new IntArrayList();

        /** For each run of a ROWS frame, the index of its first element of {@code leavingRows}. */
        int[] listStarts = {};

        int[] compactStarts = {};
        final ValueArray storedValues = new ValueArray();
        long[] leavingRows = {};
        int[] leavingEnds = {};
        long[] firstRows = {};
        long[] pieceRows = {};
    }

    /** The runs of one block that read the history, while the frames advance. The arrays have an element for each. */
    static final class Walk {
        final ChunkLog.Batch batch = new ChunkLog.Batch();
        final int[] runs = new int[BLOCK_RUNS];
        final int[] tileRuns = new int[BLOCK_RUNS];
        final int[] chunkPositions = new int[BLOCK_RUNS];
        final long[] chunkRows = new long[BLOCK_RUNS];
        final int[] rowSizes = new int[BLOCK_RUNS];

        /** The rows of the chunk that are in the lane, and have not left. */
        final long[] remainingBits = new long[BLOCK_RUNS];

        /** Has two elements per run, which are to be loaded in one short loop. */
        final long[] addresses = new long[2 * BLOCK_RUNS];

        /** For a RANGE frame, the time of each leaving row. For each row, the start of its frame, and the rows that have left by then. */
        long[] times = {};

        long[] frameStarts = {};
        long[] leftCounts = {};
        int[] unsharedRuns = {};
    }

    FrameCursor(Source source) {
        history = source.history();
        records = history.getTileRecords();
        lane = source.lane();
        startNanos = source.startNanos();
        slotOffset = history.openCursorSlot(source.name());
        frameBuffer = source.rows().getBorrower().bindBuffer(Frames.class, Frames::new);
        scratchBorrower = source.rows().createScratchBorrower();
        walkBuffer = scratchBorrower.bindBuffer(Walk.class, Walk::new);
        rows = source.sharesFrames()
                ? source.rows().filterRows(mask -> removeSharedRuns(source.rows(), mask))
                : source.rows();
        rings = source.rings().apply(rows);
    }

    static boolean hasStart(long slot) {
        return slot > 0;
    }

    static int getStart(long slot) {
        return (int) slot;
    }

    static int getSize(long slot) {
        return (int) (slot >> Integer.SIZE);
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

    /** Slides the frames across the tile, unless another method has done so. */
    public final void advanceTile() {
        advanceFrames();
    }

    /** Returns the record of each run in the {@link SlotTable}. */
    public final long[] getSlotRecords() {
        return advanceFrames().slotRecords;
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

    /** Replaces {@code target} by a column of the leaving rows that the history has, and returns indexes that locate them. */
    public abstract int[] readStoredValues(int column, ValueArray target);

    /** Replaces {@code target} by a column of the rows that leave, given that column of the rows that enter. */
    public abstract void readLeavingValues(int column, ValueArray entering, ValueArray target);

    /** Replaces {@code target} by a column of the first row of each frame. The cursor must have been created to find those. */
    public void readFirstValues(int column, ValueArray entering, ValueArray target) {
        history.getFormats()
                .readValues(
                        column, advanceFrames().firstRows, rows.readSelection().getRowCount(), target);
    }

    /** Passes the row count of each piece of the previous frame of {@code run} to {@code consumer}, which calls {@link #readPiece}. */
    public final void visitPreviousFrame(int run, IntConsumer consumer) {
        Frames frames = advanceFrames();
        frames.pieceRows = LongArrays.grow(frames.pieceRows, PIECE_ROWS + CHUNK_ROWS, 0);
        if (rings.hasRing(run)) {
            int size = rings.countVisibleRows(run, getRowLimit(), startNanos);
            for (int index = 0; index < size; index++) {
                frames.pieceRows[index] = rings.findRow(run, size - index);
            }
            consumer.accept(size);
            return;
        }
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

    /** Lists the leaving rows in {@code frames}, and stores the new slots. */
    abstract void slideFrames(RowSelection selection, Frames frames, Walk walk);

    final Frames advanceFrames() {
        Frames frames = frameBuffer.get();
        if (advancedTileNumber != rows.getTile().getNumber()) {
            advancedTileNumber = rows.getTile().getNumber();
            RowSelection selection = rows.readSelection();
            findSlotRecords(selection, frames);
            slideFrames(selection, frames, walkBuffer.get());
            scratchBorrower.returnBuffers();
        }
        return frames;
    }

    /** Enters the chunk of the first {@code count} of {@code walk.chunkPositions}, which are the starts of frames, and prefetches that row. */
    final void loadFirstChunks(Walk walk, int count) {
        long[] chunks = walk.chunkRows;
        int[] positions = walk.chunkPositions;
        long[] remainingBits = walk.remainingBits;
        records.findChunks(walk.tileRuns, positions, count, walk.batch, chunks);
        ChunkLog log = history.getChunks();
        long[] addresses = walk.addresses;
        for (int index = 0; index < count; index++) {
            long chunk = chunks[index];
            int rowSize = log.getRowSize(chunk);
            long firstRow = ChunkLog.getFirstRow(chunk);
            addresses[2 * index] = ChunkLog.getMaskAddress(chunk, lane);
            addresses[2 * index + 1] =
                    (firstRow & RowFormats.ADDRESS_MASK) + (long) (positions[index] & (CHUNK_ROWS - 1)) * rowSize;
            walk.rowSizes[index] = rowSize;
            chunks[index] = firstRow;
        }
        for (int index = 0; index < 2 * count; index++) {
            addresses[index] = Memory.getLong(addresses[index]);
        }
        for (int index = 0; index < count; index++) {
            remainingBits[index] = addresses[2 * index] & -1L << positions[index];
            positions[index] &= -CHUNK_ROWS;
        }
    }

    /** Moves to the next chunk that has a row of the lane, and returns those rows. There must be one. */
    final long enterNextChunk(Walk walk, int index) {
        long chunk;
        long bits;
        do {
            walk.chunkPositions[index] += CHUNK_ROWS;
            chunk = records.findChunk(walk.tileRuns[index], walk.chunkPositions[index]);
            bits = ChunkLog.readMask(chunk, lane);
        } while (bits == 0);
        walk.chunkRows[index] = ChunkLog.getFirstRow(chunk);
        walk.rowSizes[index] = history.getChunks().getRowSize(chunk);
        return bits;
    }

    private void findSlotRecords(RowSelection selection, Frames frames) {
        int runCount = selection.getRunCount();
        int[] tileRuns = selection.getTileRuns();
        frames.slotRecords = LongArrays.grow(frames.slotRecords, runCount, 0);
        frames.previousSlots = LongArrays.grow(frames.previousSlots, runCount, 0);
        long[] slotRecords = frames.slotRecords;
        long[] tileSlotRecords = records.slotRecords;
        for (int run = 0; run < runCount; run++) {
            slotRecords[run] = tileSlotRecords[tileRuns[run]];
        }
        frames.resetRuns.clear();
    }

    /** Fills a block of {@code frames.previousSlots}. A key with rings has no position, and its size only if every tile has stored that. */
    final void loadSlots(RowSelection selection, int firstRun, int endRun, Frames frames) {
        int[] tileRuns = selection.getTileRuns();
        long[] slotRecords = frames.slotRecords;
        long[] slots = frames.previousSlots;
        long signBits = 0;
        for (int run = firstRun; run < endRun; run++) {
            long slot = Memory.getLong(slotRecords[run] + slotOffset);
            slots[run] = slot;
            signBits |= slot | (slot - 1);
        }
        for (int run = firstRun; signBits < 0 && run < endRun; run++) {
            if (slots[run] == 0) {
                slots[run] = toSlot(0, records.runPositions[tileRuns[run]]);
            } else if (slots[run] == SlotTable.UNKNOWN) {
                slots[run] = rings.hasRing(run)
                        ? toSlot(rings.countVisibleRows(run, getRowLimit(), startNanos), 0)
                        : findPreviousFrame(tileRuns[run]);
                frames.resetRuns.add(run);
            }
        }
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
        mask.clear();
        int[] tileStarts = allRows.getTile().getStarts();
        int[] tileRuns = selection.getTileRuns();
        Walk walk = walkBuffer.get();
        walk.unsharedRuns = IntArrays.grow(walk.unsharedRuns, selection.getRunCount(), 0);
        int[] unsharedRuns = walk.unsharedRuns;
        int count = 0;
        for (int run = 0, runCount = selection.getRunCount(); run < runCount; run++) {
            long difference = Memory.getLong(records.slotRecords[tileRuns[run]] + slotOffset) - SHARED;
            unsharedRuns[count] = tileRuns[run];
            count += (int) ((difference | -difference) >>> 63);
        }
        for (int index = 0; index < count; index++) {
            int tileRun = unsharedRuns[index];
            long address = records.slotRecords[tileRun] + slotOffset;
            long slot = Memory.getLong(address);
            if (seesAllRows(tileRun, slot)) {
                Memory.putLong(address, SHARED);
            } else {
                addRows(mask.getWords(), tileStarts[tileRun], tileStarts[tileRun + 1]);
            }
        }
        mask.intersectWith(allRows.readMask());
        scratchBorrower.returnBuffers();
    }

    /** Returns true if no frame of a run, whose cursor has {@code slot}, lacks a row because of the start. */
    private boolean seesAllRows(int tileRun, long slot) {
        long ringRecord = records.ringRecords[tileRun];
        if (ringRecord == Memory.ZEROS) {
            return getSize(slot) >= getRowLimit()
                    || KeyRecord.findVisibleStart(records.records[tileRun], startNanos)
                            == records.firstPositions[tileRun];
        }
        RingLayout layout = history.getRingLayout();
        return RingTable.countVisibleRows(ringRecord, layout, lane, startNanos)
                >= Math.min(getRowLimit(), RingTable.countVisibleRows(ringRecord, layout, lane, Long.MIN_VALUE));
    }

    private static void addRows(long[] words, int start, int end) {
        for (int row = start; row < end; ) {
            int count = Math.min(end - row, Long.SIZE - row % Long.SIZE);
            words[row / Long.SIZE] |= -1L >>> -count << row;
            row += count;
        }
    }
}
