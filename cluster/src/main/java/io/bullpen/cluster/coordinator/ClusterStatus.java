package io.bullpen.cluster.coordinator;

import io.bullpen.dataflow.task.TaskStatus;
import java.util.List;
import java.util.stream.Stream;

/** The leader's view of the workers. */
public record ClusterStatus(List<WorkerStatus> workers) {
    /** Returns the time of a dataflow's last reported checkpoint, or {@code Long.MIN_VALUE}. */
    public long getCheckpointNanos(int dataflowId) {
        return workers.stream()
                .flatMap(worker -> worker.tasks().stream())
                .filter(task -> task.dataflowId() == dataflowId)
                .flatMap(task -> Stream.ofNullable(task.lastCheckpoint()))
                .mapToLong(TaskStatus.CheckpointStatus::timeNanos)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** One worker, with the tasks of its last heartbeat. */
    public record WorkerStatus(
            String id, String address, int threadCount, State state, long heartbeatAgeMillis, List<TaskStatus> tasks) {}

    /** Whether a worker can be given tasks. */
    public enum State {
        ACTIVE,
        /** It is handing over its tasks before it exits. */
        DRAINING,
        /** It failed recently, and gets tasks again after a backoff. */
        EXCLUDED,
        /** Its heartbeats have stopped. */
        FAILED
    }
}
