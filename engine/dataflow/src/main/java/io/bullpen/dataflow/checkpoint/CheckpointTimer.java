package io.bullpen.dataflow.checkpoint;

import io.bullpen.data.Position;
import io.bullpen.environment.Scheduler;
import java.util.concurrent.TimeUnit;

/** When and where the last checkpoint began. One checkpoint is open at a time. The sequencer and shard 0 call it from their threads. */
public final class CheckpointTimer {
    /** Writing a byte of state takes a task about 10 ns, so this rate takes 4% of its time. */
    private static final long TASK_BYTES_PER_MILLI = 4000;

    /** Bounds the replay of a recovery. */
    private static final long MAX_AFFORDABLE_INTERVAL_MILLIS = 30_000;

    /** Bounds the commits and files of a fast catch-up with little state. */
    private static final long MIN_PROGRESS_INTERVAL_MILLIS = 2000;

    private final Scheduler clock;
    private Position position;
    private Position completePosition;
    private long openedMillis;
    private boolean open;
    private long lastBytesPerTask;

    public CheckpointTimer(Scheduler clock, Position restoredPosition) {
        this.clock = clock;
        restartAt(restoredPosition);
    }

    /** Begins an interval now, after the checkpoint of an earlier generation. */
    public synchronized void restartAt(Position inherited) {
        position = inherited;
        completePosition = inherited;
        openedMillis = clock.getElapsedMillis();
    }

    /** Returns true if a checkpoint at {@code end} is possible, and the last one began {@code intervalMillis} ago, by the clock or by progress. */
    public synchronized boolean isDue(Position end, long intervalMillis) {
        return !open
                && end.isAbove(position)
                && (getAgeMillis() >= intervalMillis || isDueByProgress(end, intervalMillis));
    }

    /** During a catch-up, event time advances faster than the clock, and a recovery would have to replay all of it. */
    private boolean isDueByProgress(Position end, long intervalMillis) {
        long progressMillis =
                TimeUnit.NANOSECONDS.toMillis(end.timeNanos()) - TimeUnit.NANOSECONDS.toMillis(position.timeNanos());
        return position.timeNanos() != Long.MIN_VALUE
                && progressMillis / 2 >= intervalMillis
                && getAgeMillis() >= Math.max(MIN_PROGRESS_INTERVAL_MILLIS, getAffordableIntervalMillis());
    }

    /** Returns the position of the open checkpoint, or else of the last complete one. */
    public synchronized Position getPosition() {
        return position;
    }

    public synchronized Position getCompletePosition() {
        return completePosition;
    }

    synchronized long getAgeMillis() {
        return clock.getElapsedMillis() - openedMillis;
    }

    public synchronized void openCheckpoint(Position end) {
        open = true;
        position = end;
        openedMillis = clock.getElapsedMillis();
    }

    /** Returns the interval at which checkpoints of the last one's size cost little. */
    public synchronized long getAffordableIntervalMillis() {
        return Math.min(lastBytesPerTask / TASK_BYTES_PER_MILLI, MAX_AFFORDABLE_INTERVAL_MILLIS);
    }

    public synchronized void completeCheckpoint(long bytesPerTask) {
        lastBytesPerTask = bytesPerTask;
        open = false;
        completePosition = position;
    }
}
