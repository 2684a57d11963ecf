package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A frame of the last {@code limit} rows. The row that leaves it is the one {@code limit} rows before the one that enters. */
public final class RowsCursor extends FrameCursor {
    /** The reference of a row that counts as NULL. */
    private static final long NO_ROW = Long.MIN_VALUE | Memory.ZEROS;

    private final int limit;
    private final boolean findsFirstRows;

    /** If {@code findsFirstRows}, the first row of a frame is the one that leaves it, or would do so if it were full. */
    public RowsCursor(Source source, int limit, boolean findsFirstRows) {
        super(source);
        this.limit = limit;
        this.findsFirstRows = findsFirstRows;
    }

    @Override
    public int getMaxSize() {
        return limit;
    }

    @Override
    public int @Nullable [] getLeavingEnds() {
        return null;
    }

    @Override
    public void computeSizes(long[] sizes) {
        long[] previousSlots = advanceFrames().previousSlots;
        RowSelection selection = getRows().readSelection();
        int[] runsByRow = selection.getRunsByRow();
        int[] starts = selection.getStarts();
        for (int row = 0; row < selection.getRowCount(); row++) {
            sizes[row] = Math.min(limit, getSize(previousSlots[runsByRow[row]]) + row + 1L - starts[runsByRow[row]]);
        }
    }

    @Override
    int getRowLimit() {
        return limit;
    }

    @Override
    void slideFrames(RowSelection selection, Frames frames, Walk walk) {
        int rowCount = selection.getRowCount();
        frames.leavingRows = LongArrays.grow(frames.leavingRows, rowCount, 0);
        int count = listFullRuns(selection, walk);
        long noRow = NO_ROW | (long) history.getFormats().getCurrentFormat() << RowFormats.ADDRESS_BITS;
        loadFirstChunks(selection, walk, count);
        if (count == 0 || (selection.hasLongRuns() && !findsFirstRows)) {
            Arrays.fill(frames.leavingRows, 0, rowCount, noRow);
            for (int i = 0; i < count; i++) {
                slideRun(selection, walk, walk.runs[i], frames.leavingRows);
            }
        } else {
            slideRows(selection, walk, frames.leavingRows);
        }
        for (int i = 0; i < count; i++) {
            int run = walk.runs[i];
            int start = walk.chunkPositions[run] + Long.numberOfTrailingZeros(walk.remainingBits[run]);
            walk.slots[run] = toSlot(getSize(walk.slots[run]), start);
        }
        if (findsFirstRows) {
            frames.firstRows = LongArrays.grow(frames.firstRows, rowCount, 0);
            for (int row = 0; row < rowCount; row++) {
                frames.firstRows[row] = frames.leavingRows[row] & Long.MAX_VALUE;
            }
        }
    }

    /** Lists the runs that read the history, and gives the others a chunk that is never left. Stores the new sizes in the slots. */
    private int listFullRuns(RowSelection selection, Walk walk) {
        int[] starts = selection.getStarts();
        int threshold = findsFirstRows ? 0 : limit;
        int count = 0;
        for (int run = 0; run < selection.getRunCount(); run++) {
            long slot = walk.slots[run];
            int size = getSize(slot) + starts[run + 1] - starts[run];
            walk.sizes[run] = getSize(slot);
            walk.slots[run] = toSlot(Math.min(size, limit), getStart(slot));
            walk.runs[count] = run;
            count += (threshold - size) >>> 31;
        }
        if (count < selection.getRunCount()) {
            long noRow = (long) history.getFormats().getCurrentFormat() << RowFormats.ADDRESS_BITS;
            Arrays.fill(walk.remainingBits, 0, selection.getRunCount(), 1);
            Arrays.fill(walk.chunkRows, 0, selection.getRunCount(), noRow);
        }
        return count;
    }

    /** Has no branch that depends on the length of a run, or on whether its frame is full. */
    private void slideRows(RowSelection selection, Walk walk, long[] leavingRows) {
        int[] runsByRow = selection.getRunsByRow();
        long[] remainingBits = walk.remainingBits;
        long[] chunkRows = walk.chunkRows;
        int[] rowSizes = walk.rowSizes;
        int[] sizes = walk.sizes;
        for (int row = 0, rowCount = selection.getRowCount(); row < rowCount; row++) {
            int run = runsByRow[row];
            long bits = remainingBits[run];
            if (bits == 0) {
                bits = enterNextChunk(walk, run, selection.getTileRuns()[run]);
            }
            int growingMask = (sizes[run]++ - limit) >> 31;
            leavingRows[row] = (chunkRows[run] + (long) Long.numberOfTrailingZeros(bits) * rowSizes[run])
                    | (growingMask & Long.MIN_VALUE);
            remainingBits[run] = bits & ((bits - 1) | growingMask);
        }
    }

    private void slideRun(RowSelection selection, Walk walk, int run, long[] leavingRows) {
        int end = selection.getStarts()[run + 1];
        long bits = walk.remainingBits[run];
        for (int row = selection.getStarts()[run] + limit - walk.sizes[run]; row < end; ) {
            if (bits == 0) {
                bits = enterNextChunk(walk, run, selection.getTileRuns()[run]);
            }
            long firstRow = walk.chunkRows[run];
            long rowSize = walk.rowSizes[run];
            for (int chunkEnd = Math.min(end, row + Long.bitCount(bits)); row < chunkEnd; row++) {
                leavingRows[row] = firstRow + Long.numberOfTrailingZeros(bits) * rowSize;
                bits &= bits - 1;
            }
        }
        walk.remainingBits[run] = bits;
    }
}
