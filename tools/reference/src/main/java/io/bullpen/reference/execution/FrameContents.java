package io.bullpen.reference.execution;

import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The arguments of one {@link OverCall} in the current frame of one key. */
final class FrameContents {
    /** Stands for NULL in {@link #values}. */
    private static final Object NULL = new Object();

    private final OverCall call;
    /** Oldest first. An unbounded frame never removes a value, and so keeps only its first. */
    private final Deque<Object> values = new ArrayDeque<>(1);
    /** The sort keys of {@link #values} in a RANGE frame, and null in a ROWS frame. */
    private final @Nullable Deque<Long> times;
    /** Null for the functions that select a value by its position. */
    private final @Nullable RunningAggregate aggregate;

    FrameContents(OverCall call) {
        this.call = call;
        times = call.frame().unit() == Frame.Unit.RANGE ? new ArrayDeque<>(1) : null;
        aggregate = switch (call.aggregate().function()) {
            case FIRST_VALUE, LAST_VALUE, LAG -> null;
            default ->
                isUnbounded()
                        ? RunningAggregate.createGrowing(call.aggregate(), call.alpha())
                        : RunningAggregate.createRemovable(call.aggregate());
        };
    }

    /** Moves the end of the frame to a new row. */
    void appendRow(long timeNanos, @Nullable Object value) {
        if (aggregate != null && value != null) {
            aggregate.addValue(value);
        } else if (aggregate != null) {
            aggregate.addNull();
        }
        if (!isUnbounded() || values.isEmpty()) {
            values.addLast(value == null ? NULL : value);
        }
        if (!isUnbounded()) {
            advanceStart(timeNanos);
        }
    }

    @Nullable
    Object computeResult(@Nullable Object currentValue) {
        return switch (call.aggregate().function()) {
            case FIRST_VALUE -> getOldestValue();
            case LAST_VALUE -> currentValue;
            case LAG -> values.size() > call.frame().preceding() ? getOldestValue() : null;
            default -> Objects.requireNonNull(aggregate).computeResult();
        };
    }

    private void advanceStart(long timeNanos) {
        if (times != null) {
            Frame.StartRange range = call.frame().startRange();
            long precedingNanos = range == null ? call.frame().preceding() : range.precedingNanos();
            times.addLast(
                    range == null
                            ? timeNanos
                            : new WindowCalendar(range.window())
                                    .listWindows(timeNanos)
                                    .getFirst()
                                    .startNanos());
            // The distance between two times can exceed the signed range.
            while (Long.compareUnsigned(times.getLast() - times.getFirst(), precedingNanos) > 0) {
                times.removeFirst();
                removeOldestValue();
            }
        } else if (values.size() - 1 > call.frame().preceding()) {
            removeOldestValue();
        }
    }

    private void removeOldestValue() {
        Object value = getOldestValue();
        values.removeFirst();
        if (value != null && aggregate instanceof RunningAggregate.Removable removable) {
            removable.removeValue(value);
        }
    }

    private @Nullable Object getOldestValue() {
        return NULL.equals(values.getFirst()) ? null : values.getFirst();
    }

    private boolean isUnbounded() {
        return call.frame().preceding() == Frame.UNBOUNDED;
    }
}
