package io.bullpen.session.read;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.data.Position;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.runtime.Step;
import java.util.Optional;

/**
 * Divides the event time of a preview into steps. A step is at most one slide long, because a row can be in 100,000
 * overlapping windows, and a longer step would hold all of their results at once. Times without rows are skipped.
 */
final class PreviewSteps {
    private static final long MAX_SPAN_NANOS = Long.MAX_VALUE / 4;

    private final long startNanos;
    private final long endNanos;
    private final long windowSpanNanos;
    private final long maxStepNanos;
    private long timeNanos = Long.MIN_VALUE;
    /** The time by which every window of the rows so far has ended. */
    private long drainedNanos = Long.MIN_VALUE;

    PreviewSteps(LogicalPlan plan, long startNanos, long endNanos) {
        this.startNanos = startNanos;
        this.endNanos = endNanos;
        // A change of a joined table revises the rows of LATEST at any later time.
        boolean revisesRows = plan.listNodes(ChangesNode.class).stream()
                .anyMatch(changes -> !changes.listRevisingTables().isEmpty());
        windowSpanNanos = revisesRows ? Long.MAX_VALUE : computeSpanNanos(plan);
        maxStepNanos = plan.getTimeRequirements().windows().stream()
                .mapToLong(Window::slideNanos)
                .min()
                .orElse(MAX_SPAN_NANOS);
    }

    /** Returns the longest time between a row and the result that a window or a join holds it for. */
    static long computeSpanNanos(LogicalPlan plan) {
        return Math.min(
                MAX_SPAN_NANOS,
                plan.getTimeRequirements().windows().stream()
                                .map(WindowGrid::new)
                                .mapToLong(WindowGrid::computeMaxLengthNanos)
                                .sum()
                        + plan.getTimeRequirements().idleNanos()
                        + plan.root().getDelayNanos());
    }

    /**
     * Returns the next step, or nothing until there are more rows or a higher watermark.
     *
     * @param nextRowNanos the lowest time of a pending row, or {@code Long.MAX_VALUE} if there is none
     */
    Optional<Step> takeStep(long nextRowNanos, long watermarkNanos) {
        long firstNanos = timeNanos < drainedNanos ? timeNanos : nextRowNanos;
        if (firstNanos >= Math.min(watermarkNanos, endNanos)) {
            return Optional.empty();
        }
        Position start = Position.atTime(Math.max(timeNanos, startNanos));
        timeNanos = Math.min(watermarkNanos, addSaturated(firstNanos, maxStepNanos));
        if (nextRowNanos < timeNanos) {
            drainedNanos = addSaturated(timeNanos, windowSpanNanos);
        }
        return Optional.of(new Step(start, Position.atTime(timeNanos), false));
    }
}
