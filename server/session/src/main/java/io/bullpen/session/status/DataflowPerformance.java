package io.bullpen.session.status;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.cluster.control.ClusterStatus.WorkerStatus;
import io.bullpen.cluster.control.QueryFigures;
import io.bullpen.dataflow.protocol.LatencyParts;
import io.bullpen.dataflow.protocol.TaskPerformance;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.dataflow.protocol.TaskStatus.PartitionStatus;
import io.bullpen.environment.log.BrokerDelay;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the {@link TaskPerformance} of the tasks of one dataflow. */
public record DataflowPerformance(DataflowProgress progress) {
    /**
     * The time of the threads grows with this power of the rate, because each step visits its keys once, whatever their rows. See
     * journal/latency-breakdown.md.
     */
    private static final double COST_EXPONENT = 2.0 / 3;

    /** Rows become at most this many times cheaper, because decoding does not. */
    private static final double MAX_EFFICIENCY_GAIN = 2;

    /** The fixed cost of the steps hides that of the rows below this load. */
    private static final double MIN_MEASURABLE_LOAD = 0.05;

    /** The unread records count as a backlog if reading them takes this long. */
    private static final double MIN_BACKLOG_SECONDS = 2;

    /** One task, and the worker that runs it. */
    record PlacedTask(WorkerStatus worker, TaskStatus status) {
        TaskPerformance getPerformance() {
            return status.performance();
        }

        double computeUtilization() {
            return getPerformance().busyThreads() / status.getThreadCount();
        }
    }

    /** {@code share} is the query's part of the dataflow's busy time. */
    record QueryShare(QueryEntry entry, double share) {}

    /** Returns nothing until all tasks have committed an event time. */
    public Optional<LatencyParts> computeLatency() {
        List<LatencyParts> tasks = progress.tasks().stream()
                .flatMap(task -> Stream.ofNullable(task.performance().latency()))
                .toList();
        if (progress.getCommittedNanos() == Long.MIN_VALUE
                || tasks.isEmpty()
                || tasks.size() < progress.tasks().size()) {
            return Optional.empty();
        }
        LatencyParts combined = LatencyParts.combineTasks(tasks);
        return Optional.of(new StallDiagnosis(progress).isHeldBySilence() ? combined.withoutSource() : combined);
    }

    public double computeRecordsPerSecond() {
        return progress.tasks().stream()
                .mapToDouble(task -> task.performance().load().recordsPerSecond())
                .sum();
    }

    /** Returns the rate that the current workers would hold if all streams grew alike, or null if the load is too low to tell. */
    public @Nullable Double estimateMaxRate(Catalog catalog) {
        if (!progress.dataflow().primary() || progress.getState() == DataflowProgress.State.STALLED) {
            return null;
        }
        double load = listTasks().stream()
                .mapToDouble(task -> computeLoad(task, catalog))
                .max()
                .orElse(0);
        double rate = computeRecordsPerSecond();
        if (load < MIN_MEASURABLE_LOAD || rate == 0) {
            return null;
        }
        return hasBacklog() && findMaximum(TaskPerformance::blockedShare) > 0.5
                ? rate
                : rate
                        / Math.max(
                                Math.pow(Math.min(1, load), 1 / COST_EXPONENT),
                                Math.min(1, load) / MAX_EFFICIENCY_GAIN);
    }

    public Optional<BrokerDelay> findSlowestBroker() {
        return progress.tasks().stream()
                .flatMap(task -> Stream.ofNullable(task.performance().slowestBroker()))
                .max(Comparator.comparingLong(BrokerDelay::delayMillis));
    }

    Optional<PartitionStatus> findSlowestPartition() {
        return progress.listBlockingPartitions().stream().max(Comparator.comparingLong(PartitionStatus::stalledMillis));
    }

    /** Returns the task that the others wait for most. */
    Optional<PlacedTask> findSlowestTask() {
        return listTasks().stream()
                .max(Comparator.<PlacedTask>comparingDouble(
                                task -> task.getPerformance().computingShare())
                        .thenComparingDouble(PlacedTask::computeUtilization));
    }

    Optional<QueryShare> findCostliestQuery(Catalog catalog) {
        List<QueryEntry> entries = catalog.listQueries(progress.dataflow().id());
        double totalPercent = entries.stream().mapToDouble(this::getCpuPercent).sum();
        return entries.stream()
                .filter(entry -> getCpuPercent(entry) > 0)
                .max(Comparator.comparingDouble(this::getCpuPercent))
                .map(entry -> new QueryShare(entry, getCpuPercent(entry) / totalPercent));
    }

    long countUnreadRecords() {
        return progress.listPartitions().stream()
                .mapToLong(DataflowProgress::computeLag)
                .sum();
    }

    boolean hasBacklog() {
        return countUnreadRecords() > MIN_BACKLOG_SECONDS * computeRecordsPerSecond();
    }

    double findMaximum(ToDoubleFunction<TaskPerformance> measure) {
        return progress.tasks().stream()
                .map(TaskStatus::performance)
                .mapToDouble(measure)
                .max()
                .orElse(0);
    }

    List<PlacedTask> listTasks() {
        return progress.status().listWorkers(progress.dataflow()).stream()
                .flatMap(worker -> worker.listActiveTasks().stream()
                        .filter(task -> task.dataflowId() == progress.dataflow().id())
                        .map(task -> new PlacedTask(worker, task)))
                .toList();
    }

    /** Dataflows that catch up yield their threads, so they do not count. */
    private static double computeLoad(PlacedTask task, Catalog catalog) {
        double workerThreads = task.worker().listActiveTasks().stream()
                .filter(other -> Optional.ofNullable(catalog.dataflows().get(other.dataflowId()))
                        .filter(DataflowEntry::primary)
                        .isPresent())
                .mapToDouble(other -> other.performance().load().busyThreads())
                .sum();
        return Math.max(
                workerThreads / task.worker().threadCount(),
                task.getPerformance().load().busyThreads() / task.status().getThreadCount());
    }

    private double getCpuPercent(QueryEntry entry) {
        return Objects.requireNonNullElse(
                progress.status()
                        .figuresByQuery()
                        .getOrDefault(entry.query().id(), QueryFigures.UNKNOWN)
                        .cpuPercent(),
                0.0);
    }
}
