package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.block.RowSelection.BLOCK_RUNS;

import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A frame of the last {@code limit} rows. The row that leaves it is the one {@code limit} rows before the one that enters. Only the
 * first {@code limit} rows of a run make <em>stored</em> rows leave. Later ones make rows of the tile leave.
 */
public sealed class RowsCursor extends FrameCursor permits PreviousRowCursor {
    /** Rows are listed in groups of this size, so that a short run has no branch that depends on its length. */
    private static final int GROUP_ROWS = 4;

    private final int limit;
    private final boolean findsFirstRows;

    /**
     * If {@code findsFirstRows}, the first row of a frame is the one that leaves it, or would do so if it were full. Chunks must then
     * have all rows of each tile.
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
        Frames frames = advanceFrames();
        RowSelection selection = getRows().readSelection();
        int[] starts = selection.getStarts();
        for (int run = 0; run < selection.getRunCount(); run++) {
            long size = countPreviousRows(frames, run);
            for (int row = starts[run]; row < starts[run + 1]; row++) {
                sizes[row] = Math.min(limit, ++size);
            }
        }
    }

    /**
     * Replaces {@code target} by a column of the stored rows that leave, which are NULL while a frame grows. Returns the index of the
     * first one of each run, followed by their count. Unless the selection has long runs, that is the run's first row.
     */
    @Override
    public final int[] readStoredValues(int column, ValueArray target) {
        Frames frames = advanceFrames();
        int count = frames.listStarts[getRows().readSelection().getRunCount()];
        history.getFormats().readValues(column, frames.leavingRows, count, target);
        return frames.listStarts;
    }

    @Override
    public void readLeavingValues(int column, ValueArray entering, ValueArray target) {
        RowSelection selection = getRows().readSelection();
        int[] starts = selection.getStarts();
        if (selection.hasLongRuns()) {
            ValueArray stored = advanceFrames().storedValues;
            int[] listStarts = readStoredValues(column, stored);
            target.reset(selection.getRowCount(), stored.isWide());
            for (int run = 0; run < selection.getRunCount(); run++) {
                target.copyValues(stored, listStarts[run], starts[run], listStarts[run + 1] - listStarts[run]);
            }
        } else {
            readStoredValues(column, target);
        }
        for (int run = 0; run < selection.getRunCount(); run++) {
            copyTileRows(run, entering, target);
        }
    }

    @Override
    public void readFirstValues(int column, ValueArray entering, ValueArray target) {
        super.readFirstValues(column, entering, target);
        RowSelection selection = getRows().readSelection();
        int[] starts = selection.getStarts();
        for (int run = 0; records.hasRings() && run < selection.getRunCount(); run++) {
            if (rings.hasRing(run)) {
                int end = rings.countVisibleRows(run, limit, startNanos) > 0
                        ? 0
                        : Math.min(starts[run + 1], starts[run] + limit);
                for (int row = starts[run]; row < end; row++) {
                    target.copyValues(entering, starts[run], row, 1);
                }
                copyTileRows(run, entering, target);
            }
        }
    }

    @Override
    int getRowLimit() {
        return limit;
    }

    @Override
    void slideFrames(RowSelection selection, Frames frames, Walk walk) {
        int listedCount = assignListStarts(selection, frames);
        int capacity = listedCount + Math.max(GROUP_ROWS, LaneRings.SPARE_ELEMENTS);
        frames.leavingRows = LongArrays.grow(frames.leavingRows, capacity, 0);
        frames.firstRows = LongArrays.grow(frames.firstRows, findsFirstRows ? capacity : 0, 0);
        if (!records.hasOnlyRings() || !listsCompactly(selection)) {
            Arrays.fill(frames.leavingRows, 0, listedCount, history.getFormats().getNullRow());
        }
        if (records.hasRings()) {
            listRingRows(selection, frames);
        }
        for (int start = 0; !records.hasOnlyRings() && start < selection.getRunCount(); start += BLOCK_RUNS) {
            int end = Math.min(start + BLOCK_RUNS, selection.getRunCount());
            loadSlots(selection, start, end, frames);
            int count = listFullRuns(selection, start, end, frames, walk);
            loadFirstChunks(walk, count);
            for (int index = 0; index < count; index++) {
                slideRun(selection, frames, walk, index);
            }
        }
    }

    final long findNextRow(Walk walk, int index) {
        if (walk.remainingBits[index] == 0) {
            walk.remainingBits[index] = enterNextChunk(walk, index);
        }
        return walk.chunkRows[index]
                + (long) Long.numberOfTrailingZeros(walk.remainingBits[index]) * walk.rowSizes[index];
    }

    private boolean listsCompactly(RowSelection selection) {
        return selection.hasLongRuns() && !findsFirstRows;
    }

