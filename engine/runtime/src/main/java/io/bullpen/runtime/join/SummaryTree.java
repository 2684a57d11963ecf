package io.bullpen.runtime.join;

import static io.bullpen.runtime.join.RowStore.NONE;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The rows of one key that meet a predicate of {@link PairDemands}, in event order, below a tree of their summaries. The
 * nodes of level 0 are the rows, and each other node summarizes {@link #FANOUT} of the level below.
 */
final class SummaryTree {
    static final int FANOUT_BITS = 3;
    static final int FANOUT = 1 << FANOUT_BITS;

    private final int measureCount;
    private int[] rows = {};
    private long[] times = {};
    private long[][] masks = {{}};
    private double[][] measures = {{}};
    private int rowCount;

    /** The last row of the key's list that has been visited, whether or not it is in the tree. */
    private int lastRow = NONE;

    private int visitedCount;
    private int rangeStart;
    private int rangeEnd;

    SummaryTree(int measureCount) {
        this.measureCount = measureCount;
    }

    void clear() {
        rowCount = 0;
        lastRow = NONE;
        visitedCount = 0;
        rangeStart = 0;
        rangeEnd = 0;
    }

    /** Returns how many rows {@link #appendNewRows} has read. */
    int getVisitedCount() {
        return visitedCount;
    }

    /** Adds the rows that the key has received since the previous call. Their numbers in {@code store} ascend. */
    void appendNewRows(RowStore store, RowSummaries summaries, int keyId) {
        int firstNewIndex = rowCount;
        int firstRow = store.getFirstRow(keyId);
        int row = firstRow == NONE || firstRow > lastRow ? firstRow : store.getNextRow(lastRow);
        for (; row != NONE; row = store.getNextRow(row)) {
            if (summaries.getMask(row) != 0) {
                appendRow(row, store.getTime(row), summaries);
            }
            lastRow = row;
            visitedCount++;
        }
        for (int level = 1; rowCount > firstNewIndex && (rowCount - 1) >> (FANOUT_BITS * (level - 1)) > 0; level++) {
            summarizeLevel(level, firstNewIndex);
        }
    }

    /** Selects the rows from {@code firstNanos} to {@code lastNanos}. Neither may be less than in the previous call. */
    void advanceRange(long firstNanos, long lastNanos) {
        while (rangeStart < rowCount && times[rangeStart] < firstNanos) {
            rangeStart++;
        }
        while (rangeEnd < rowCount && times[rangeEnd] <= lastNanos) {
            rangeEnd++;
        }
    }

    int getRangeStart() {
        return rangeStart;
    }

    int getRangeEnd() {
        return rangeEnd;
    }

    int getRow(int index) {
        return rows[index];
    }

    long[] getMasks(int level) {
        return masks[level];
    }

    double[] getMeasures(int level) {
        return measures[level];
    }

    long getRetainedBytes() {
        return (long) rows.length * (Integer.BYTES + Long.BYTES)
                + 2L * masks[0].length * (measureCount + 1) * Long.BYTES;
    }

    private void appendRow(int row, long timeNanos, RowSummaries summaries) {
        if (rowCount == rows.length) {
            rows = IntArrays.grow(rows, rowCount + FANOUT);
            times = Arrays.copyOf(times, rows.length);
            reserveNodes(0, rows.length);
        }
        rows[rowCount] = row;
        times[rowCount] = timeNanos;
        masks[0][rowCount] = summaries.getMask(row);
        for (int measure = 0; measure < measureCount; measure++) {
            measures[0][rowCount * measureCount + measure] = summaries.getMeasures()[row * measureCount + measure];
        }
        rowCount++;
    }

    /** A level that is new begins at its node 0, which spans {@code firstNewIndex}. */
    private void summarizeLevel(int level, int firstNewIndex) {
        int childCount = ((rowCount - 1) >> (FANOUT_BITS * (level - 1))) + 1;
        int nodeCount = Math.ceilDiv(childCount, FANOUT);
        reserveNodes(level, nodeCount);
        for (int node = firstNewIndex >> (FANOUT_BITS * level); node < nodeCount; node++) {
            int endChild = Math.min((node + 1) * FANOUT, childCount);
            long mask = 0;
            for (int child = node * FANOUT; child < endChild; child++) {
                mask |= masks[level - 1][child];
            }
            masks[level][node] = mask;
            for (int measure = 0; measure < measureCount; measure++) {
                double max = Double.NEGATIVE_INFINITY;
                for (int child = node * FANOUT; child < endChild; child++) {
                    max = Math.max(max, measures[level - 1][child * measureCount + measure]);
                }
                measures[level][node * measureCount + measure] = max;
            }
        }
    }

    private void reserveNodes(int level, int nodeCount) {
        if (level == masks.length) {
            masks = Arrays.copyOf(masks, level + 1);
            measures = Arrays.copyOf(measures, level + 1);
            masks[level] = LongArrays.EMPTY_ARRAY;
            measures[level] = DoubleArrays.EMPTY_ARRAY;
        }
        masks[level] = LongArrays.grow(masks[level], nodeCount);
        measures[level] = DoubleArrays.grow(measures[level], nodeCount * measureCount);
    }
}
