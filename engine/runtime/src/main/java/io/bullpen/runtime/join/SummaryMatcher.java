package io.bullpen.runtime.join;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Searches a tree of summaries, so that a probe with few matches takes time in proportion to the logarithm of its interval. The
 * nodes of level 0 are the key's chunks, which store their summaries, and each other node summarizes eight of the level below.
 */
final class SummaryMatcher extends RowMatcher {
    private static final int FANOUT_BITS = 3;
    private static final int LEVEL_COUNT = Integer.SIZE / FANOUT_BITS + 1;

    private final PairFilter filter;
    private final int measureCount;
    private final long[][] masks = new long[LEVEL_COUNT][0];
    private final double[][] measures = new double[LEVEL_COUNT][0];
    private int builtLevelCount;
    private int testCount;

    SummaryMatcher(KeyRows rows, PairFilter filter) {
        super(rows);
        this.filter = filter;
        measureCount = rows.getInput().getSummaries().getMeasureCount();
    }

    @Override
    void loadKey(int keyId, long firstNanos, long lastNanos) {
        super.loadKey(keyId, firstNanos, lastNanos);
        builtLevelCount = 0;
    }

    @Override
    boolean matchesAllRows() {
        return false;
    }

    @Override
    int listMatches(long probe) {
        count = 0;
        testCount = 0;
        int first = start.getChunk() - rows.getFirstChunk();
        int last = end.getChunk() - rows.getFirstChunk() - (end.getIndex() == rows.getStart(end.getChunk()) ? 1 : 0);
        // This is the highest level whose nodes are shorter than the interval.
        int level = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros((last - first) | 1)) / FANOUT_BITS;
        while (builtLevelCount <= level) {
            buildLevel(builtLevelCount++);
        }
        searchNodes(level, first, last, filter.setProbe(probe));
        return testCount;
    }

    @Override
    long getHeapBytes() {
        return super.getHeapBytes() + 2L * masks[0].length * (measureCount + 1) * Long.BYTES;
    }

    /** Searches the nodes of {@code level} that have the chunks from {@code first} to {@code last}. */
    private void searchNodes(int level, int first, int last, long mask) {
        int shift = FANOUT_BITS * level;
        for (int node = first >> shift; node <= last >> shift; node++) {
            long remaining = filter.testMaxima(mask & masks[level][node], measures[level], node * measureCount);
            if (remaining != 0 && level > 0) {
                searchNodes(
                        level - 1,
                        Math.max(first, node << shift),
                        Math.min(last, ((node + 1) << shift) - 1),
                        remaining);
            } else if (remaining != 0) {
                int chunk = rows.getFirstChunk() + node;
                testCount += testRows(
                        chunk,
                        Math.max(rows.getStart(chunk), start.getIndex()),
                        Math.min(rows.getStart(chunk + 1), end.getIndex()) - 1,
                        filter);
            }
        }
    }

    private void buildLevel(int level) {
        int nodeCount = countNodes(level);
        masks[level] = LongArrays.grow(masks[level], nodeCount, 0);
        measures[level] = DoubleArrays.grow(measures[level], nodeCount * measureCount, 0);
        if (level == 0) {
            readChunkSummaries(nodeCount);
            return;
        }
        Arrays.fill(masks[level], 0, nodeCount, 0);
        Arrays.fill(measures[level], 0, nodeCount * measureCount, Double.NEGATIVE_INFINITY);
        for (int child = 0; child < countNodes(level - 1); child++) {
            int node = child >> FANOUT_BITS;
            masks[level][node] |= masks[level - 1][child];
            for (int measure = 0; measure < measureCount; measure++) {
                measures[level][node * measureCount + measure] = Math.max(
                        measures[level][node * measureCount + measure],
                        measures[level - 1][child * measureCount + measure]);
            }
        }
    }

    private void readChunkSummaries(int chunkCount) {
        JoinInput input = rows.getInput();
        int distance = input.getLog().getHeaderBytes() - RowLog.SUMMARY_OFFSET;
        for (int node = 0; node < chunkCount; node++) {
            int chunk = rows.getFirstChunk() + node;
            long summary = rows.getAddress(chunk, rows.getStart(chunk)) - distance;
            masks[0][node] = input.getSummaries().getMask(summary);
            input.getSummaries().readMeasures(summary, measures[0], node * measureCount);
        }
    }

    private int countNodes(int level) {
        return ((rows.getEndChunk() - rows.getFirstChunk() - 1) >> (FANOUT_BITS * level)) + 1;
    }
}
