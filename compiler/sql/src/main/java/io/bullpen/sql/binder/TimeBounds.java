package io.bullpen.sql.binder;

import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.JoinRange;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the conditions of a join that bound the event time of the right row relative to that of the left row. */
final class TimeBounds {
    private final Relation left;
    private final Relation right;
    private final long leftLagNanos;
    private long lowerNanos = JoinRange.UNBOUNDED;
    private long upperNanos = JoinRange.UNBOUNDED_FOLLOWING;

    /** Is {@code upperNanos} as if no comparison were strict. A tolerance counts from it. */
    private long inclusiveUpperNanos = JoinRange.UNBOUNDED_FOLLOWING;

    /** {@code leftLagNanos} is the {@link #computeLagNanos lag} of left rows whose window {@code left} does not describe. */
    TimeBounds(Relation left, long leftLagNanos, Relation right) {
        this.leftLagNanos = leftLagNanos;
        this.left = left;
        this.right = right;
    }

    /** Returns the time of the rows of {@code relation}, which for a window result is slightly after its window_time. */
    static Expression buildRowTime(Relation relation) {
        return relation.window() == null
                ? Objects.requireNonNull(relation.eventTime())
                : Arithmetic.applyInterval(
                        ScalarFunction.SUBTRACT, relation.window().end(), 1);
    }

    /** Returns the nanoseconds from the event time column of {@code relation} to the time of its rows. */
    static long computeLagNanos(Relation relation) {
        return Objects.requireNonNullElse(
                ShiftedTime.findDistance(Objects.requireNonNull(relation.eventTime()), buildRowTime(relation)), 0L);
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
        return upperNanos != JoinRange.UNBOUNDED_FOLLOWING && (asOf || lowerNanos != JoinRange.UNBOUNDED);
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
        Long leftOffset = findOffset(leftTime, left);
        Long rightOffset = findOffset(rightTime, right);
        return leftOffset == null || rightOffset == null ? null : leftOffset - leftLagNanos - rightOffset;
    }

    /** Returns the nanoseconds from the time of a row of {@code input} to {@code time}, or null unless they are constant. */
    private static @Nullable Long findOffset(Expression time, Relation input) {
        WindowColumns window = input.window();
        if (window != null && window.hasConstantSize()) {
            Long afterStart = ShiftedTime.findDistance(window.start(), time);
            if (afterStart != null) {
                return afterStart + 1 - window.window().sizeNanos();
            }
        }
        return ShiftedTime.findDistance(buildRowTime(input), time);
    }
}
