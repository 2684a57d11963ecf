package io.bullpen.cluster.adaptation;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The time for which a dataflow's oldest unprocessed input has been available. It does not compare event time with a
 * clock, so it also applies to a feed that is replayed or has stopped.
 */
public final class LatencyEstimate {
    private static final int TARGET_MILLIS = 2000;

    /** A merge or a plan change adds up to about a second to the latency. */
    private static final int MAX_LOW_MILLIS = 600;

    /** Latency varies within each second, and for several seconds after a backlog, while code is compiled. */
    private static final int SETTLING_MILLIS = 3000;

    private static final int MAX_RECOVERY_MILLIS = 10_000;

    private final Deque<Sample> unprocessedSamples = new ArrayDeque<>();
    private long nowMillis;
    private long commitIntervalMillis;
    private long lastHighMillis;
    private long lastMissMillis = Long.MIN_VALUE;
    private long lastCutMillis = Long.MIN_VALUE;
    private long initialOffsetSum = Long.MAX_VALUE;

    /** The last time at which the dataflow had not read a record since the first sample. */
    private long coldMillis = Long.MIN_VALUE;

    /** A sum of source offsets, and an event time. */
    record Progress(long offsetSum, long timeNanos) {
        boolean hasReached(Progress other) {
            return offsetSum >= other.offsetSum && timeNanos >= other.timeNanos;
        }
    }

    private record Sample(long timeMillis, Progress available) {}

    LatencyEstimate(long startMillis) {
        nowMillis = startMillis;
        lastHighMillis = startMillis;
    }

    /**
     * Updates the estimate.
     *
     * @param available the end offsets and the table watermark
     * @param processed the offsets that have been read, and the time below which output is committed
     */
    void addSample(long timeMillis, Progress available, Progress processed) {
        nowMillis = timeMillis;
        initialOffsetSum = Math.min(initialOffsetSum, processed.offsetSum());
        if (processed.offsetSum() == initialOffsetSum) {
            coldMillis = timeMillis;
        }
        unprocessedSamples.addLast(new Sample(timeMillis, available));
        unprocessedSamples.removeIf(sample -> processed.hasReached(sample.available()));
        if (!unprocessedSamples.isEmpty() && getOldestAgeMillis() > MAX_LOW_MILLIS) {
            lastHighMillis = timeMillis;
        }
        // The latest overdue sample is processed last, so it stands for all of them.
        Sample overdue = null;
        while (!unprocessedSamples.isEmpty() && getOldestAgeMillis() > TARGET_MILLIS) {
            overdue = unprocessedSamples.removeFirst();
        }
        if (overdue != null) {
            unprocessedSamples.addFirst(overdue);
            lastMissMillis = timeMillis;
        }
    }

    /** Sets how long finished results may wait for their commit. A cut ends that wait, so it is not counted. */
    void setCommitInterval(long intervalMillis) {
        commitIntervalMillis = intervalMillis;
    }

    /** Records that some task does not report at {@code timeMillis}. */
    void recordOutage(long timeMillis) {
        nowMillis = timeMillis;
        lastHighMillis = timeMillis;
    }

    /** Records a merge or a plan change, whose delay would add to that of another. */
    void recordCut() {
        lastCutMillis = nowMillis;
    }

    boolean hasRecentCut() {
        return hasCutWithin(TARGET_MILLIS);
    }

    boolean hasCutWithin(long durationMillis) {
        return lastCutMillis + durationMillis > nowMillis;
    }

    public boolean isLow() {
        return lastHighMillis < nowMillis;
    }

    /** Returns the time for which latency has been low. */
    public long getLowMillis() {
        return nowMillis - lastHighMillis;
    }

    /** Returns true if latency has been low for several seconds. */
    public boolean isSettled() {
        return nowMillis - lastHighMillis >= SETTLING_MILLIS && !hasRecentCut();
    }

    /** Returns true, for a limited time, if latency is within the target again but has not settled. */
    boolean isRecovering() {
        return lastMissMillis < nowMillis && lastMissMillis + MAX_RECOVERY_MILLIS > nowMillis && !isSettled();
    }

    /** Returns true, for a limited time after the first records, until latency has settled or misses the target. */
    boolean isWarmingUp() {
        return lastMissMillis < nowMillis
                && coldMillis + (isSettled() ? SETTLING_MILLIS : MAX_RECOVERY_MILLIS) > nowMillis;
    }

    private long getOldestAgeMillis() {
        return nowMillis - unprocessedSamples.getFirst().timeMillis() - commitIntervalMillis;
    }
}
