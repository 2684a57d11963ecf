package io.bullpen.statistics;

import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.apache.datasketches.frequencies.ErrorType;
import org.apache.datasketches.frequencies.FrequentItemsSketch;

/** Merges the recent reports of a dataflow's readers. An interval without rows displaces nothing. */
public final class SampleWindow {
    private static final int RECENT_INTERVAL_COUNT = 2;

    private final StreamTable table;
    private final SplittableRandom random = new SplittableRandom(0);
    private final DistinctStringCounter distinctStrings;
    private final Deque<SampleInterval> recentIntervals = new ArrayDeque<>();
    private final Deque<SampledRow> rows = new ArrayDeque<>();
    private SampleInterval openInterval;

    public SampleWindow(StreamTable table) {
        this.table = table;
        distinctStrings = new DistinctStringCounter(table);
        openInterval = new SampleInterval(table.columns().size());
    }

    public StreamTable getTable() {
        return table;
    }

    public void addReport(SampleReport report) {
        double weight = (double) report.rowCount() / report.sampledCount();
        RowSampler.decodeRows(table, report).forEach(row -> openInterval.addRow(row, weight, random));
        distinctStrings.mergeSketches(report.sketches());
    }

    /** Makes the reports since the last call visible, and returns true if there were any. Call it once per report interval, so that each reader counts once. */
    public boolean closeInterval() {
        if (openInterval.getSampledCount() == 0) {
            return false;
        }
        recentIntervals.addLast(openInterval);
        rows.addAll(openInterval.listRows());
        retainLast(recentIntervals, RECENT_INTERVAL_COUNT);
        retainLast(rows, StreamSample.TARGET_ROW_COUNT);
        openInterval = new SampleInterval(table.columns().size());
        return true;
    }

    /** Returns the number of sampled rows from which {@link #listFrequentValues} is estimated. */
    public int countRecentRows() {
        return recentIntervals.stream()
                .mapToInt(SampleInterval::getSampledCount)
                .sum();
    }

    /** Returns the values with at least {@code minShare} of the rows of the last two intervals, most frequent first. */
    public List<KeySplit.SplitKey> listFrequentValues(int columnIndex, double minShare) {
        FrequentItemsSketch<Optional<Object>> merged = SampleInterval.createSketch();
        recentIntervals.forEach(interval -> merged.merge(interval.getSketch(columnIndex)));
        double totalWeight = (double) merged.getStreamLength();
        return Arrays.stream(
                        merged.getFrequentItems((long) Math.ceil(minShare * totalWeight), ErrorType.NO_FALSE_NEGATIVES))
                .map(entry -> new KeySplit.SplitKey(
                        entry.getItem().map(Object::toString).orElse(null), entry.getEstimate() / totalWeight))
                .toList();
    }

    public StreamSample createSample() {
        return new StreamSample(table, List.copyOf(rows), distinctStrings.estimateCounts());
    }

    private static void retainLast(Deque<?> elements, int count) {
        while (elements.size() > count) {
            elements.removeFirst();
        }
    }
}
