package io.bullpen.plan.logical;

import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.Window;
import java.util.List;

/**
 * How the results of some plan nodes depend on event time. Steps, checkpoints and cuts follow from this value alone,
 * so their code knows no node type.
 *
 * @param windows the windows at whose ends results become final, in the order in which rows pass them
 * @param frames the frames from which a result is computed for each row
 * @param mergesInputs true if a node brings the rows of several inputs, or its matches in a reference table, into one event order
 * @param idleNanos how long a key without further rows still has results, beyond the ends of its {@code windows}
 */
public record TimeRequirements(List<Window> windows, List<Frame> frames, boolean mergesInputs, long idleNanos) {
    public static final TimeRequirements NONE = new TimeRequirements(List.of(), List.of());
    static final TimeRequirements MERGED_INPUTS = new TimeRequirements(List.of(), List.of(), true, 0);

    public TimeRequirements(List<Window> windows, List<Frame> frames) {
        this(windows, frames, false, 0);
    }

    static TimeRequirements ofIdleTime(long idleNanos) {
        return new TimeRequirements(List.of(), List.of(), false, idleNanos);
    }

    public static TimeRequirements combine(List<TimeRequirements> parts) {
        return new TimeRequirements(
                parts.stream().flatMap(part -> part.windows.stream()).toList(),
                parts.stream().flatMap(part -> part.frames.stream()).toList(),
                parts.stream().anyMatch(TimeRequirements::mergesInputs),
                parts.stream().mapToLong(TimeRequirements::idleNanos).sum());
    }

    /** Returns true if a result depends on later rows with the same event time, which a step then must not separate. */
    public boolean requiresWholeTimestamps() {
        return mergesInputs || frames.stream().anyMatch(frame -> frame.unit() == Frame.Unit.RANGE);
    }

    /** Returns true if a result depends only on the rows of its own windows, so that a query can begin at their start. */
    public boolean dependsOnlyOnWindows() {
        return frames.isEmpty() && idleNanos == 0;
    }

    /** Returns true if a row has results in several windows, so that the number of rows does not bound that of the results. */
    public boolean multipliesRows() {
        return windows.stream().anyMatch(window -> idleNanos > 0 || window.slideNanos() < window.sizeNanos());
    }
}
