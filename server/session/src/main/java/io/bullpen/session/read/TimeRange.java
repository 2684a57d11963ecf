package io.bullpen.session.read;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.physical.PhysicalOperator;
import java.util.List;

/** An inclusive range of event times, or of differences between them. {@code Long.MIN_VALUE} and {@code MAX_VALUE} are infinite. */
public record TimeRange(long firstNanos, long lastNanos) {
    public static final TimeRange EMPTY = new TimeRange(Long.MAX_VALUE, Long.MIN_VALUE);
    static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);
    static final TimeRange ZERO = new TimeRange(0, 0);

    static TimeRange startingAt(long firstNanos) {
        return new TimeRange(firstNanos, Long.MAX_VALUE);
    }

    public boolean isEmpty() {
        return firstNanos > lastNanos;
    }

    public boolean hasEnd() {
        return lastNanos != Long.MAX_VALUE;
    }

    /** Returns the smallest range that contains both. */
    public TimeRange span(TimeRange other) {
        return new TimeRange(Math.min(firstNanos, other.firstNanos), Math.max(lastNanos, other.lastNanos));
    }

    /** Returns the condition that the event time of a row lies in this range. */
    public Expression toPredicate() {
        return Expressions.combineConjuncts(List.of(
                compareTime(ScalarFunction.GREATER_OR_EQUAL, firstNanos),
                compareTime(ScalarFunction.LESS_OR_EQUAL, lastNanos)));
    }

    boolean contains(long timeNanos) {
        return firstNanos <= timeNanos && timeNanos <= lastNanos;
    }

    TimeRange intersect(TimeRange other) {
        var common = new TimeRange(Math.max(firstNanos, other.firstNanos), Math.min(lastNanos, other.lastNanos));
        return common.isEmpty() ? EMPTY : common;
    }

    /** Returns the range of the sums of an element of each range. */
    TimeRange plus(TimeRange other) {
        return isEmpty() || other.isEmpty()
                ? EMPTY
                : new TimeRange(
                        addBounds(firstNanos, other.firstNanos, Long.MIN_VALUE),
                        addBounds(lastNanos, other.lastNanos, Long.MAX_VALUE));
    }

    TimeRange minus(TimeRange other) {
        return plus(new TimeRange(negateBound(other.lastNanos), negateBound(other.firstNanos)));
    }

    private static long addBounds(long left, long right, long infinity) {
        try {
            return left == infinity || right == infinity ? infinity : Math.addExact(left, right);
        } catch (ArithmeticException _) {
            return infinity;
        }
    }

    private static long negateBound(long nanos) {
        return nanos == Long.MIN_VALUE || nanos == Long.MAX_VALUE ? ~nanos : -nanos;
    }

    private static Expression compareTime(ScalarFunction comparison, long timeNanos) {
        return new Call(
                comparison,
                List.of(PhysicalOperator.TIME, Literal.of(timeNanos, PhysicalOperator.TIME.type())),
                SqlType.BOOLEAN);
    }
}
