package io.bullpen.cluster.control;

import org.jspecify.annotations.Nullable;

/**
 * How fast a worker has been in the last seconds.
 *
 * @param relativeSpeed the speed of its threads on equal work, where the median worker has 1
 * @param utilization the part of the time in which its busiest thread had work
 * @param slowness why it is slower than the others, as a clause without a subject, or null if it is not
 */
public record WorkerPerformance(
        double relativeSpeed, double utilization, @Nullable String slowness) {
    public static final WorkerPerformance UNKNOWN = new WorkerPerformance(1, 0, null);
}
