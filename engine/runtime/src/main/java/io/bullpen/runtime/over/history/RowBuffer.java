package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.MaskKernels.LONGS;

import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.over.block.ValueArray;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Rows on their way into or out of a {@link RowHistory}: their values, and the lanes to which each belongs. */
public final class RowBuffer {
    ValueArray[] columns = {};
    int rowCount;
    int laneCount;

    /** For each 64 rows, a word per lane. */
    long[] laneWords = {};

    /** The rows as {@link RowFormats#packRows} has encoded them. */
    long[][] slices = {};

    int sliceCount;
    private long[] extendedWords = {};

    /** Discards the contents, and makes room for {@code newRowCount} rows that are in no lane. */
    public void reset(ValueArray[] newColumns, int newLaneCount, int newRowCount) {
        columns = newColumns;
        laneCount = newLaneCount;
        rowCount = newRowCount;
        int length = (RowMask.countWords(newRowCount) + 1) * newLaneCount;
        laneWords = LongArrays.grow(laneWords, length, 0);
        Arrays.fill(laneWords, 0, length, 0);
    }

    /** Adds the row {@code firstRow + i} to {@code lane} for each bit i of {@code bits}. */
    public void addToLane(int lane, int firstRow, long bits) {
        int index = (firstRow >> 6) * laneCount + lane;
        laneWords[index] |= bits << firstRow;
        laneWords[index + laneCount] |= bits >>> 1 >>> ~firstRow;
    }

    /** Fills {@code lane} from {@code laneMask}, given that the rows of this buffer are those of {@code selected}. */
    public void loadLane(int lane, long[] laneMask, RowMask selected) {
        long[] selectedWords = selected.getWords();
        for (int word = 0, row = 0; row < rowCount; word++) {
            addToLane(lane, row, Long.compress(laneMask[word], selectedWords[word]));
            row += Long.bitCount(selectedWords[word]);
        }
    }

    long[] readHighWords(int column) {
        ValueArray values = columns[column];
        if (values.isWide()) {
            return values.getLeadingWords();
        }
        extendedWords = LongArrays.grow(extendedWords, rowCount + LONGS.length(), 0);
        for (int row = 0; row < rowCount; row++) {
            extendedWords[row] = ValueArray.extendWord(values.getWords()[row]);
        }
        return extendedWords;
    }

    /** Moves the packed row at each index to that element of {@code targetRows}, which ascend. */
    void scatterSlices(int[] targetRows) {
        for (int slice = 0; slice < sliceCount; slice++) {
            long[] words = LongArrays.grow(slices[slice], targetRows[rowCount - 1] + 1);
            slices[slice] = words;
            for (int row = rowCount - 1; row >= 0; row--) {
                words[targetRows[row]] = words[row];
            }
        }
    }

    /** Returns {@code count} slices with unspecified contents, and with room for a whole vector from the last row. */
    long[][] resetSlices(int count) {
        sliceCount = count;
        if (slices.length < count) {
            slices = new long[count][0];
        }
        for (int slice = 0; slice < count; slice++) {
            slices[slice] = LongArrays.grow(slices[slice], rowCount + LONGS.length(), 0);
        }
        return slices;
    }
}
