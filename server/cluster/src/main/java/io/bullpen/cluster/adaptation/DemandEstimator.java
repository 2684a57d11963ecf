package io.bullpen.cluster.adaptation;

import io.bullpen.catalog.TaskDemand;
import io.bullpen.environment.Scheduler;
import io.bullpen.planner.cost.StreamStatistics;
import java.util.IntSummaryStatistics;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides how many tasks one dataflow needs for its peak load, its state and its backlog. The count rises at once and falls
 * late, in powers of two, because each change moves the dataflow.
 */
final class DemandEstimator {
    static final int WINDOW_MILLIS = 5000;
    private static final int SHRINK_DELAY_MILLIS = 300_000;

    /** Until its code is compiled, a generation or a plan is several times as busy as later. */
    private static final int WARM_UP_MILLIS = 180_000;

    private static final int MIN_TASK_COUNT = 8;

    /** Covers shorter bursts than two windows, replays, uneven tasks, and the threads that are no tasks. */
    private static final int CPU_HEADROOM = 4;

    /** The headroom that a new dataflow does not give up for a standby, because its code is cold and its cost a guess. */
    private static final double START_CPU_HEADROOM = 2.5;

    /** Virtual machines took two to three times the model's estimate, and a dataflow measures that only after its warm-up. */
    private static final int UNKNOWN_HARDWARE_RATIO = 2;

    /** On a smaller worker, the network, the compiler and the collector take turns with the tasks, which are that much slower. */
    private static final double FULL_SPEED_THREAD_COUNT = 4;

    /** About 30 MB/s of results. A network of 1 Gbit/s then also has room for exchanges, checkpoints and the ends of windows. */
    private static final double RESULT_ROWS_PER_WORKER_SECOND = 1.5e6;

    private static final double MEMORY_HEADROOM = 2.5;

    /** A weekend or a holiday must not make the next opening a surprise. */
    private static final double PEAK_HALF_LIFE_MILLIS = (double) TimeUnit.DAYS.toMillis(30);

    /** The least ratio of two loads that counts as a difference. */
    private static final double SIGNIFICANT_RATIO = 1.2;

    /** Tasks that are less busy wait for the brokers or for a watermark, so more of them would not reduce a backlog. */
    private static final double MIN_LIMITING_UTILIZATION = 0.3;

    /** Unless one thread is this busy, the network or Kafka sets the pace, and more tasks would add messages and commits. */
    private static final double MIN_SATURATED_UTILIZATION = 0.7;

    private static final int MIN_LIGHT_WINDOW_COUNT = 12;
    private static final double MAX_BACKLOG_SECONDS = 2;
    private static final double MAX_DRAIN_SECONDS = 15;

    private final Scheduler clock;
    private @Nullable LoadSample windowStart;
    private long warmUpStartMillis;
    private double warmUpEventNanos;
    private double busyCores;
    private double lastFeedCores;

    /** The cores that keep up with event time, as the lower figure of the last two windows. */
    private double feedCores;

    private double stateShares;

    /** True if the last window had a lasting backlog. One window cannot distinguish that from a burst or the end of a pause. */
    private boolean wasOverloaded;

    /** The tasks that the backlog calls for, or 0 without one. */
    private int backlogTaskCount;

    /** The records per second before the backlog last added tasks. */
    private double backlogThroughput;

    /** The windows with records since the last one for whose load half of the threads would have lacked the headroom. */
    private int lightWindowCount;

    private long lastNeededMillis;
    private int minTaskCount;
    private double resultRows;

    DemandEstimator(Scheduler clock) {
        this.clock = clock;
        lastNeededMillis = clock.getElapsedMillis();
    }

    /** Returns the demand of a dataflow without measurements. Its first hours may be quiet, so a high rate is assumed. */
    TaskDemand createInitial(int taskCount) {
        return new TaskDemand(taskCount, 0, (long) StreamStatistics.ASSUMED_EVENTS_PER_SECOND, clock.getEpochMillis());
    }

