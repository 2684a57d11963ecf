package io.bullpen.runtime;

import io.bullpen.data.Position;

/**
 * An interval of event order that all tasks process as a unit. It never ends above the table watermark, so its rows
 * and the windows that end at or before {@code end.timeNanos()} are final. It may be empty.
 *
 * @param cut true if a checkpoint, or a change of the plan or of a reference table, may follow, so that partial aggregates must be emitted
 */
public record Step(Position start, Position end, boolean cut) {
    /** Returns the time of the version of each reference table that this step joins. An empty step has that of the rows before it. */
    public long getVersionNanos() {
        return Math.max(end.roundUpToTime(), Long.MIN_VALUE + 1) - 1;
    }
}
