package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.block.RowSelection.BLOCK_RUNS;

import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Supplier;

/**
 * The cursor of {@code LAG(x, 1)}. A second slot has x of the key's last row, so the history is read only if that slot is
 * {@link SlotTable#UNKNOWN}, as it also is after a NULL or a wide value.
 */
public final class PreviousRowCursor extends RowsCursor {
    private final int valueOffset;
    private final Supplier<ValueArray> values;
    private final Supplier<PreviousValues> previousBuffer;

    /** The values before the runs of one tile. */
    private static final class PreviousValues {
        long[] wordsByRun = {};

        /** The runs whose values are those of the leaving rows instead. */
        final IntArrayList uncachedRuns = new IntArrayList();

        final ValueArray uncachedValues = new ValueArray();
    }

    /** The name of {@code source} must determine {@code argument}, whose column is the only one that can be read. */
    public PreviousRowCursor(Source source, Expression argument) {
        super(source, 1, /* findsFirstRows= */ false);
        valueOffset = history.getSlots().openSlot(source.name() + " value");
        values = getRows().bindValues(argument);
        previousBuffer = getRows().getBorrower().bindBuffer(PreviousValues.class, PreviousValues::new);
    }

    @Override
    public void readLeavingValues(int column, ValueArray entering, ValueArray target) {
        Frames frames = advanceFrames();
        PreviousValues previous = previousBuffer.get();
        RowSelection selection = getRows().readSelection();
        int[] starts = selection.getStarts();
        history.getFormats().resetValues(column, selection.getRowCount(), target);
        target.copyValues(entering, 0, 1, selection.getRowCount() - 1);
        long[] words = target.getWords();
        for (int run = 0; run < selection.getRunCount(); run++) {
            words[starts[run]] = previous.wordsByRun[run];
        }
        for (int run = 0; target.isWide() && run < selection.getRunCount(); run++) {
            target.getLeadingWords()[starts[run]] = ValueArray.extendWord(previous.wordsByRun[run]);
        }
        IntArrayList uncachedRuns = previous.uncachedRuns;
        history.getFormats().readValues(column, frames.leavingRows, uncachedRuns.size(), previous.uncachedValues);
        for (int index = 0; index < uncachedRuns.size(); index++) {
            target.copyValues(previous.uncachedValues, index, starts[uncachedRuns.getInt(index)], 1);
        }
    }

    @Override
    void slideFrames(RowSelection selection, Frames frames, Walk walk) {
        PreviousValues previous = previousBuffer.get();
        previous.uncachedRuns.clear();
        previous.wordsByRun = LongArrays.grow(previous.wordsByRun, selection.getRunCount(), 0);
        frames.leavingRows = LongArrays.grow(frames.leavingRows, selection.getRunCount(), 0);
        for (int start = 0; start < selection.getRunCount(); start += BLOCK_RUNS) {
            int end = Math.min(start + BLOCK_RUNS, selection.getRunCount());
            loadSlots(selection, start, end, frames);
            int count = loadPreviousValues(selection, start, end, frames, walk);
            loadFirstChunks(walk, count);
            for (int index = 0; index < count; index++) {
                addUncachedRun(frames, walk.runs[index], findNextRow(walk, index));
            }
            storeLastRows(selection, start, end, frames.slotRecords);
        }
    }

    private void addUncachedRun(Frames frames, int run, long previousRow) {
        IntArrayList uncachedRuns = previousBuffer.get().uncachedRuns;
        frames.leavingRows[uncachedRuns.size()] = previousRow;
        uncachedRuns.add(run);
    }

    /** Adds the uncached runs with rings, and lists those with chunks in {@code walk}. Returns the count of the latter. */
    private int loadPreviousValues(RowSelection selection, int firstRun, int endRun, Frames frames, Walk walk) {
        PreviousValues previous = previousBuffer.get();
        int count = 0;
        for (int run = firstRun; run < endRun; run++) {
            long slot = frames.previousSlots[run];
            long word = Memory.getLong(frames.slotRecords[run] + valueOffset);
            previous.wordsByRun[run] = getSize(slot) == 0 ? ValueArray.NULL_WORD : word;
            if (word == SlotTable.UNKNOWN && getSize(slot) > 0) {
                if (rings.hasRing(run)) {
                    addUncachedRun(frames, run, rings.findRow(run, 1));
                    continue;
                }
                walk.runs[count] = run;
                walk.tileRuns[count] = selection.getTileRuns()[run];
                walk.chunkPositions[count++] = getStart(slot);
            }
        }
        return count;
    }

    private void storeLastRows(RowSelection selection, int firstRun, int endRun, long[] slotRecords) {
        int[] starts = selection.getStarts();
        int[] tileRuns = selection.getTileRuns();
        int[] tileRows = selection.getTileRows();
        ValueArray entering = values.get();
        for (int run = firstRun; run < endRun; run++) {
            int row = starts[run + 1] - 1;
            long word = entering.getWords()[row];
            boolean isWide = entering.getHighWord(row) != word >> 63;
            // The position of a key with rings is arbitrary.
            Memory.putLong(
                    slotRecords[run] + slotOffset, toSlot(1, records.findPosition(tileRuns[run], tileRows[row])));
            Memory.putLong(slotRecords[run] + valueOffset, isWide ? SlotTable.UNKNOWN : word);
        }
    }
}
