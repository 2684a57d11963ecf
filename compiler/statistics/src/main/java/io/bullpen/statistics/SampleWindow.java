package io.bullpen.statistics;

import io.bullpen.data.Position;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.cost.RecentRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.apache.datasketches.frequencies.ErrorType;
import org.apache.datasketches.frequencies.FrequentItemsSketch;
import org.jspecify.annotations.Nullable;

/** Merges the recent reports of a dataflow's readers. An interval without rows displaces nothing. */
public final class SampleWindow implements RecentRows {
    private static final int RECENT_INTERVAL_COUNT = 2;
    private static final int MIN_COMPOUND_KEY_ROWS = 5;

    private final StreamTable table;
    private final SplittableRandom random = new SplittableRandom(0);
    private final DistinctStringCounter distinctStrings;
    private final Deque<SampleInterval> recentIntervals = new ArrayDeque<>();
    private final Deque<SampledRow> rows = new ArrayDeque<>();
    private SampleInterval openInterval;

    /** The leading {@code rows} that are from the first interval, in which only some readers may have reported. */
    private int firstRowCount;

    // The leader asks several times per interval, so these are kept until the next one closes.
    private final Map<Integer, FrequentItemsSketch<Optional<Object>>> mergedSketches = new HashMap<>();
    private @Nullable Map<Integer, Double> partitionShares;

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
        mergedSketches.clear();
        partitionShares = null;
        recentIntervals.addLast(openInterval);
        List<SampledRow> addedRows = openInterval.listRows();
        firstRowCount = rows.isEmpty() ? addedRows.size() : firstRowCount;
        rows.addAll(addedRows);
        firstRowCount = Math.max(0, firstRowCount - Math.max(0, rows.size() - StreamSample.TARGET_ROW_COUNT));
        retainLast(recentIntervals, RECENT_INTERVAL_COUNT);
        retainLast(rows, StreamSample.TARGET_ROW_COUNT);
        openInterval = new SampleInterval(table.columns().size());
        return true;
    }

    @Override
    public int countRecentRows() {
        return recentIntervals.stream()
                .mapToInt(SampleInterval::getSampledCount)
                .sum();
    }

    @Override
    public List<KeySplit.SplitKey> listFrequentValues(int columnIndex, double minShare) {
        FrequentItemsSketch<Optional<Object>> merged = mergedSketches.computeIfAbsent(columnIndex, this::mergeSketches);
        double totalWeight = (double) merged.getStreamLength();
        return Arrays.stream(
                        merged.getFrequentItems((long) Math.ceil(minShare * totalWeight), ErrorType.NO_FALSE_NEGATIVES))
                .map(entry -> new KeySplit.SplitKey(
                        entry.getItem().map(Object::toString).orElse(null), entry.getEstimate() / totalWeight))
                .toList();
    }

    @Override
    public Map<List<@Nullable String>, Double> findFrequentKeys(List<Integer> columnIndexes, double minShare) {
        Map<List<@Nullable String>, Double> shares = new LinkedHashMap<>();
        if (columnIndexes.size() == 1) {
            listFrequentValues(columnIndexes.getFirst(), minShare)
                    .forEach(value -> shares.put(Collections.singletonList(value.text()), value.share()));
            return shares;
        }
        // There is no sketch of several columns, so it counts the fewer rows that the intervals retain.
        List<SampledRow> recentRows = recentIntervals.stream()
                .flatMap(interval -> interval.listRows().stream())
                .toList();
        for (SampledRow row : recentRows) {
            List<@Nullable String> key = new ArrayList<>();
            columnIndexes.forEach(index -> key.add(Objects.toString(row.values().get(index), null)));
            shares.merge(key, 1.0 / recentRows.size(), Double::sum);
        }
        shares.values().removeIf(share -> share < minShare || share * recentRows.size() < MIN_COMPOUND_KEY_ROWS);
        return shares;
    }

    /** Uses all retained rows, because a late report would halve the share of its reader in two intervals. */
    @Override
    public Map<Integer, Double> findPartitionShares() {
        if (partitionShares == null) {
            int skippedCount = rows.size() >= 2 * firstRowCount ? firstRowCount : 0;
            partitionShares = Collections.unmodifiableMap(rows.stream()
                    .skip(skippedCount)
                    .collect(Collectors.groupingBy(
                            row -> Position.getPartition(row.sequence()),
                            Collectors.summingDouble(_ -> 1.0 / (rows.size() - skippedCount)))));
        }
        return partitionShares;
    }

    public StreamSample createSample() {
        return new StreamSample(table, List.copyOf(rows), distinctStrings.estimateCounts());
    }

    private FrequentItemsSketch<Optional<Object>> mergeSketches(int columnIndex) {
        FrequentItemsSketch<Optional<Object>> merged = SampleInterval.createSketch();
        recentIntervals.forEach(interval -> merged.merge(interval.getSketch(columnIndex)));
        return merged;
    }

    private static void retainLast(Deque<?> elements, int count) {
        while (elements.size() > count) {
            elements.removeFirst();
        }
    }
}
