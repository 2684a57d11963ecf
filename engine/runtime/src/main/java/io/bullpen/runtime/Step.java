package io.bullpen.runtime;

import io.bullpen.data.Position;

/**
 * An interval of event order that all tasks process as a unit. It never ends above the table watermark, so its rows
 * and the windows that end at or before {@code end.timeNanos()} are final. It may be empty.
 *
 * @param cut true if a checkpoint or a plan change follows, so that partial aggregates must be emitted
 */
public record Step(Position start, Position end, boolean cut) {}
