package io.bullpen.runtime.join;

import static io.bullpen.runtime.join.RowStore.NONE;
import static io.bullpen.runtime.join.SummaryTree.FANOUT_BITS;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Finds the rows of one input that form a demanded pair with a <em>probe</em>, which is a row of the other. If few do, that
 * takes time in proportion to the logarithm of the rows in the probe's interval.
 */
final class MatchIndex {
    /** The tree of a key with fewer rows is built again in each step, so that rare keys need no memory. */
    private static final int MIN_RETAINED_ROWS = 24;

    private final PairDemands demands;
    private final boolean probesAreLeft;
    private final RowStore store;
    private final RowSummaries summaries;
    private final RowSummaries probeSummaries;
    private final Int2ObjectMap<SummaryTree> treesByKeyId = new Int2ObjectOpenHashMap<>();
    private SummaryTree spareTree;
    private SummaryTree tree;

    /** The key of {@code tree}, if that has all rows of the step. */
    private int treeKeyId = NONE;

    private long treeBytes;
    private int probeIndex;
    private int testCount;

    MatchIndex(
            PairDemands demands,
            boolean probesAreLeft,
            RowStore store,
            RowSummaries summaries,
            RowSummaries probeSummaries) {
        this.demands = demands;
        this.probesAreLeft = probesAreLeft;
        this.store = store;
        this.summaries = summaries;
        this.probeSummaries = probeSummaries;
        spareTree = new SummaryTree(summaries.getMeasureCount());
        tree = spareTree;
    }

    /** Returns false if {@code probe} is in no demanded pair. */
    boolean isDemanded(int probe) {
        return probeSummaries.getMask(probe) != 0;
    }

    /**
     * Appends the matches of {@code probe} from {@code firstNanos} to {@code lastNanos} to {@code target}, in event order.
     * Neither time may be less than for the key's previous probe. Returns the number of rows that were tested in vain.
     */
    int listMatches(int keyId, int probe, long firstNanos, long lastNanos, IntArrayList target) {
        if (!isDemanded(probe)) {
            return 0;
        }
        if (keyId != treeKeyId) {
            loadTree(keyId);
        }
        tree.advanceRange(firstNanos, lastNanos);
        int first = tree.getRangeStart();
        int last = tree.getRangeEnd() - 1;
        testCount = 0;
        if (first <= last) {
            probeIndex = probe * probeSummaries.getMeasureCount();
            // This is the highest level whose nodes are shorter than the range.
            int level = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros((last - first) | 1)) / FANOUT_BITS;
            searchNodes(level, first, last, probeSummaries.getMask(probe), target);
        }
        return testCount;
    }

    /** Precedes the first probe after any change of the rows. */
    void beginProbes() {
        treeKeyId = NONE;
    }

    /** Follows a renumbering of the rows. */
    void discardTrees() {
        treesByKeyId.clear();
        tree = spareTree;
        treeBytes = 0;
    }

    long getRetainedBytes() {
        return treeBytes + summaries.getRetainedBytes();
    }

    private void loadTree(int keyId) {
        treeKeyId = keyId;
        SummaryTree retained = treesByKeyId.get(keyId);
        if (retained != null) {
            tree = retained;
            treeBytes -= tree.getRetainedBytes();
        } else {
            tree = spareTree;
            tree.clear();
        }
        tree.appendNewRows(store, summaries, keyId);
        if (tree.getVisitedCount() >= MIN_RETAINED_ROWS) {
            treeBytes += tree.getRetainedBytes();
            if (retained == null) {
                treesByKeyId.put(keyId, tree);
                spareTree = new SummaryTree(summaries.getMeasureCount());
            }
        }
    }

    /** Searches the nodes of {@code level} that have the rows of the tree from {@code first} to {@code last}. */
    private void searchNodes(int level, int first, int last, long mask, IntArrayList target) {
        long[] masks = tree.getMasks(level);
        double[] measures = tree.getMeasures(level);
        double[] probeMeasures = probeSummaries.getMeasures();
        double[] left = probesAreLeft ? probeMeasures : measures;
        double[] right = probesAreLeft ? measures : probeMeasures;
        int shift = FANOUT_BITS * level;
        for (int node = first >> shift; node <= last >> shift; node++) {
            int leftIndex = probesAreLeft ? probeIndex : node * summaries.getMeasureCount();
            int rightIndex = probesAreLeft ? node * summaries.getMeasureCount() : probeIndex;
            if (level > 0) {
                long remaining = demands.testMeasures(mask & masks[node], left, leftIndex, right, rightIndex);
                if (remaining != 0) {
                    searchNodes(
                            level - 1,
                            Math.max(first, node << shift),
                            Math.min(last, ((node + 1) << shift) - 1),
                            remaining,
                            target);
                }
            } else if (demands.meetsAnyDemand(mask & masks[node], left, leftIndex, right, rightIndex)) {
                target.add(tree.getRow(node));
            } else {
                testCount++;
            }
        }
    }
}
