package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.Vector;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.tile.TileColumn;
import java.util.Arrays;

/**
 * The selected rows of some runs, each of which belongs to one group. A run is a list of <em>segments</em>, which are the parts of
 * mask words that lie in it. Its rows are reduced under those masks, and are listed only for an accumulator that has no such loop.
 */
public final class MaskedRuns {
    /** Shorter runs cost less row by row, because a segment costs the same for any number of rows. */
    public static final int MIN_RUN_LENGTH = 32;

    public static final int MAX_RUN_COUNT = Vector.BATCH_CAPACITY / MIN_RUN_LENGTH;
    public static final int MAX_SEGMENT_COUNT = RowMask.countWords(Vector.BATCH_CAPACITY) + MAX_RUN_COUNT;

    private final int[] wordIndexes = new int[MAX_SEGMENT_COUNT];
    private final long[] selectedBits = new long[MAX_SEGMENT_COUNT];
    private final long[] presentBits = new long[MAX_SEGMENT_COUNT];

    /** The first segment of each run, followed by the segment count. */
    private final int[] starts = new int[MAX_RUN_COUNT + 2];

    private final int[] runIndexes = new int[MAX_RUN_COUNT + 1];
    private final int[] groups = new int[MAX_RUN_COUNT];
    private final int[] listedRows = new int[Vector.BATCH_CAPACITY + Long.SIZE];
    private final int[] listedGroups = new int[Vector.BATCH_CAPACITY];

    /** Is one of {@code selectedBits} and {@code presentBits}. */
    private long[] bits = selectedBits;

    private int size;

    /** The segments of all rows of the long runs of a batch, in order. Each has the index of its run in that batch. */
    public record Segments(int[] wordIndexes, long[] bits, int[] runIndexes, int count) {}

    @FunctionalInterface
    interface RowReducer {
        int reduceRows(int group, int[] rows, int start, int end);
    }

    /** Becomes the rows of {@code mask} among {@code segments}, without the empty segments and runs. */
    public void selectRows(Segments segments, long[] mask) {
        int segmentCount = 0;
        int runCount = 0;
        int previousRun = -1;
        for (int i = 0; i < segments.count(); i++) {
            long selected = segments.bits()[i] & mask[segments.wordIndexes()[i]];
            int kept = (int) ((selected | -selected) >> 63);
            int runChange = (segments.runIndexes()[i] - previousRun) & kept;
            wordIndexes[segmentCount] = segments.wordIndexes()[i];
            selectedBits[segmentCount] = selected;
            starts[runCount] = segmentCount;
            runIndexes[runCount] = segments.runIndexes()[i];
            runCount += -runChange >>> 31;
            previousRun += runChange;
            segmentCount -= kept;
        }
        starts[runCount] = segmentCount;
        size = runCount;
    }

    public int size() {
        return size;
    }

    /** Returns the index of each run in its batch, and the array to which the caller writes its group. */
    public GroupedRows getGroupedRuns() {
        return new GroupedRows(runIndexes, groups, size);
    }

    int getGroup(int run) {
        return groups[run];
    }

    /** Makes the following calls see all selected rows. */
    void includeAllRows() {
        bits = selectedBits;
    }

    /** Makes the following calls skip the rows in which {@code column} is marked. A run may then be empty. */
    void skipMarkedRows(TileColumn column) {
        if (column.read().hasMarks()) {
            long[] presentRows = column.readPresentRows().getWords();
            for (int i = 0; i < starts[size]; i++) {
                presentBits[i] = selectedBits[i] & presentRows[wordIndexes[i]];
            }
            bits = presentBits;
        }
    }

    boolean hasRows(int run) {
        return findFirstSegment(run) < starts[run + 1];
    }

    int countRows(int run) {
        int count = 0;
        for (int i = starts[run]; i < starts[run + 1]; i++) {
            count += Long.bitCount(bits[i]);
        }
        return count;
    }

    long sumWords(int run, long[] words) {
        return MaskKernels.sumWords(words, wordIndexes, bits, starts[run], starts[run + 1]);
    }

    int sumInts(int run, int[] values) {
        return MaskKernels.sumInts(values, wordIndexes, bits, starts[run], starts[run + 1]);
    }

    long findExtreme(int run, long[] words, boolean minimum) {
        return MaskKernels.findExtreme(words, minimum ? -1 : 0, wordIndexes, bits, starts[run], starts[run + 1]);
    }

    /** Lists all rows. This and the following lists share their arrays. */
    GroupedRows listRows() {
        return listKeptRows((_, _, _, end) -> end);
    }

    /** Lists the first or the last row of each run. */
    GroupedRows listOuterRows(boolean first) {
        int count = 0;
        for (int run = 0; run < size; run++) {
            if (hasRows(run)) {
                int i = first ? findFirstSegment(run) : findLastSegment(run);
                int offset = first ? Long.numberOfTrailingZeros(bits[i]) : 63 - Long.numberOfLeadingZeros(bits[i]);
                listedRows[count] = wordIndexes[i] * Long.SIZE + offset;
                listedGroups[count++] = groups[run];
            }
        }
        return new GroupedRows(listedRows, listedGroups, count);
    }

    /** Lists the rows that have the lowest or the highest of the {@code words} of their run. */
    GroupedRows listExtremeRows(long[] words, boolean minimum) {
        int count = 0;
        for (int run = 0; run < size; run++) {
            long extreme = findExtreme(run, words, minimum);
            for (int i = starts[run]; i < starts[run + 1]; i++) {
                int firstRow = wordIndexes[i] * Long.SIZE;
                for (long ties = bits[i] & MaskKernels.selectEqual(words, firstRow, -1, extreme);
                        ties != 0;
                        ties &= ties - 1) {
                    listedRows[count] = firstRow + Long.numberOfTrailingZeros(ties);
                    listedGroups[count++] = groups[run];
                }
            }
        }
        return new GroupedRows(listedRows, listedGroups, count);
    }

    /**
     * Lets {@code reducer} add the rows of each run, and lists those that it keeps. It gets them at [start, end) of an array, moves
     * the kept ones to {@code start}, and returns their end.
     */
    GroupedRows listKeptRows(RowReducer reducer) {
        int count = 0;
        for (int run = 0; run < size; run++) {
            count = assignGroup(run, count, reducer.reduceRows(groups[run], listedRows, count, appendRows(run, count)));
        }
        return new GroupedRows(listedRows, listedGroups, count);
    }

    private int appendRows(int run, int start) {
        int end = start;
        for (int i = starts[run]; i < starts[run + 1]; i++) {
            end = MaskKernels.listBits(bits[i], wordIndexes[i] * Long.SIZE, listedRows, end);
        }
        return end;
    }

    private int assignGroup(int run, int start, int end) {
        Arrays.fill(listedGroups, start, end, groups[run]);
        return end;
    }

    private int findFirstSegment(int run) {
        int i = starts[run];
        while (i < starts[run + 1] && bits[i] == 0) {
            i++;
        }
        return i;
    }

    private int findLastSegment(int run) {
        int i = starts[run + 1] - 1;
        while (bits[i] == 0) {
            i--;
        }
        return i;
    }
}
