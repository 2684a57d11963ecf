package io.bullpen.session.status;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.cluster.coordinator.ClusterStatus;
import io.bullpen.dataflow.task.TaskStatus;
import io.bullpen.dataflow.task.TaskStatus.PartitionStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A dataflow and the reports of the tasks of its latest generation. */
public record DataflowProgress(DataflowEntry dataflow, List<TaskStatus> tasks) {
    /** Output that waits this long for a partition is reported as stalled. */
    private static final long STALL_THRESHOLD_MILLIS = 2_000;

    /** What a dataflow is doing. */
    public enum State {
        STARTING,
        RECOVERING,
        RUNNING,
        STALLED,
        FAILED
    }

    public static DataflowProgress of(DataflowEntry dataflow, ClusterStatus status) {
        return new DataflowProgress(dataflow, status.listTasks(dataflow));
    }

    public State getState() {
        Generation generation = dataflow.generation();
        if (dataflow.error() != null) {
            return State.FAILED;
        }
        if (!hasAllReports()) {
            return generation == null || generation.number() <= 1 ? State.STARTING : State.RECOVERING;
        }
        return findStalledPartition().isPresent() ? State.STALLED : State.RUNNING;
    }

    /** Returns why the output does not advance and what the user can do, or null while it advances. */
    public @Nullable String explainState() {
        return switch (getState()) {
            case STARTING, RECOVERING -> "waiting for workers to start the tasks; see SHOW WORKERS";
            case RUNNING -> null;
            case STALLED -> explainStall(findStalledPartition().orElseThrow());
            case FAILED ->
                "%s; to continue with empty state and keep the published results, run ALTER TABLE \"%s\" RESUME AFTER GAP"
                        .formatted(dataflow.error(), dataflow.table());
        };
    }

    /** Returns the event time below which all output is committed, or {@code Long.MIN_VALUE} if that is unknown. */
    public long getCommittedNanos() {
        return hasAllReports()
                ? tasks.stream().mapToLong(TaskStatus::committedNanos).min().orElseThrow()
                : Long.MIN_VALUE;
    }

    /** Returns the result rows that the latest generation has committed. */
    public long countRows(int queryId) {
        return tasks.stream()
                .mapToLong(task -> task.outputRowCounts().getOrDefault(queryId, 0L))
                .sum();
    }

    public List<PartitionStatus> listPartitions() {
        return tasks.stream()
                .flatMap(task -> task.partitions().stream())
                .sorted(Comparator.comparingInt(PartitionStatus::partition))
                .toList();
    }

    /** Returns the partitions whose watermark is the table watermark. */
    public List<PartitionStatus> listBlockingPartitions() {
        List<PartitionStatus> partitions = listPartitions();
        long watermarkNanos =
                partitions.stream().mapToLong(PartitionStatus::watermarkNanos).reduce(Long.MAX_VALUE, Math::min);
        return partitions.stream()
                .filter(partition -> partition.watermarkNanos() == watermarkNanos)
                .toList();
    }

    public static long computeLag(PartitionStatus partition) {
        return Math.max(0, partition.endOffset() - partition.nextOffset());
    }

    private boolean hasAllReports() {
        Generation generation = dataflow.generation();
        return generation != null
                && generation.active()
                && !tasks.isEmpty()
                && tasks.size() >= generation.tasks().size();
    }

    private Optional<PartitionStatus> findStalledPartition() {
        return listBlockingPartitions().stream()
                .filter(partition -> partition.stalledMillis() >= STALL_THRESHOLD_MILLIS)
                .findFirst();
    }

    private String explainStall(PartitionStatus partition) {
        int otherCount = listBlockingPartitions().size() - 1;
        String stall = "partition %d%s of %s has held the output for %d s"
                .formatted(
                        partition.partition(),
                        otherCount == 0 ? "" : " (and %d more)".formatted(otherCount),
                        dataflow.table(),
                        Duration.ofMillis(partition.stalledMillis()).toSeconds());
        return computeLag(partition) > 0
                ? "%s with %d unread records; check SHOW TASKS, the brokers and open producer transactions"
                        .formatted(stall, computeLag(partition))
                : "%s and is read to its end; produce a newer record or a heartbeat, or run ALTER TABLE %s ADVANCE WATERMARK"
                        .formatted(stall, dataflow.table());
    }
}
