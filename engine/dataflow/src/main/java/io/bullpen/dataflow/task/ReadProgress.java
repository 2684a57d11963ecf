package io.bullpen.dataflow.task;

import io.bullpen.data.Position;

/** The part of {@link TaskMessage.Progress} that the readers of one or more shards determine. */
record ReadProgress(long announcedStep, Position limit, boolean backlogged, long firstRowNanos, boolean standby) {
    ReadProgress combine(ReadProgress other) {
        ReadProgress limiting = limit.isAbove(other.limit) ? other : this;
        return new ReadProgress(
                Math.min(announcedStep, other.announcedStep),
                limiting.limit,
                limiting.backlogged,
                Math.min(firstRowNanos, other.firstRowNanos),
                standby || other.standby);
    }
}
