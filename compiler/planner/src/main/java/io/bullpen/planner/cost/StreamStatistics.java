package io.bullpen.planner.cost;

/**
 * The inputs of the cost model.
 *
 * @param eventsPerSecond the positive rate of the stream, in event time
 * @param sampledRowCount the rows of {@code sample}, or 0 if everything is assumed
 */
public record StreamStatistics(int taskCount, double eventsPerSecond, int sampledRowCount, RowSample sample) {
    /** A plan for a high rate wastes little on a slow stream, whereas the reverse can overload a task. */
    public static final double ASSUMED_EVENTS_PER_SECOND = 2e6;

    /** The placement of state is permanent, so a small cluster is planned as if it had already grown. */
    public static final int MIN_TASK_COUNT = 4;

    public static final StreamStatistics ASSUMED = createAssumed(MIN_TASK_COUNT);

    public static StreamStatistics createAssumed(int taskCount) {
        return new StreamStatistics(taskCount, ASSUMED_EVENTS_PER_SECOND, 0, RowSample.NONE);
    }

    /** Returns false if {@code eventsPerSecond} is assumed. */
    public boolean hasSampledRate() {
        return sampledRowCount > 0 && eventsPerSecond != ASSUMED_EVENTS_PER_SECOND;
    }

    /** Returns these statistics at no less than the assumed rate, because the sample may be from a quiet hour. */
    public StreamStatistics toPeakRate() {
        return new StreamStatistics(
                taskCount, Math.max(eventsPerSecond, ASSUMED_EVENTS_PER_SECOND), sampledRowCount, sample);
    }
}
