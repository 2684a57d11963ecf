package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A frame of the last {@code limit} rows. The row that leaves it is the one {@code limit} rows before the one that enters. In a long
 * run that is mostly a row of the tile, which the history need not have.
 */
public sealed class RowsCursor extends FrameCursor permits PreviousRowCursor {
    /** Rows are listed in groups of this size, so that a short run has no branch that depends on its length. */
    private static final int GROUP_ROWS = 4;

    /** Fewer leaving rows of the tile are read from the history, if it has them. */
    private static final int MIN_COPIED_ROWS = 16;

    private final int limit;
    private final boolean findsFirstRows;

    /**
     * If {@code findsFirstRows}, the first row of a frame is the one that leaves it, or would do so if it were full. The history must
     * then have all rows of each tile.
     */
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
    public void readLeavingValues(int column, ValueArray entering, ValueArray target) {
        Frames frames = advanceFrames();
        int rowCount = getRows().readSelection().getRowCount();
        RowFormats formats = history.getFormats();
        formats.resetValues(column, rowCount, target);
        int row = 0;
        for (int index = 0; index < frames.copiedRanges.size(); index += 2) {
            int start = frames.copiedRanges.getInt(index);
            formats.readValues(column, frames.leavingRows, row, start, target);
            row = frames.copiedRanges.getInt(index + 1);
            target.copyValues(entering, start - limit, start, row - start);
        }
        formats.readValues(column, frames.leavingRows, row, rowCount, target);
    }

    @Override
    int getRowLimit() {
        return limit;
    }

    @Override
    void slideFrames(RowSelection selection, Frames frames, Walk walk) {
        int rowCount = selection.getRowCount();
        frames.leavingRows = LongArrays.grow(frames.leavingRows, rowCount + GROUP_ROWS, 0);
        frames.copiedRanges.clear();
        int count = listFullRuns(selection, frames, walk);
        loadFirstChunks(walk, count);
        long noRow = (long) history.getFormats().getCurrentFormat() << RowFormats.ADDRESS_BITS | Memory.ZEROS;
        Arrays.fill(frames.leavingRows, 0, rowCount, noRow | Long.MIN_VALUE);
        frames.firstRows = LongArrays.grow(frames.firstRows, findsFirstRows ? rowCount : 0, 0);
        int maxListedCount =
                findsFirstRows ? rowCount : limit + (getRows().getTile().hasLongRuns() ? 0 : MIN_COPIED_ROWS);
        for (int index = 0; index < count; index++) {
            slideRun(selection, frames, walk, index, maxListedCount, noRow | Long.MIN_VALUE);
        }
    }

    /** Lists the runs that read the history, and stores the new size of each frame. */
    private int listFullRuns(RowSelection selection, Frames frames, Walk walk) {
        int[] starts = selection.getStarts();
        int[] tileRuns = selection.getTileRuns();
        int threshold = findsFirstRows ? 0 : limit;
        int count = 0;
        for (int run = 0, runCount = selection.getRunCount(); run < runCount; run++) {
            long slot = frames.previousSlots[run];
            int size = getSize(slot) + starts[run + 1] - starts[run];
            Memory.putLong(frames.slotRecords[run] + slotOffset, toSlot(Math.min(size, limit), getStart(slot)));
            walk.runs[count] = run;
            walk.tileRuns[count] = tileRuns[run];
            walk.chunkPositions[count] = getStart(slot);
            count += (threshold - size) >>> 31;
        }
        return count;
    }

    /** Lists the leaving rows of a run, and stores the start of its frame. One above {@code maxListedCount} rows gets a copied range. */
    private void slideRun(RowSelection selection, Frames frames, Walk walk, int index, int maxListedCount, long noRow) {
        int run = walk.runs[index];
        int start = selection.getStarts()[run];
        int runEnd = selection.getStarts()[run + 1];
        int end = runEnd - start > maxListedCount ? start + limit : runEnd;
        int firstFullRow = start + limit - getSize(frames.previousSlots[run]);
        if (findsFirstRows) {
            Arrays.fill(frames.firstRows, start, Math.min(firstFullRow, end), findNextRow(walk, index));
        }
        listLeavingRows(walk, index, firstFullRow, end, frames.leavingRows);
        for (int i = 0; i < GROUP_ROWS - 1; i++) {
            frames.leavingRows[end + i] = noRow;
        }
        int position = walk.chunkPositions[index] + Long.numberOfTrailingZeros(walk.remainingBits[index]);
        if (end < runEnd) {
            frames.copiedRanges.add(end);
            frames.copiedRanges.add(runEnd);
            position = records.findPosition(walk.tileRuns[index], selection.getTileRows()[runEnd - limit]);
        }
        Memory.putInt(frames.slotRecords[run] + slotOffset, position);
        if (findsFirstRows && firstFullRow < end) {
            System.arraycopy(frames.leavingRows, firstFullRow, frames.firstRows, firstFullRow, end - firstFullRow);
        }
    }

    final long findNextRow(Walk walk, int index) {
        if (walk.remainingBits[index] == 0) {
            walk.remainingBits[index] = enterNextChunk(walk, index);
        }
        return walk.chunkRows[index]
                + (long) Long.numberOfTrailingZeros(walk.remainingBits[index]) * walk.rowSizes[index];
    }

    /** Writes the next rows of the lane from {@code start} to {@code end}, and overwrites up to three further elements. */
    private void listLeavingRows(Walk walk, int index, int start, int end, long[] leavingRows) {
        long bits = walk.remainingBits[index];
        for (int row = start; row < end; ) {
            if (bits == 0) {
                bits = enterNextChunk(walk, index);
            }
            long firstRow = walk.chunkRows[index];
            long rowSize = walk.rowSizes[index];
            int count = Math.min(end - row, Long.bitCount(bits));
            long groupBits = bits;
            int groupRow = row;
            row += count;
            do {
                for (int i = 0; i < GROUP_ROWS; i++) {
                    leavingRows[groupRow + i] = firstRow + Long.numberOfTrailingZeros(groupBits) * rowSize;
                    groupBits &= groupBits - 1;
                }
                groupRow += GROUP_ROWS;
            } while (groupRow < row);
            bits = Long.expand(-2L << (count - 1), bits);
        }
        walk.remainingBits[index] = bits;
    }
}
