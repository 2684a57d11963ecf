package io.bullpen.dataflow.step;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.catalog.StreamTiming;
import io.bullpen.data.Position;
import io.bullpen.dataflow.checkpoint.CheckpointSchedule;
import io.bullpen.dataflow.checkpoint.CheckpointTimer;
import io.bullpen.plan.logical.TimeRequirements;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides which steps of a dataflow are checkpoints. */
final class CheckpointTrigger {
    private final DataflowEntry dataflow;
    private final long defaultIntervalMillis;
    private final CheckpointTimer timer;
    private final CutSchedule cuts;

    private List<StreamTiming> tableOptions = List.of();
    private CheckpointSchedule schedule = new CheckpointSchedule(List.of());
    /** True while the shards hold the state of a suspended query, which the next checkpoint stores. */
    private boolean holdsSuspendedState;

    private boolean requested;

    CheckpointTrigger(DataflowEntry dataflow, long defaultIntervalMillis, CheckpointTimer timer, CutSchedule cuts) {
        this.dataflow = dataflow;
        this.defaultIntervalMillis = defaultIntervalMillis;
        this.timer = timer;
        this.cuts = cuts;
    }

    void onCatalog(Catalog catalog, TimeRequirements requirements) {
        tableOptions =
                catalog.listStreams(dataflow).stream().map(StreamEntry::timing).toList();
        schedule = CheckpointSchedule.forWindows(requirements.windows());
    }

    /** Limits the current interval to the default one. */
    void requestCheckpoint() {
        requested = true;
    }

    /** Notes that the shards hold the state of a failed query. */
    void expediteCheckpoint() {
        holdsSuspendedState = true;
    }

    /** Begins an interval now, after the checkpoint of an earlier generation. */
    void restartAt(Position inherited) {
        timer.restartAt(inherited);
    }

    /** Follows the start of every step, which may leave the shards with the state of a suspended query. */
    void onStep(Position start, Position end) {
        holdsSuspendedState |= end.isAbove(start) && cuts.savesStateAt(start);
    }

    /**
     * A pending merge and a suspension need a checkpoint at once. None is inside a timestamp, because a failed query ends at a whole
     * one, and keeps its state only if the last checkpoint is there.
     */
    boolean isDue(Position start, Position end) {
        if (end.roundUpToTime() > end.timeNanos()) {
            return false;
        }
        boolean urgent = holdsSuspendedState || (end.equals(cuts.getStop()) && !dataflow.primary());
        return timer.isDue(end, urgent ? 0 : schedule.adjustInterval(computeIntervalMillis(end), start, end));
    }

    /** Opens a checkpoint at the {@code end} of a step and returns true, if one is due. */
    boolean tryOpenCheckpoint(long step, Position start, Position end) {
        if (!isDue(start, end)) {
            return false;
        }
        timer.openCheckpoint(step, end);
        holdsSuspendedState = false;
        requested = false;
        return true;
    }

    /** A cut since the last checkpoint limits the interval, because statements wait for dropped queries to be removed. */
    private long computeIntervalMillis(Position end) {
        long intervalMillis = tableOptions.stream()
                .mapToLong(timing -> timing.checkpointIntervalNanos() == null
                        ? Math.max(defaultIntervalMillis, timer.getAffordableIntervalMillis())
                        : TimeUnit.NANOSECONDS.toMillis(timing.checkpointIntervalNanos()))
                .min()
                .orElseThrow();
        return requested || cuts.changesPlanWithin(timer.getPosition(), end)
                ? Math.min(intervalMillis, defaultIntervalMillis)
                : intervalMillis;
    }
}
