package io.bullpen.dataflow.task;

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
    private final NavigableMap<Long, Double> spanNanosByStep = new TreeMap<>();
    private boolean enabled;
    private long maxSpanNanos = MIN_SPAN_NANOS;
    private long observedStep;

    SpanBudget(long maxStepBytes) {
        this.maxStepBytes = maxStepBytes;
    }

    void setEnabled(boolean enabled) {
        this.enabled = enabled;
    }

    /** Returns the latest end of a step from {@code start}. Only the row budget limits a step from the beginning. */
    Position findLatestEnd(Position start) {
        long startNanos = start.timeNanos();
        boolean limited = enabled && startNanos != Long.MIN_VALUE && startNanos < Long.MAX_VALUE - maxSpanNanos;
        return Position.atTime(limited ? startNanos + maxSpanNanos : Long.MAX_VALUE);
    }

    void startStep(long step, Position start, Position end) {
        spanNanosByStep.put(
                step, start.timeNanos() == Long.MIN_VALUE ? 0 : (double) end.timeNanos() - start.timeNanos());
    }

    /** Takes one task's bytes in {@code step} into account. The busiest task of the latest step decides. */
    void observeStep(long step, long byteCount) {
        spanNanosByStep.headMap(step).clear();
        Double spanNanos = spanNanosByStep.get(step);
        if (spanNanos == null) {
            return;
        }
        double growth = Math.min(MAX_GROWTH, (double) maxStepBytes / Math.max(1, byteCount));
        long fittingNanos = Math.max(MIN_SPAN_NANOS, (long) (spanNanos * growth));
        maxSpanNanos = step == observedStep ? Math.min(maxSpanNanos, fittingNanos) : fittingNanos;
        observedStep = step;
    }
}
