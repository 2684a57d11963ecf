package io.bullpen.dataflow.sink;

import io.bullpen.data.Position;
import java.util.concurrent.TimeUnit;

/**
 * Spaces a writer's commits as widely as the latency target allows, because most of a commit's cost does not depend on
 * its size. A result waits for its step, for the next commit to start, and for that commit.
 */
public final class CommitSchedule {
    /** The rest of the target is for fetching, computing, transaction markers, the consumer and pauses. */
    private static final double WAITING_SHARE = 0.6;

    /** Slow commits indicate busy brokers, which ever more frequent commits would slow further. */
    private static final double MIN_INTERVAL_SHARE = 0.2;

    /** The part of a slow commit's duration that is still expected one commit later. */
    private static final double PEAK_DECAY = 0.875;

    private final int targetMillis;
    private final int stepIntervalMillis;
    private double peakDurationMillis;
    private long lastStartMillis = Long.MIN_VALUE;

    public CommitSchedule(int targetMillis, int stepIntervalMillis) {
        this.targetMillis = targetMillis;
        this.stepIntervalMillis = stepIntervalMillis;
    }

    void startInterval(long startMillis) {
        lastStartMillis = startMillis;
    }

    void recordDuration(long durationMillis) {
        peakDurationMillis = Math.max((double) Math.min(durationMillis, targetMillis), PEAK_DECAY * peakDurationMillis);
    }

    long getIntervalMillis() {
        double slackMillis = WAITING_SHARE * targetMillis - stepIntervalMillis - peakDurationMillis;
        return (long) Math.max(slackMillis, MIN_INTERVAL_SHARE * targetMillis);
    }

    /** Returns the time from which the finished steps between {@code start} and {@code end} are committed. */
    long getStepDueMillis(Position start, Position end) {
        // The results of windows take longest to compute, and a schedule that follows them needs no more commits.
        boolean followsWindows = getIntervalMillis() < 1000 && passesWholeSecond(start, end);
        return followsWindows ? lastStartMillis : lastStartMillis + getIntervalMillis();
    }

    /** Returns the time from which results that were added at {@code addedMillis} no longer wait for the later stages of their step. */
    long getResultDueMillis(long addedMillis) {
        return Math.max(lastStartMillis + getIntervalMillis(), addedMillis + stepIntervalMillis / 2);
    }

    /** Returns the time from which side outputs no longer wait for a step to share their commit. */
    long getSideOutputDueMillis() {
        return lastStartMillis + targetMillis + stepIntervalMillis;
    }

    /** Most windows end at whole seconds. Their results are the largest to commit, so they do not wait for the interval. */
    public static boolean passesWholeSecond(Position start, Position end) {
        return TimeUnit.NANOSECONDS.toSeconds(end.timeNanos()) > TimeUnit.NANOSECONDS.toSeconds(start.timeNanos());
    }
}
