package io.bullpen.runtime.over.frame;

import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.over.history.ExtremeHistory;
import java.util.function.Supplier;

/**
 * The frame of a MIN or MAX that reads a monotonic deque instead of all its rows.
 *
 * @param times supplies the times of the block if {@code frame} is a RANGE frame
 */
public record ExtremeFrame(Frame frame, ExtremeHistory history, CallStart start, Supplier<long[]> times) {
    /** Shorter frames share the rows of other calls, and keep state only for the keys that are read. */
    public static final int MIN_PRECEDING_ROWS = 512;

    public static boolean supportsCall(OverCall call) {
        AggregateFunction function = call.aggregate().function();
        Frame frame = call.frame();
        return (function == AggregateFunction.MIN || function == AggregateFunction.MAX)
                && frame.preceding() != Frame.UNBOUNDED
                && frame.startRange() == null
                && (frame.unit() == Frame.Unit.RANGE || frame.preceding() >= MIN_PRECEDING_ROWS);
    }
}
