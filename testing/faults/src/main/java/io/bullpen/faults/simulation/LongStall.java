package io.bullpen.faults.simulation;

import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.simulation.SimulatedProcess;
import io.bullpen.simulation.Simulator;
import java.util.List;

/** Stalls a source partition or a worker's commits under load, and checks that the backlog stays in the log. */
record LongStall(Simulator simulator, SimulatedCluster cluster, SimulatedFeed feed) {
    private static final int STALL_MILLIS = 40_000;
    private static final int RECORD_COUNT = 1500;

    /** Exceeds the rows of the allowed lateness and of three small steps, and is about a third of the backlog. */
    private static final long MAX_BYTES = 16 << 10;

    void runStall() {
        List<String> nodes = cluster.listNodes();
        SimulatedProcess worker = cluster.getProcess(nodes.getLast());
        if (simulator.getRandom().nextInt(3) == 0) {
            feed.pausePartition(STALL_MILLIS);
        } else {
            worker.delayCommits("", STALL_MILLIS);
        }
        feed.scheduleRecords(RECORD_COUNT, STALL_MILLIS);
        simulator.runFor(STALL_MILLIS - 1);
        cluster.findLeader()
                .orElseThrow()
                .getStatus()
                .workers()
                .forEach(status -> status.tasks().forEach(LongStall::checkBuffers));
        worker.delayCommits("", 0);
    }

    private static void checkBuffers(TaskStatus task) {
        for (TaskMetric gauge : List.of(TaskMetric.BUFFERED_BYTES, TaskMetric.UNCOMMITTED_BYTES)) {
            long byteCount = task.metrics().getOrDefault(gauge, 0L);
            if (byteCount > MAX_BYTES) {
                throw new AssertionError("%s of task %d is %d after a stall; the limit is %d"
                        .formatted(gauge, task.taskIndex(), byteCount, MAX_BYTES));
            }
        }
    }
}
