package io.bullpen.session.read;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.RowTopNNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import java.util.List;

/**
 * A preview, or a range without an end, advances the watermark beyond the newest record to emit its open windows. This removes the
 * other results of that advance: filled windows that have not begun, and left rows of a join whose matches may still arrive.
 */
record OpenEndLimit(long newestNanos) {
    /** Reads {@code sources} once more, unless {@code plan} has no such results. */
    static LogicalPlan limitPlan(LogicalPlan plan, List<PreviewSource> sources) throws InterruptedException {
        if (plan.listNodes().stream().noneMatch(node -> node instanceof GapFillNode || awaitsMatches(node))) {
            return plan;
        }
        long newestNanos = Long.MIN_VALUE;
        for (PreviewSource source : sources) {
            newestNanos = Math.max(newestNanos, source.findNewestNanos());
        }
        return new LogicalPlan((ProjectNode) new OpenEndLimit(newestNanos).limitNode(plan.root()), plan.columns());
    }

    private static boolean awaitsMatches(LogicalNode node) {
        return node instanceof StreamJoinNode join
                && (join.outer() || join.range().asOf())
                && join.range().getDelayNanos() > 0;
    }

    private LogicalNode limitNode(LogicalNode node) {
        LogicalNode limited =
                node.withInputs(node.getInputs().stream().map(this::limitNode).toList());
        return node instanceof GapFillNode || awaitsMatches(node)
                ? new FilterNode(limited, new TimeRange(Long.MIN_VALUE, computeLastNanos(node)).toPredicate())
                : limited;
    }

    /** Returns the time of the last result of {@code node} that the records so far determine, including open windows. */
    private long computeLastNanos(LogicalNode node) {
        long inputNanos = node.getInputs().stream()
                .mapToLong(this::computeLastNanos)
                .max()
                .orElse(newestNanos);
        return switch (node) {
            case WindowAggregateNode aggregate -> computeLastWindowNanos(aggregate.window(), inputNanos);
            case RowTopNNode topN -> computeLastWindowNanos(topN.window(), inputNanos);
            case SessionAggregateNode sessions -> addSaturated(inputNanos, sessions.gapNanos());
            case StreamJoinNode join when awaitsMatches(join) -> computeLastNanos(join.right());
            default -> inputNanos;
        };
    }

    private static long computeLastWindowNanos(Window window, long timeNanos) {
        WindowGrid grid = new WindowGrid(window);
        return window.kind() == Window.Kind.TUMBLE && timeNanos != Long.MIN_VALUE
                ? grid.getPanes().getStartNanos(grid.getPanes().getIndex(timeNanos) + 1) - 1
                : addSaturated(timeNanos, grid.computeMaxLengthNanos() - 1);
    }
}