    /** Sets the demand of state that no sample includes, because it is saved. */
    void setMinTaskCount(int taskCount) {
        minTaskCount = taskCount;
    }

    /** Sets the rows that the queries are expected to write per event. */
    void setResultRows(double rowsPerEvent) {
        resultRows = rowsPerEvent;
    }

    /** Takes a sample that says nothing about the demand, because a slow worker delays the tasks. */
    void skipSample(LoadSample sample) {
        addSample(sample, /* counted= */ false);
    }

    void addSample(LoadSample sample) {
        addSample(sample, /* counted= */ true);
    }

    private void addSample(LoadSample sample, boolean counted) {
        LoadSample start = windowStart;
        if (start == null || start.generation() != sample.generation()) {
            warmUpStartMillis = sample.timeMillis();
            // Overload itself can cause takeovers, which must not hide it.
            wasOverloaded &= start != null && start.threadCount() == sample.threadCount();
            windowStart = sample;
        } else if (!counted) {
            wasOverloaded = false;
            lastFeedCores = 0;
            windowStart = sample;
        } else if (sample.timeMillis() - start.timeMillis() >= WINDOW_MILLIS) {
            closeWindow(start, sample);
            windowStart = sample;
        }
    }

    /**
     * Returns the successor of {@code current}, which usually equals it.
     *
     * @param eventNanos the cost model's estimate for one event
     * @param workerThreads the thread counts of the active workers
     * @param started false if the dataflow has no tasks yet, so that a change costs nothing
     */
    TaskDemand reviseDemand(
            TaskDemand current, double eventNanos, IntSummaryStatistics workerThreads, boolean started) {
        if (Math.max(eventNanos / warmUpEventNanos, warmUpEventNanos / eventNanos) > SIGNIFICANT_RATIO) {
            // The last measurement was for other queries.
            warmUpStartMillis = clock.getElapsedMillis();
            warmUpEventNanos = eventNanos;
            feedCores = 0;
            lightWindowCount = 0;
        }
        long epochMillis = clock.getEpochMillis();
        double agedPeakRate = current.peakRate()
                * Math.pow(0.5, (double) Math.max(0, epochMillis - current.peakEpochMillis()) / PEAK_HALF_LIFE_MILLIS);
        double measuredRate = feedCores * 1e9 / eventNanos;
        boolean newPeak = measuredRate > SIGNIFICANT_RATIO * agedPeakRate;

        // A measured peak includes the slowdown of small workers, and the assumed one does not.
        double slowdown = workerThreads.getCount() == 0 ? 1 : FULL_SPEED_THREAD_COUNT / workerThreads.getAverage();
        double peakRate = Math.max(
                newPeak ? measuredRate : agedPeakRate,
                slowdown * Math.min(agedPeakRate, StreamStatistics.ASSUMED_EVENTS_PER_SECOND));
        double peakCores = peakRate * eventNanos / 1e9;
        double writerThreads =
                Math.floor(agedPeakRate * resultRows / RESULT_ROWS_PER_WORKER_SECOND) * workerThreads.getAverage();
        int taskCount = started
                ? Math.max(
                        chooseTaskCount(current.taskCount(), peakCores, workerThreads.getSum()),
                        Math.min(limitToHalf(writerThreads, workerThreads), current.taskCount()))
                : chooseFirstTaskCount(peakCores, slowdown, writerThreads, workerThreads);
        int reservedCount = started ? current.minTaskCount() : (int) Math.ceil(START_CPU_HEADROOM * peakCores);
        reservedCount = lightWindowCount >= MIN_LIGHT_WINDOW_COUNT ? 0 : reservedCount;
        return newPeak
                ? new TaskDemand(taskCount, reservedCount, (long) measuredRate, epochMillis)
                : new TaskDemand(taskCount, reservedCount, current.peakRate(), current.peakEpochMillis());
    }

