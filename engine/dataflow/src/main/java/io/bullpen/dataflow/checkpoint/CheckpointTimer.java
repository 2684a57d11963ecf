package io.bullpen.dataflow.checkpoint;

import io.bullpen.data.Position;
import io.bullpen.environment.Scheduler;

/** When and where the last checkpoint began. One checkpoint is open at a time. */
public final class CheckpointTimer {
    private final Scheduler clock;
    private Position position;
    private Position completePosition;
    private long openedMillis;
    private boolean open;

    public CheckpointTimer(Scheduler clock, Position restoredPosition) {
        this.clock = clock;
        restartAt(restoredPosition);
    }

    /** Begins an interval now, after the checkpoint of an earlier generation. */
    public void restartAt(Position inherited) {
        position = inherited;
        completePosition = inherited;
        openedMillis = clock.getElapsedMillis();
    }

    /** Returns true if a checkpoint at {@code end} is possible, and the last one began {@code intervalMillis} ago. */
    public boolean isDue(Position end, long intervalMillis) {
        return !open && end.isAbove(position) && getAgeMillis() >= intervalMillis;
    }

    /** Returns the position of the open checkpoint, or else of the last complete one. */
    public Position getPosition() {
        return position;
    }

    public Position getCompletePosition() {
        return completePosition;
    }

    long getAgeMillis() {
        return clock.getElapsedMillis() - openedMillis;
    }

    public void openCheckpoint(Position end) {
        open = true;
        position = end;
        openedMillis = clock.getElapsedMillis();
    }

    public void completeCheckpoint() {
        open = false;
        completePosition = position;
    }
}
