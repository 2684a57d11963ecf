package io.bullpen.dataflow.step;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.data.Position;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Limits the event time that a step spans, for a plan with overlapping windows. These have results at every slide without
 * new rows, so after a jump of the watermark the row budget does not bound the output of a step.
 */
final class SpanBudget {
    private static final long MIN_SPAN_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_GROWTH = 4;

    private final long maxStepBytes;
    private final NavigableMap<Long, Span> spansByStep = new TreeMap<>();
    private boolean enabled;
    private long maxSpanNanos = MIN_SPAN_NANOS;
    /** The limit from the first row of a step on. A step without rows or output resets it. */
    private long rowSpanNanos = MIN_SPAN_NANOS;

    private long lastStepWithRows;
    private long observedStep;

    private record Span(double nanos, boolean hasRows) {}

    SpanBudget(long maxStepBytes) {
        this.maxStepBytes = maxStepBytes;
    }

    void setEnabled(boolean enabled) {
        this.enabled = enabled;
    }

    /** Returns the latest end of a step from {@code start}, given the lowest event time of a buffered row. */
    Position findLatestEnd(Position start, long firstRowNanos) {
        if (!enabled) {
            return Position.atTime(Long.MAX_VALUE);
        }
        long startNanos = start.timeNanos();
        long endNanos = addSaturated(Math.max(startNanos, firstRowNanos), rowSpanNanos);
        // Before the first row there is no state, and so no output.
        return Position.atTime(
                startNanos == Long.MIN_VALUE ? endNanos : Math.min(endNanos, addSaturated(startNanos, maxSpanNanos)));
    }

    void startStep(long step, Position start, Position end, long firstRowNanos) {
        boolean hasRows = firstRowNanos <= end.timeNanos();
        long startNanos = hasRows ? Math.max(start.timeNanos(), firstRowNanos) : start.timeNanos();
        spansByStep.put(
                step, new Span(startNanos == Long.MIN_VALUE ? 0 : (double) end.timeNanos() - startNanos, hasRows));
        if (hasRows) {
            lastStepWithRows = step;
            maxSpanNanos = rowSpanNanos;
        }
    }

    /** Takes one task's bytes in {@code step} into account. The busiest task of the latest step decides. */
    void observeStep(long step, long byteCount) {
        spansByStep.headMap(step).clear();
        Span span = spansByStep.get(step);
        if (span == null) {
            return;
        }
        boolean silent = byteCount == 0 && !span.hasRows();
        if (silent && step < lastStepWithRows) {
            return;
        }
        double growth = Math.min(MAX_GROWTH, (double) maxStepBytes / Math.max(1, byteCount));
        long fittingNanos = Math.max(MIN_SPAN_NANOS, (long) (span.nanos() * growth));
        maxSpanNanos = step == observedStep ? Math.min(maxSpanNanos, fittingNanos) : fittingNanos;
        rowSpanNanos = silent ? MIN_SPAN_NANOS : maxSpanNanos;
        observedStep = step;
    }
}
