package io.bullpen.reference.execution;

import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import java.util.List;

/** Follows the last source row before a query's start through its plan, to find the windows that would have held it. */
final class MissingRows {
    private MissingRows() {}

    /** Returns the least start of an emitted window over {@code input}. See {@link WindowAggregateNode#awaitsInput}. */
    static long findMinWindowStart(LogicalNode input, boolean awaitsInput, long startNanos) {
        return awaitsInput && startNanos != Long.MIN_VALUE
                ? findLastResultTime(input, startNanos - 1) + 1
                : startNanos + input.getDelayNanos();
    }

    private static long findLastResultTime(LogicalNode node, long sourceNanos) {
        List<Long> inputTimes = (node instanceof UnionNode union ? union.listResultInputs() : node.getInputs())
                .stream().map(input -> findLastResultTime(input, sourceNanos)).toList();
        if (node instanceof StreamJoinNode join) {
            return findLastJoinTime(join, inputTimes.getFirst(), inputTimes.getLast());
        }
        long inputNanos = inputTimes.stream().reduce(sourceNanos, Math::max);
        return node.getTimeRequirements().windows().stream()
                .flatMap(window -> new WindowCalendar(window).listWindows(inputNanos).stream())
                .mapToLong(bounds -> bounds.endNanos() - 1)
                .reduce(inputNanos, Math::max);
    }

    private static long findLastJoinTime(StreamJoinNode join, long leftNanos, long rightNanos) {
        JoinRange range = join.range();
        if (join.outer() || range.asOf()) {
            return leftNanos + range.getDelayNanos();
        }
        long lastNanos = Math.max(leftNanos, rightNanos);
        if (range.upperNanos() != JoinRange.UNBOUNDED_FOLLOWING) {
            lastNanos = Math.max(lastNanos, leftNanos + range.upperNanos());
        }
        return range.lowerNanos() == JoinRange.UNBOUNDED
                ? lastNanos
                : Math.max(lastNanos, rightNanos - range.lowerNanos());
    }
}
