package io.bullpen.cluster.control;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.catalog.TaskDemand;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.statistics.SampleAnalyzer;
import io.bullpen.statistics.StreamSample;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Holds the latest sample of each stream, and what the planner has computed from it. Any thread may call it, and only {@link #analyzeStream} blocks. */
public final class StatisticsStore {
    private final Map<String, StoredSample> samplesByTable = new ConcurrentHashMap<>();
    private final Map<String, Analysis> analysesByTable = new ConcurrentHashMap<>();

    private record StoredSample(StreamSample sample, String topicId, long epochMillis) {}

    private record Analysis(
            StreamSample sample, Map<String, ReferenceVersion> references, StreamStatistics statistics) {}

    public StatisticsStore copy() {
        StatisticsStore copy = new StatisticsStore();
        copy.samplesByTable.putAll(samplesByTable);
        copy.analysesByTable.putAll(analysesByTable);
        return copy;
    }

    public void putSample(StreamEntry stream, StreamSample sample, long epochMillis) {
        samplesByTable.put(stream.table().name(), new StoredSample(sample, stream.topicId(), epochMillis));
    }

    /** Returns the sample of {@code stream}, unless it was taken before {@code minEpochMillis}. */
    public Optional<StreamSample> findSample(StreamEntry stream, long minEpochMillis) {
        return Optional.ofNullable(samplesByTable.get(stream.table().name()))
                .filter(stored -> stored.epochMillis() >= minEpochMillis
                        && stored.topicId().equals(stream.topicId()))
                .map(StoredSample::sample)
                .filter(sample -> sample.table().equals(stream.table()));
    }

    /** Returns the stream of {@code dataflow} with the highest rate, whose statistics decide the plan. */
    public StreamEntry findBusiestStream(Catalog catalog, DataflowEntry dataflow) {
        return Collections.max(
                catalog.listStreams(dataflow),
                Comparator.comparingDouble(stream -> findSample(stream, Long.MIN_VALUE)
                        .map(StreamSample::estimateRowsPerSecond)
                        .orElse(0.0)));
    }

    /** Returns the statistics of {@code table} for the workers of {@code status}, or assumptions if it has no sample. */
    public synchronized StreamStatistics analyzeStream(Catalog catalog, String table, ClusterStatus status) {
        int taskCount = countTasks(catalog, table, status);
        StreamEntry stream = catalog.getStream(table);
        StreamSample sample = findSample(stream, Long.MIN_VALUE).orElse(null);
        if (sample == null) {
            return StreamStatistics.createAssumed(taskCount);
        }
        Analysis analysis = analysesByTable.get(table);
        Map<String, ReferenceVersion> references = new TreeMap<>();
        catalog.references().forEach((name, entry) -> references.put(name, entry.getNewestVersion()));
        if (analysis == null
                || !analysis.sample().equals(sample)
                || analysis.statistics().taskCount() != taskCount
                || !areSimilar(analysis.references(), references)) {
            analysis = new Analysis(
                    sample,
                    references,
                    SampleAnalyzer.analyzeSample(
                            sample,
                            taskCount,
                            partition -> stream.getReaderShard(partition, taskCount),
                            joined -> Objects.requireNonNull(references.get(joined.name()))));
            analysesByTable.put(table, analysis);
        }
        return analysis.statistics();
    }

    /** Returns true if at most a hundredth of each table has changed, so that a stream of small changes causes few analyses. */
    private static boolean areSimilar(Map<String, ReferenceVersion> earlier, Map<String, ReferenceVersion> later) {
        return earlier.keySet().equals(later.keySet())
                && earlier.entrySet().stream().allMatch(table -> {
                    ReferenceVersion first = table.getValue();
                    ReferenceVersion second = Objects.requireNonNull(later.get(table.getKey()));
                    return first.getStorageId().equals(second.getStorageId())
                            && first.getBounds().firstRow()
                                    == second.getBounds().firstRow()
                            && second.getBounds().endRow() - first.getBounds().endRow() <= first.getRowCount() / 100;
                });
    }

    /** Returns the tasks that a dataflow of {@code table} has, or that its first one is expected to get. */
    private static int countTasks(Catalog catalog, String table, ClusterStatus status) {
        int demand = catalog.dataflows().values().stream()
                .filter(dataflow -> dataflow.primary() && dataflow.readsStream(table))
                .mapToInt(catalog::getTaskDemand)
                .max()
                .orElse(Objects.requireNonNullElse(
                        catalog.getStream(table).timing().parallelism(), TaskDemand.INITIAL_TASK_COUNT));
        return Math.max(StreamStatistics.MIN_TASK_COUNT, Math.min(demand, status.countActiveThreads()));
    }

    public void retainTables(Set<String> names) {
        samplesByTable.keySet().retainAll(names);
        analysesByTable.keySet().retainAll(names);
    }
}