    private int chooseFirstTaskCount(
            double peakCores, double slowdown, double writerThreads, IntSummaryStatistics workerThreads) {
        // The first sample of real records revises the estimate, which must not move a dataflow at the peak of its
        // start.
        double cores = SIGNIFICANT_RATIO * peakCores;
        // The slowdown of the smallest workers covers unknown hardware too, and each further one may be the slowest.
        double cautiousThreads = CPU_HEADROOM * cores > MIN_TASK_COUNT && slowdown <= UNKNOWN_HARDWARE_RATIO
                ? UNKNOWN_HARDWARE_RATIO * CPU_HEADROOM * cores
                : 0;
        return Math.max(
                chooseTaskCount(0, cores, workerThreads.getSum()),
                limitToHalf(Math.max(cautiousThreads, writerThreads), workerThreads));
    }

    /** Returns the tasks for threads that are only a precaution, and so leave half of the workers to a second copy. */
    private static int limitToHalf(double threadCount, IntSummaryStatistics workerThreads) {
        long workerCount = workerThreads.getCount() / 2;
        return roundUp(Math.min(threadCount, (double) workerCount * workerThreads.getAverage()));
    }

    private int chooseTaskCount(int currentCount, double peakCores, long threadCount) {
        double load = Math.max(minTaskCount, Math.max(CPU_HEADROOM * peakCores, MEMORY_HEADROOM * stateShares));
        // A cluster that cannot hold two copies of the demand may run two of half that size.
        int neededCount = Math.max(roundUp(load), backlogTaskCount * (threadCount < 2L * backlogTaskCount ? 2 : 1));
        int sufficientCount =
                Math.max(neededCount, roundUp(SIGNIFICANT_RATIO * Math.max(load, CPU_HEADROOM * busyCores)));
        if (sufficientCount >= currentCount) {
            lastNeededMillis = clock.getElapsedMillis();
        }
        return clock.getElapsedMillis() - lastNeededMillis >= SHRINK_DELAY_MILLIS
                ? sufficientCount
                : Math.max(currentCount, neededCount);
    }

    private void closeWindow(LoadSample start, LoadSample end) {
        double seconds = (end.timeMillis() - start.timeMillis()) / 1e3;
        busyCores = (end.busyMillis() - start.busyMillis()) / 1e3 / seconds;
        stateShares = end.stateShares();

        // Event time shows the feed's own pace, even while a backlog grows or drains.
        double eventSeconds = ((double) end.committedNanos() - (double) start.committedNanos()) / 1e9;
        boolean measurable = eventSeconds >= 1 && start.timeMillis() - warmUpStartMillis >= WARM_UP_MILLIS;
        double windowFeedCores = measurable ? busyCores * seconds / eventSeconds : 0;
        feedCores = Math.min(lastFeedCores, windowFeedCores);
        lastFeedCores = windowFeedCores;
        measureBacklog(start, end, seconds);
    }

    private void measureBacklog(LoadSample start, LoadSample end, double seconds) {
        double throughput = (double) (end.acceptedCount() - start.acceptedCount()) / seconds;
        double drainRate = (double) (start.unreadCount() - end.unreadCount()) / seconds;
        boolean backlogged = (double) end.unreadCount() > MAX_BACKLOG_SECONDS * throughput;
        boolean overloaded = backlogged
                && (double) end.unreadCount() > MAX_DRAIN_SECONDS * drainRate
                && busyCores > MIN_LIMITING_UTILIZATION * end.threadCount()
                && end.maxUtilization() > MIN_SATURATED_UTILIZATION;
        if (!backlogged) {
            backlogTaskCount = 0;
            backlogThroughput = 0;
        } else if (overloaded && wasOverloaded && throughput > SIGNIFICANT_RATIO * backlogThroughput) {
            backlogTaskCount = 2 * end.threadCount();
            backlogThroughput = throughput;
        }
        wasOverloaded = overloaded;
        if (backlogged || 2 * CPU_HEADROOM * busyCores > end.threadCount()) {
            lightWindowCount = 0;
        } else if (throughput > 0) {
            lightWindowCount++;
        }
    }

    private static int roundUp(double load) {
        return Integer.highestOneBit(2 * Math.clamp((long) Math.ceil(load), MIN_TASK_COUNT, Short.MAX_VALUE) - 1);
    }
}
