package io.bullpen.sql.binder;

import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A time that is {@code shiftNanos} after {@code base}, which is itself no sum of a time and an interval. */
record ShiftedTime(Expression base, long shiftNanos) {
    /** A longer shift counts as part of the base, so that sums of shifts cannot overflow. */
    private static final long MAX_SHIFT_NANOS = Duration.ofDays(1000).toNanos();

    static ShiftedTime of(Expression time) {
        if (time instanceof Call call && isShift(call)) {
            ShiftedTime operand = of(call.arguments().getFirst());
            long nanos = Literals.requireIntervalNanos(call.arguments().getLast(), "the interval");
            long shiftNanos = operand.shiftNanos + (call.function() == ScalarFunction.ADD ? nanos : -nanos);
            if (-MAX_SHIFT_NANOS <= shiftNanos && shiftNanos <= MAX_SHIFT_NANOS) {
                return new ShiftedTime(operand.base, shiftNanos);
            }
        }
        return new ShiftedTime(time, 0);
    }

    /** Returns true if {@code call} adds an interval to a time, or subtracts one. */
    static boolean isShift(Call call) {
        return (call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.SUBTRACT)
                && call.arguments().getLast().type().kind() == TypeKind.INTERVAL;
    }

    /** Returns the nanoseconds by which {@code later} follows {@code earlier}, or null unless they are constant. */
    static @Nullable Long findDistance(Expression earlier, Expression later) {
        ShiftedTime first = of(earlier);
        ShiftedTime second = of(later);
        return first.base.equals(second.base) ? second.shiftNanos - first.shiftNanos : null;
    }
}
