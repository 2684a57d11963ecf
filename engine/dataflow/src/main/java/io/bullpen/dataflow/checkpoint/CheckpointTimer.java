package io.bullpen.dataflow.checkpoint;

import io.bullpen.data.Position;
import io.bullpen.environment.Scheduler;
import java.util.concurrent.TimeUnit;

/** When and where the last checkpoint began. One checkpoint is open at a time. The sequencer and shard 0 call it from their threads. */
public final class CheckpointTimer {
    /** Checkpoints may upload this much per event that the next one supersedes. A compressed byte costs a worker and a broker about 20 ns. */
    private static final long SUPERSEDED_BYTES_PER_EVENT = 2;

    /** This much is allowed however few events arrive, because a broker hardly notices it. */
    private static final long MIN_SUPERSEDED_BYTES_PER_MILLI = 4000;

    /** Uploads fall and replays grow with the interval. Their sum is least if it follows the square root of the bytes, as it does beyond this. */
    private static final long MAX_LINEAR_INTERVAL_MILLIS = 9000;

    /** Bounds the replay of a recovery. */
    private static final long MAX_AFFORDABLE_INTERVAL_MILLIS = 60_000;

    /** Bounds the commits and files of a fast catch-up with little state. */
    private static final long MIN_PROGRESS_INTERVAL_MILLIS = 2000;

    /** A promoted replica first commits the output that it has held, which an upload would delay. */
    private static final long PROMOTION_DELAY_MILLIS = 2000;

    private final Scheduler clock;
    private Position position;
    private Position completePosition;
    private long openedStep;
    private long openedMillis;
    private Phase phase = Phase.IDLE;
    private boolean suspended;
    private long deferredUntilMillis = Long.MIN_VALUE;
    private long affordableIntervalMillis;

    /** The accepted records below the last complete checkpoint of this timer, and when that began. */
    private long completeEventCount = Long.MAX_VALUE;

    private long completeOpenedMillis;

    private enum Phase {
        IDLE,
        OPEN,
        /** The open checkpoint collects its parts, and is then not committed. */
        DISCARDED,
        COMMITTING
    }

    public CheckpointTimer(Scheduler clock, Position restoredPosition) {
        this.clock = clock;
        restartAt(restoredPosition);
    }

    /** Begins an interval now, after the checkpoint of an earlier generation. */
    public synchronized void restartAt(Position inherited) {
        position = inherited;
        completePosition = inherited;
        openedMillis = clock.getElapsedMillis();
        completeOpenedMillis = openedMillis;
    }

    /** Returns true if a checkpoint at {@code end} is possible, and the last one began {@code intervalMillis} ago, by the clock or by progress. */
    public synchronized boolean isDue(Position end, long intervalMillis) {
        return phase == Phase.IDLE
                && !suspended
                && end.isAbove(position)
                && (intervalMillis == 0 || clock.getElapsedMillis() >= deferredUntilMillis)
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

    public synchronized void openCheckpoint(long step, Position end) {
        openedStep = step;
        phase = Phase.OPEN;
        position = end;
        openedMillis = clock.getElapsedMillis();
    }

    /** While {@code isSuspended}, the last complete checkpoint stays the last, unless one {@link #isCommitting}. */
    public synchronized void setSuspended(boolean isSuspended) {
        suspended = isSuspended;
        if (suspended && phase == Phase.OPEN) {
            phase = Phase.DISCARDED;
        }
    }

    /** Gives up the open checkpoint, unless it {@link #isCommitting}, because some of its parts may never arrive. The next one follows the promotion. */
    public synchronized void abandonCheckpoint() {
        deferredUntilMillis = clock.getElapsedMillis() + PROMOTION_DELAY_MILLIS;
        if (phase == Phase.OPEN || phase == Phase.DISCARDED) {
            phase = Phase.IDLE;
            position = completePosition;
            openedMillis = completeOpenedMillis;
        }
    }

    public synchronized boolean isCommitting() {
        return phase == Phase.COMMITTING;
    }

    /** Follows the last part of the checkpoint after {@code step}. Returns false if that has been discarded or abandoned. */
    synchronized boolean tryStartCommit(long step) {
        if (phase == Phase.IDLE || step != openedStep) {
            return false;
        }
        if (phase == Phase.DISCARDED) {
            phase = Phase.IDLE;
            position = completePosition;
            return false;
        }
        phase = Phase.COMMITTING;
        return true;
    }

    /** Returns the interval at which the state that changes all the time costs little to upload. */
    public synchronized long getAffordableIntervalMillis() {
        return affordableIntervalMillis;
    }

    /** The checkpoint no longer needs {@code supersededBytes} that the previous one uploaded, and has {@code eventCount} records below it. */
    public synchronized void completeCheckpoint(long supersededBytes, long eventCount) {
        long bytesPerMilli = SUPERSEDED_BYTES_PER_EVENT
                * Math.max(0, eventCount - completeEventCount)
                / Math.max(1, openedMillis - completeOpenedMillis);
        long linearMillis = supersededBytes / Math.max(bytesPerMilli, MIN_SUPERSEDED_BYTES_PER_MILLI);
        long rootMillis = (long) Math.sqrt((double) linearMillis * MAX_LINEAR_INTERVAL_MILLIS);
        affordableIntervalMillis = Math.min(Math.min(linearMillis, rootMillis), MAX_AFFORDABLE_INTERVAL_MILLIS);
        completeEventCount = eventCount;
        completeOpenedMillis = openedMillis;
        phase = Phase.IDLE;
        completePosition = position;
    }
}
