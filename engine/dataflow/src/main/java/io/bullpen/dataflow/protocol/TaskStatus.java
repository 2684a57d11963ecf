package io.bullpen.dataflow.protocol;

import io.bullpen.catalog.RowCounts;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.data.SaturatingMath;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one task. Counters start at 0 in each generation.
 *
 * @param committedNanos the event time below which the task's output is committed
 * @param rowCounts the records that this task has committed
 * @param recentErrors by query ID, the reason of an evaluation error that this task has committed in the last minutes
 * @param lastCheckpoint the dataflow's last complete checkpoint, which only task 0 reports
 * @param standby null if the task's generation is active
 */
public record TaskStatus(
        int dataflowId,
        int generation,
        int taskIndex,
        long committedNanos,
        List<PartitionStatus> partitions,
        RowCounts rowCounts,
        Map<Integer, String> recentErrors,
        Map<TaskMetric, Long> metrics,
        @Nullable CheckpointStatus lastCheckpoint,
        QueryDiagnostics diagnostics,
        @Nullable StandbyStatus standby,
        WriterStatus writer,
        TaskPerformance performance) {
    /** Returns a value that changes when the counters of one of {@code tasks} start again, in another generation or after a promotion. */
    public static int hashIds(List<TaskStatus> tasks) {
        return tasks.stream().map(TaskStatus::toTaskId).toList().hashCode();
    }

    public TaskId toTaskId() {
        return new TaskId(dataflowId, generation, taskIndex);
    }

    public int getThreadCount() {
        return metrics.getOrDefault(TaskMetric.THREADS, 1L).intValue();
    }

    public TaskStatus withoutLoads() {
        return withParts(diagnostics.withoutLoads(), standby, writer);
    }

    public TaskStatus withWriter(WriterStatus newWriter) {
        return withParts(diagnostics, standby, newWriter);
    }

    public TaskStatus addStandbyLag(long lagMillis) {
        return standby == null
                ? this
                : withParts(
                        diagnostics,
                        new StandbyStatus(
                                standby.computed(), SaturatingMath.addSaturated(standby.lagMillis(), lagMillis)),
                        writer);
    }

    private TaskStatus withParts(
            QueryDiagnostics newDiagnostics, @Nullable StandbyStatus newStandby, WriterStatus newWriter) {
        return new TaskStatus(
                dataflowId,
                generation,
                taskIndex,
                committedNanos,
                partitions,
                rowCounts,
                recentErrors,
                metrics,
                lastCheckpoint,
                newDiagnostics,
                newStandby,
                newWriter,
                performance);
    }

    public long countUnreadRecords() {
        return partitions.stream()
                .mapToLong(partition -> partition.endOffset() - partition.nextOffset())
                .sum();
    }

    /**
     * The progress of one source partition.
     *
     * @param stalledMillis the time since its watermark last advanced
     * @param reachableMillis the time for which producers have been able to reconnect, as far as the reader's fetches show
     * @param boundRequest null unless the reader waits for an arrival bound at {@code nextOffset}
     * @param leadRequest null unless the reader needs another clock lead from {@code nextOffset} on
     * @param awaitedSchemaIds the writer schemas that the reader needs from the registry
     * @param scannedOffsets if there are {@code awaitedSchemaIds}, records among which no other ID is undecided
     */
    public record PartitionStatus(
            String table,
            int partition,
            long nextOffset,
            long endOffset,
            long watermarkNanos,
            long stalledMillis,
            long reachableMillis,
            RecentOutcomes outcomes,
            @Nullable BoundRequest boundRequest,
            @Nullable LeadRequest leadRequest,
            List<Integer> awaitedSchemaIds,
            @Nullable OffsetRange scannedOffsets) {}

    /**
     * The progress of a standby's task.
     *
     * @param computed the end of its last finished step
     * @param lagMillis the time since it last was known to have computed all committed output, or {@code Long.MAX_VALUE}
     */
    public record StandbyStatus(Position computed, long lagMillis) {
        /** Is more than twice the interval at which the active generation reports its committed position. */
        private static final int MAX_CURRENT_LAG_MILLIS = 500;

        public boolean isCurrent() {
            return lagMillis <= MAX_CURRENT_LAG_MILLIS;
        }

        public StandbyStatus combine(StandbyStatus other) {
            return new StandbyStatus(Position.min(computed, other.computed), Math.max(lagMillis, other.lagMillis));
        }
    }

    /** A complete checkpoint, with the time from its cut to its completion. */
    public record CheckpointStatus(
            long timeNanos,
            List<SourcePoint> replayPoints,
            long completedEpochMillis,
            long durationMillis,
            long byteCount) {}
}
