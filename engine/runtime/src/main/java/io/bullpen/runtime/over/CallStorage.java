package io.bullpen.runtime.over;

import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.runtime.over.block.ValueEncoder;

/** What a call needs to retain of earlier rows. */
enum CallStorage {
    /** The result is the argument. */
    NONE,
    /** A lane of a {@code RowHistory}. */
    HISTORY,
    /** {@code ExtremeDeques}. */
    DEQUES,
    /** {@code CumulativeStates}. */
    CUMULATIVE;

    static CallStorage of(OverCall call) {
        AggregateFunction function = call.aggregate().function();
        Frame frame = call.frame();
        if (function == AggregateFunction.LAST_VALUE
                || (frame.unit() == Frame.Unit.ROWS && countRetainedRows(call) == 0)) {
            return NONE;
        }
        if ((function == AggregateFunction.MIN || function == AggregateFunction.MAX)
                && frame.startRange() == null
                && !ValueEncoder.isString(call.aggregate().type())) {
            return DEQUES;
        }
        return frame.preceding() == Frame.UNBOUNDED ? CUMULATIVE : HISTORY;
    }

    /** Returns how many rows before a run the ROWS frame of {@code call} reads. A sum also reads the row that leaves. */
    static long countRetainedRows(OverCall call) {
        AggregateFunction function = call.aggregate().function();
        long preceding = call.frame().preceding();
        boolean selectsRow = function == AggregateFunction.LAG || function == AggregateFunction.FIRST_VALUE;
        return selectsRow || preceding == Frame.UNBOUNDED ? preceding : preceding + 1;
    }
}
