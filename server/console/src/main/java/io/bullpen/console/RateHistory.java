package io.bullpen.console;

import io.bullpen.dataflow.protocol.TaskId;
import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.session.status.DataflowProgress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The most recent samples of the cluster's rates, latency and lag. Any thread may call it. */
final class RateHistory {
    private static final int MAX_SAMPLE_COUNT = 600;

    /** Heartbeats and samples are not in phase, so a rate over one interval would oscillate. */
    private static final int RATE_INTERVAL_COUNT = 5;

    private final Deque<Sample> samples = new ArrayDeque<>();
    private final Deque<Reading> readings = new ArrayDeque<>();
    private final Map<TaskMetric, Long> totals = new EnumMap<>(TaskMetric.class);
    private Map<TaskId, TaskStatus> lastReports = Map.of();

    /**
     * Rates are per second.
     *
     * @param latencyMillis the age of the oldest committed event time of a primary dataflow, or null if none is known
     * @param lagRecords the source records that are not yet read
     */
    record Sample(
            long epochMillis,
            long acceptedRate,
            long lateRate,
            long rejectedRate,
            long outputRate,
            @Nullable Long latencyMillis,
            long lagRecords) {}

    private record Reading(long epochMillis, Map<TaskMetric, Long> totals) {
        long computeRate(Reading earlier, TaskMetric metric) {
            long increase = totals.getOrDefault(metric, 0L) - earlier.totals.getOrDefault(metric, 0L);
            return Math.round(increase * 1000.0 / Math.max(1, epochMillis - earlier.epochMillis));
        }
    }

    synchronized void addSample(long epochMillis, List<DataflowProgress> dataflows) {
        updateTotals(dataflows.stream()
                .flatMap(progress -> progress.tasks().stream())
                .toList());
        Reading current = new Reading(epochMillis, Map.copyOf(totals));
        appendBounded(readings, current, RATE_INTERVAL_COUNT + 1);
        Reading oldest = readings.getFirst();
        Sample sample = new Sample(
                epochMillis,
                current.computeRate(oldest, TaskMetric.ACCEPTED_RECORDS),
                current.computeRate(oldest, TaskMetric.LATE_RECORDS),
                current.computeRate(oldest, TaskMetric.REJECTED_RECORDS),
                current.computeRate(oldest, TaskMetric.OUTPUT_ROWS),
                computeLatencyMillis(epochMillis, dataflows),
                dataflows.stream()
                        .flatMap(progress -> progress.listPartitions().stream())
                        .mapToLong(DataflowProgress::computeLag)
                        .sum());
        appendBounded(samples, sample, MAX_SAMPLE_COUNT);
    }

    synchronized List<Sample> listSamples() {
        return List.copyOf(samples);
    }

    /** Counters restart in each generation, and a task's first report may cover hours under another leader. */
    private void updateTotals(List<TaskStatus> tasks) {
        Map<TaskId, TaskStatus> reports = new HashMap<>();
        for (TaskStatus task : tasks) {
            TaskId id = new TaskId(task.dataflowId(), task.generation(), task.taskIndex());
            Map<TaskMetric, Long> previous = lastReports.getOrDefault(id, task).metrics();
            task.metrics()
                    .forEach((metric, value) ->
                            totals.merge(metric, value - previous.getOrDefault(metric, 0L), Long::sum));
            reports.put(id, task);
        }
        lastReports = reports;
    }

    private static @Nullable Long computeLatencyMillis(long epochMillis, List<DataflowProgress> dataflows) {
        return dataflows.stream()
                .filter(progress -> progress.dataflow().primary() && progress.getCommittedNanos() != Long.MIN_VALUE)
                .map(progress -> Math.max(
                        0,
                        epochMillis
                                - Duration.ofNanos(progress.getCommittedNanos()).toMillis()))
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    private static <T> void appendBounded(Deque<T> elements, T element, int maxCount) {
        elements.addLast(element);
        if (elements.size() > maxCount) {
            elements.removeFirst();
        }
    }
}