    private int countPreviousRows(Frames frames, int run) {
        return rings.hasRing(run) ? rings.countVisibleRows(run, limit, startNanos) : getSize(frames.previousSlots[run]);
    }

    /** Overwrites the elements of {@code target} at which rows of a run leave. */
    private void copyTileRows(int run, ValueArray entering, ValueArray target) {
        int[] starts = getRows().readSelection().getStarts();
        int count = starts[run + 1] - starts[run] - limit;
        if (count > 0) {
            target.copyValues(entering, starts[run], starts[run] + limit, count);
        }
    }

    /** Returns the length of the list of leaving rows. */
    private int assignListStarts(RowSelection selection, Frames frames) {
        int runCount = selection.getRunCount();
        int[] starts = selection.getStarts();
        frames.listStarts = starts;
        if (listsCompactly(selection)) {
            frames.compactStarts = IntArrays.grow(frames.compactStarts, runCount + 1, 0);
            int[] listStarts = frames.compactStarts;
            for (int run = 0, count = 0; run < runCount; run++) {
                count += Math.min(starts[run + 1] - starts[run], limit);
                listStarts[run + 1] = count;
            }
            frames.listStarts = listStarts;
        }
        return frames.listStarts[runCount];
    }

    private void listRingRows(RowSelection selection, Frames frames) {
        int[] listStarts = frames.listStarts;
        rings.listEarlierRows(limit, listStarts, frames.leavingRows);
        long nullRow = history.getFormats().getNullRow();
        if (findsFirstRows || rings.canHideRows(startNanos)) {
            rings.visitRuns(limit, !findsFirstRows, run -> {
                int size = rings.countVisibleRows(run, limit, startNanos);
                int end = Math.min(listStarts[run] + limit - size, listStarts[run + 1]);
                long reference = findsFirstRows && size > 0 ? rings.findRow(run, size) : nullRow;
                Arrays.fill(frames.leavingRows, listStarts[run], end, reference);
            });
        }
        if (findsFirstRows) {
            System.arraycopy(frames.leavingRows, 0, frames.firstRows, 0, selection.getRowCount());
        }
    }

    /** Lists the runs that read chunks, and stores the new size of each frame. */
    private int listFullRuns(RowSelection selection, int firstRun, int endRun, Frames frames, Walk walk) {
        int[] starts = selection.getStarts();
        int[] tileRuns = selection.getTileRuns();
        long[] ringRecords = records.ringRecords;
        int threshold = findsFirstRows ? 0 : limit;
        int count = 0;
        for (int run = firstRun; run < endRun; run++) {
            long slot = frames.previousSlots[run];
            int size = getSize(slot) + starts[run + 1] - starts[run];
            Memory.putLong(frames.slotRecords[run] + slotOffset, toSlot(Math.min(size, limit), getStart(slot)));
            walk.runs[count] = run;
            walk.tileRuns[count] = tileRuns[run];
            walk.chunkPositions[count] = getStart(slot);
            count += ((threshold - size) & (int) ((ringRecords[tileRuns[run]] - 1) >> 63)) >>> 31;
        }
        return count;
    }

    /** Lists the leaving rows of a run, and stores the start of its frame. */
    private void slideRun(RowSelection selection, Frames frames, Walk walk, int index) {
        int run = walk.runs[index];
        int runEnd = selection.getStarts()[run + 1];
        int rowCount = runEnd - selection.getStarts()[run];
        int start = frames.listStarts[run];
        int end = start + (findsFirstRows ? rowCount : Math.min(rowCount, limit));
        int firstFullRow = start + limit - getSize(frames.previousSlots[run]);
        if (findsFirstRows) {
            Arrays.fill(frames.firstRows, start, Math.min(firstFullRow, end), findNextRow(walk, index));
        }
        long[] leavingRows = frames.leavingRows;
        long firstKept = leavingRows[end];
        long secondKept = leavingRows[end + 1];
        long thirdKept = leavingRows[end + 2];
        listLeavingRows(walk, index, firstFullRow, end, leavingRows);
        leavingRows[end] = firstKept;
        leavingRows[end + 1] = secondKept;
        leavingRows[end + 2] = thirdKept;
        int position = end - start < rowCount
                ? records.findPosition(walk.tileRuns[index], selection.getTileRows()[runEnd - limit])
                : walk.chunkPositions[index] + Long.numberOfTrailingZeros(walk.remainingBits[index]);
        Memory.putInt(frames.slotRecords[run] + slotOffset, position);
        if (findsFirstRows && firstFullRow < end) {
            System.arraycopy(leavingRows, firstFullRow, frames.firstRows, firstFullRow, end - firstFullRow);
        }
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
