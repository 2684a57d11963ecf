package io.bullpen.cluster.coordinator;

import io.bullpen.dataflow.task.TaskStatus;
import java.util.List;

/** The leader's view of the workers. */
public record ClusterStatus(List<WorkerStatus> workers) {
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
