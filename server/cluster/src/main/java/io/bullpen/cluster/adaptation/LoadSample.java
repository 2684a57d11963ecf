package io.bullpen.cluster.adaptation;

import io.bullpen.dataflow.protocol.TaskMetric;
import io.bullpen.dataflow.protocol.TaskStatus;
import java.util.List;

/**
 * The counters of all tasks of one generation at {@code timeMillis}.
 *
 * @param generation is {@link TaskStatus#hashIds}
 * @param unreadCount the source records that have not been fetched
 * @param stateShares the state, in units of the memory that one thread has for it
 * @param maxUtilization the part of the last seconds in which the busiest thread of the tasks' workers had work
 */
record LoadSample(
        long timeMillis,
        int generation,
        int threadCount,
        long busyMillis,
        long committedNanos,
        long acceptedCount,
        long unreadCount,
        double stateShares,
        double maxUtilization) {
    static LoadSample sumTasks(long timeMillis, List<TaskStatus> tasks, long committedNanos, double maxUtilization) {
        return new LoadSample(
                timeMillis,
                TaskStatus.hashIds(tasks),
                tasks.stream().mapToInt(TaskStatus::getThreadCount).sum(),
                sumMetric(tasks, TaskMetric.BUSY_MILLIS),
                committedNanos,
                sumMetric(tasks, TaskMetric.ACCEPTED_RECORDS),
                tasks.stream()
                        .flatMap(task -> task.partitions().stream())
                        .mapToLong(partition -> partition.endOffset() - partition.nextOffset())
                        .sum(),
                (double) sumMetric(tasks, TaskMetric.STATE_BYTES)
                        / tasks.stream()
                                .mapToLong(task ->
                                        task.metrics().getOrDefault(TaskMetric.STATE_MEMORY_BYTES, Long.MAX_VALUE)
                                                / task.getThreadCount())
                                .min()
                                .orElseThrow(),
                maxUtilization);
    }

    private static long sumMetric(List<TaskStatus> tasks, TaskMetric metric) {
        return tasks.stream()
                .mapToLong(task -> task.metrics().getOrDefault(metric, 0L))
                .sum();
    }
}
