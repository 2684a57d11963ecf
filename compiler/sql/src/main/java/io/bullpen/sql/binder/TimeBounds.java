package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.JoinRange;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the conditions of a join that bound the event time of the right row relative to that of the left row. */
final class TimeBounds {
    private static final long MAX_OFFSET_NANOS = Duration.ofDays(3660).toNanos();

    /** For each input, expressions whose values are a constant number of nanoseconds after the time of the row. */
    private final Map<Expression, Long> leftOffsets;

    private final Map<Expression, Long> rightOffsets;
    private long lowerNanos = JoinRange.UNBOUNDED;
    private long upperNanos = Long.MAX_VALUE;

    /** Is {@code upperNanos} as if no comparison were strict. A tolerance counts from it. */
    private long inclusiveUpperNanos = Long.MAX_VALUE;

    TimeBounds(Relation left, Relation right) {
        leftOffsets = listOffsets(left);
        rightOffsets = listOffsets(right);
    }

    /** Returns true if {@code call} adds an interval to a time, or subtracts one. */
    static boolean isShift(Call call) {
        return (call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.SUBTRACT)
                && call.arguments().getLast().type().kind() == TypeKind.INTERVAL;
    }

    /** Returns the time of the rows of {@code relation}, which for a window result is slightly after its window_time. */
    static Expression buildRowTime(Relation relation) {
        return relation.window() == null
                ? Objects.requireNonNull(relation.eventTime())
                : Arithmetic.applyInterval(
                        ScalarFunction.SUBTRACT, relation.window().end(), 1);
    }

    /** Returns true if {@code conjunct} is a bound, which the range then implies. */
    boolean tryAddBound(Expression conjunct) {
        if (!(conjunct instanceof Call call && call.arguments().size() == 2)) {
            return false;
        }
        Expression first = call.arguments().getFirst();
        Expression second = call.arguments().getLast();
        return switch (call.function()) {
            case LESS -> tryAddInequality(first, second, 1);
            case LESS_OR_EQUAL -> tryAddInequality(first, second, 0);
            case GREATER -> tryAddInequality(second, first, 1);
            case GREATER_OR_EQUAL -> tryAddInequality(second, first, 0);
            case EQUAL -> tryAddInequality(first, second, 0) && tryAddInequality(second, first, 0);
            default -> false;
        };
    }

    /** Requires an upper bound. */
    void addTolerance(long toleranceNanos) {
        lowerNanos = Math.max(lowerNanos, inclusiveUpperNanos - toleranceNanos);
    }

    boolean isSufficient(boolean asOf) {
        return upperNanos != Long.MAX_VALUE && (asOf || lowerNanos != JoinRange.UNBOUNDED);
    }

    JoinRange toRange(boolean asOf) {
        return new JoinRange(lowerNanos, upperNanos, asOf);
    }

    /** Adds {@code earlier + gapNanos <= later}, if those are times of different inputs. */
    private boolean tryAddInequality(Expression earlier, Expression later, long gapNanos) {
        Long lower = findDifference(earlier, later);
        if (lower != null) {
            lowerNanos = Math.max(lowerNanos, lower + gapNanos);
        }
        Long upper = findDifference(later, earlier);
        if (upper != null) {
            upperNanos = Math.min(upperNanos, upper - gapNanos);
            inclusiveUpperNanos = Math.min(inclusiveUpperNanos, upper);
        }
        return lower != null || upper != null;
    }

    /** Returns the time from a left row to a right row at which {@code leftTime} equals {@code rightTime}. */
    private @Nullable Long findDifference(Expression leftTime, Expression rightTime) {
        Long left = findOffset(leftTime, leftOffsets);
        Long right = findOffset(rightTime, rightOffsets);
        return left == null || right == null ? null : left - right;
    }

    private static Map<Expression, Long> listOffsets(Relation relation) {
        Expression time = buildRowTime(relation);
        long offsetNanos = 0;
        while (time instanceof Call call && isShift(call)) {
            offsetNanos -= getShiftNanos(call);
            time = call.arguments().getFirst();
        }
        WindowColumns window = relation.window();
        return window != null && window.hasConstantSize()
                ? Map.of(
                        time,
                        offsetNanos,
                        window.start(),
                        offsetNanos - window.window().sizeNanos())
                : Map.of(time, offsetNanos);
    }

    private static @Nullable Long findOffset(Expression time, Map<Expression, Long> offsets) {
        if (!(time instanceof Call call && isShift(call))) {
            return offsets.get(time);
        }
        Long offset = findOffset(call.arguments().getFirst(), offsets);
        if (offset == null) {
            return null;
        }
        if (Math.abs((double) offset + (double) getShiftNanos(call)) > MAX_OFFSET_NANOS) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the join shifts an event time by more than 10 years; use a shorter interval");
        }
        return offset + getShiftNanos(call);
    }

    private static long getShiftNanos(Call shift) {
        long nanos = Literals.requireIntervalNanos(shift.arguments().getLast(), "the interval");
        return shift.function() == ScalarFunction.ADD ? nanos : -nanos;
    }
}
