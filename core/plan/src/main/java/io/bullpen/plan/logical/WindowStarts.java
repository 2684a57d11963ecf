package io.bullpen.plan.logical;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.data.SaturatingMath;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import java.util.stream.IntStream;

/**
 * Finds the first whole windows of a query. It lacks the source rows before its start, and so also the later results that
 * its windows and joins would have made of them.
 */
public final class WindowStarts {
    private WindowStarts() {}

    /** Returns true if a window or a join in {@code node} can put the results of a row after that row. */
    static boolean delaysRows(LogicalNode node) {
        return !node.getTimeRequirements().windows().isEmpty()
                || boundJoinLagNanos(node) > 0
                || node.getInputs().stream().anyMatch(WindowStarts::delaysRows);
    }

    /** Returns the least start of a window that {@code node} emits in a query from {@code startNanos}. */
    public static long findMinStartNanos(LogicalNode node, long startNanos) {
        long delayedNanos = startNanos + node.getDelayNanos();
        boolean awaitsInput = node instanceof WindowAggregateNode aggregate
                ? aggregate.awaitsInput()
                : ((RowTopNNode) node).awaitsInput();
        if (!awaitsInput) {
            return delayedNanos;
        }
        long completeNanos = findCompleteNanos(node.getInputs().getFirst(), startNanos);
        WindowGrid windows = new WindowGrid(node.getTimeRequirements().windows().getFirst());
        // The bound is part of the names of later state, which a stored plan can hand over only if they are equal.
        return windows.roundUpToStart(completeNanos) == windows.roundUpToStart(delayedNanos)
                ? delayedNanos
                : completeNanos;
    }

    /** Returns by how much an earlier start suffices to make the input of {@code node} complete at a given time. */
    public static long boundLeadNanos(LogicalNode node) {
        return node.getInputs().stream()
                .mapToLong(input -> input.getTimeRequirements().windows().stream()
                        .map(WindowGrid::new)
                        .mapToLong(WindowGrid::computeMaxLengthNanos)
                        .reduce(
                                addSaturated(boundLeadNanos(input), boundJoinLagNanos(input)),
                                SaturatingMath::addSaturated))
                .reduce(0, Math::max);
    }

    /** Returns the time from which {@code node} lacks no row. */
    private static long findCompleteNanos(LogicalNode node, long startNanos) {
        long completeNanos = startNanos;
        for (int index = 0; index < countRowInputs(node); index++) {
            completeNanos = Math.max(
                    completeNanos,
                    addSaturated(
                            findCompleteNanos(node.getInputs().get(index), startNanos), getJoinLagNanos(node, index)));
        }
        for (Window window : node.getTimeRequirements().windows()) {
            WindowGrid windows = new WindowGrid(window);
            TimeGrid panes = windows.getPanes();
            completeNanos = panes.getStartNanos(windows.findLastEndIndex(panes.getIndex(completeNanos - 1)));
        }
        return completeNanos;
    }

    /** In an outer or ASOF join, a missing right row is a missing match, as it is for any early left row. */
    private static int countRowInputs(LogicalNode node) {
        return ResultTiming.listResultInputs(node).size();
    }

    private static long boundJoinLagNanos(LogicalNode node) {
        return IntStream.range(0, countRowInputs(node))
                .mapToLong(index -> getJoinLagNanos(node, index))
                .reduce(0, Math::max);
    }

    /** Returns how long after a row of one input its result can follow, or 0 if no window would ever be whole. */
    private static long getJoinLagNanos(LogicalNode node, int inputIndex) {
        if (!(node instanceof StreamJoinNode join)) {
            return 0;
        }
        JoinRange range = join.range();
        if (inputIndex == 0) {
            return range.upperNanos() == JoinRange.UNBOUNDED_FOLLOWING ? 0 : range.getDelayNanos();
        }
        return range.lowerNanos() == JoinRange.UNBOUNDED ? 0 : Math.max(-range.lowerNanos(), 0);
    }
}
