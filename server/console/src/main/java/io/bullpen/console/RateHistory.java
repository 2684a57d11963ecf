package io.bullpen.console;

import io.bullpen.catalog.Generation;
import io.bullpen.catalog.RecordCounts;
import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.TaskStatus.PartitionStatus;
import io.bullpen.session.status.DataflowProgress;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The most recent samples of the cluster's rates, latency and lag. Any thread may call it. */
final class RateHistory {
    private static final int MAX_SAMPLE_COUNT = 600;

    /** Heartbeats and samples are not in phase, so a rate over one interval would oscillate. */
    private static final int RATE_INTERVAL_COUNT = 5;

    private final Deque<Sample> samples = new ArrayDeque<>();
    private final Deque<Reading> readings = new ArrayDeque<>();
    private Map<TaskId, Long> lastOutputCounts = Map.of();
    private Map<Reader, RecordCounts> lastInputCounts = Map.of();
    private RecordCounts inputTotal = RecordCounts.ZERO;
    private long outputTotal;

    /**
     * Rates are per second. A source record counts once, however many dataflows read it.
     *
     * @param latencyMillis the age of the oldest committed event time of a primary dataflow, or null if none is known
     * @param lagRecords the source records that some dataflow has not yet read, or null if a task does not report
     */
    record Sample(
            long epochMillis,
            double acceptedRate,
            double lateRate,
            double rejectedRate,
            double outputRate,
            @Nullable Long latencyMillis,
            @Nullable Long lagRecords) {}

    private record Reading(long epochMillis, RecordCounts input, long outputCount) {}

    private record Partition(String table, int index) {
        static Partition of(PartitionStatus status) {
            return new Partition(status.table(), status.partition());
        }
    }

    private record Reader(TaskId task, Partition partition) {}

    synchronized void addSample(long epochMillis, List<DataflowProgress> dataflows) {
        List<TaskStatus> tasks = dataflows.stream()
                .sorted(Comparator.comparing(progress -> !progress.dataflow().primary()))
                .flatMap(progress -> progress.tasks().stream())
                .toList();
        updateTotals(tasks);
        appendBounded(readings, new Reading(epochMillis, inputTotal, outputTotal), RATE_INTERVAL_COUNT + 1);
        Reading oldest = readings.getFirst();
        RecordCounts input = inputTotal.minus(oldest.input());
        double seconds = Math.max(1, epochMillis - oldest.epochMillis()) / 1e3;
        Sample sample = new Sample(
                epochMillis,
                input.accepted() / seconds,
                input.late() / seconds,
                input.rejected() / seconds,
                (outputTotal - oldest.outputCount()) / seconds,
                computeLatencyMillis(dataflows),
                dataflows.stream().anyMatch(RateHistory::lacksReports) ? null : computeLag(tasks));
        appendBounded(samples, sample, MAX_SAMPLE_COUNT);
    }

    synchronized List<Sample> listSamples() {
        return List.copyOf(samples);
    }

    /** Counters restart in each generation, and a task's first report may cover hours under another leader. */
    private void updateTotals(List<TaskStatus> tasks) {
        Map<TaskId, Long> outputCounts = new HashMap<>();
        Map<Reader, RecordCounts> inputCounts = new HashMap<>();
        Set<Partition> countedPartitions = new HashSet<>();
        for (TaskStatus task : tasks) {
            outputCounts.put(task.toTaskId(), task.metrics().getOrDefault(TaskMetric.OUTPUT_ROWS, 0L));
            for (PartitionStatus status : task.partitions()) {
                if (countedPartitions.add(Partition.of(status))) {
                    inputCounts.put(
                            new Reader(task.toTaskId(), Partition.of(status)),
                            status.outcomes().total());
                }
            }
        }
        outputCounts.forEach((task, count) -> outputTotal += count - lastOutputCounts.getOrDefault(task, count));
        inputCounts.forEach((reader, counts) ->
                inputTotal = inputTotal.plus(counts.minus(lastInputCounts.getOrDefault(reader, counts))));
        lastOutputCounts = outputCounts;
        lastInputCounts = inputCounts;
    }

    private static @Nullable Long computeLatencyMillis(List<DataflowProgress> dataflows) {
        return dataflows.stream()
                .filter(progress -> progress.dataflow().primary())
                .flatMap(progress -> Stream.ofNullable(progress.computeLatencyMillis()))
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    private static boolean lacksReports(DataflowProgress progress) {
        Generation generation = progress.dataflow().generation();
        return progress.tasks().size()
                < (generation == null ? 1 : Math.max(1, generation.tasks().size()));
    }

    private static long computeLag(List<TaskStatus> tasks) {
        return tasks.stream()
                .flatMap(task -> task.partitions().stream())
                .collect(Collectors.toMap(Partition::of, DataflowProgress::computeLag, Math::max))
                .values()
                .stream()
                .reduce(0L, Long::sum);
    }

    private static <T> void appendBounded(Deque<T> elements, T element, int maxCount) {
        elements.addLast(element);
        if (elements.size() > maxCount) {
            elements.removeFirst();
        }
    }
}
