package io.bullpen.dataflow.protocol;

import io.bullpen.environment.log.BrokerDelay;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of one task has gone in the last 5 s. A share is a part of that time.
 *
 * @param latency null until the task has committed an event time
 * @param computingShare the oldest open step was in the task's own shards
 * @param exchangingShare that step waited for other tasks
 * @param blockedShare uncommitted output held the next step
 * @param busyThreads the mean number of threads that ran the task's work items
 * @param pace the committed event time per unit of clock time
 * @param stepAgeMillis the current age of the oldest open step
 * @param load has a longer window, because checkpoints and the ends of windows recur only every few seconds
 */
public record TaskPerformance(
        @Nullable LatencyParts latency,
        double computingShare,
        double exchangingShare,
        double blockedShare,
        double busyThreads,
        double pace,
        double pageReadsPerSecond,
        long stepAgeMillis,
        Load load,
        @Nullable BrokerDelay slowestBroker) {
    public static final TaskPerformance UNKNOWN = new TaskPerformance(null, 0, 0, 0, 0, 0, 0, 0, new Load(0, 0), null);

    /** The means of the last 20 s. */
    public record Load(double recordsPerSecond, double busyThreads) {}
}
