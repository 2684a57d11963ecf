package io.bullpen.session.read;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.RowTopNNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A preview, or a range without an end, advances the watermark beyond the newest record to emit its open windows. This removes the
 * other results of that advance: those that rely on the absence of rows at a time that their input has not reached. They are filled
 * windows, unmatched left rows and the results of ASOF joins.
 */
final class OpenEndLimit {
    private final Map<String, Long> newestNanosByStream;
    private int markerCount;

    private OpenEndLimit(Map<String, Long> newestNanosByStream) {
        this.newestNanosByStream = newestNanosByStream;
    }

    /** Reads {@code sources}, which are in the order of the streams of {@code plan}, once more unless it has no such results. */
    static LogicalPlan limitPlan(LogicalPlan plan, List<PreviewSource> sources) throws InterruptedException {
        if (plan.listNodes().stream().noneMatch(node -> node instanceof GapFillNode || awaitsMatches(node))) {
            return plan;
        }
        Map<String, Long> newestNanosByStream = new HashMap<>();
        for (int index = 0; index < sources.size(); index++) {
            newestNanosByStream.put(
                    plan.getStreams().get(index).name(), sources.get(index).findNewestNanos());
        }
        return new LogicalPlan(
                (ProjectNode) new OpenEndLimit(newestNanosByStream).limitNode(plan.root()), plan.columns());
    }

    private static boolean awaitsMatches(LogicalNode node) {
        return node instanceof StreamJoinNode join
                && (join.outer() || join.range().asOf());
    }

    private LogicalNode limitNode(LogicalNode node) {
        List<LogicalNode> inputs =
                node.getInputs().stream().map(this::limitNode).toList();
        return switch (node) {
            case GapFillNode fill -> limitGapFill(fill, (WindowAggregateNode) inputs.getFirst());
            case StreamJoinNode join when awaitsMatches(join) -> limitJoin(join, inputs.getFirst(), inputs.getLast());
            default -> node.withInputs(inputs);
        };
    }

    private LogicalNode limitGapFill(GapFillNode fill, WindowAggregateNode aggregate) {
        var marker = new AggregateCall(createMarkerName(), AggregateFunction.COUNT, null, SqlType.BIGINT);
        var marked = new WindowAggregateNode(
                aggregate.input(),
                aggregate.window(),
                aggregate.keys(),
                aggregate.windowStart(),
                aggregate.windowEnd(),
                Stream.concat(aggregate.calls().stream(), Stream.of(marker)).toList(),
                aggregate.awaitsInput());
        long lastNanos = computeFrontierNanos(fill, Collections.max(newestNanosByStream.values()));
        return limitUnmarkedRows(fill.withInputs(List.of(marked)), marker.toReference(), lastNanos);
    }

    private LogicalNode limitJoin(StreamJoinNode join, LogicalNode left, LogicalNode right) {
        long lastNanos = shiftRightFrontier(join, computeFrontierNanos(join.right(), Long.MAX_VALUE));
        if (join.range().asOf()) {
            return new FilterNode(join.withInputs(List.of(left, right)), buildTimeLimit(lastNanos));
        }
        var marker = new NamedExpression(createMarkerName(), Literal.of(true, SqlType.BOOLEAN));
        return limitUnmarkedRows(
                join.withInputs(List.of(left, addColumn(right, marker))), marker.toReference(), lastNanos);
    }

    private String createMarkerName() {
        return "$has_input_row_" + markerCount++;
    }

    /** {@code joinInput} is a projection below any number of filters. */
    private static LogicalNode addColumn(LogicalNode joinInput, NamedExpression column) {
        return joinInput instanceof ProjectNode project
                ? new ProjectNode(
                        project.input(),
                        Stream.concat(project.columns().stream(), Stream.of(column))
                                .toList())
                : joinInput.withInputs(List.of(addColumn(((FilterNode) joinInput).input(), column)));
    }

    /** Removes the rows of {@code node} after {@code lastNanos} whose {@code marker} is NULL. */
    private static LogicalNode limitUnmarkedRows(LogicalNode node, ColumnReference marker, long lastNanos) {
        var isUnmarked = new Call(ScalarFunction.IS_NULL, List.of(marker), SqlType.BOOLEAN);
        var isMarked = new Call(ScalarFunction.NOT, List.of(isUnmarked), SqlType.BOOLEAN);
        return new FilterNode(
                node, new Call(ScalarFunction.OR, List.of(buildTimeLimit(lastNanos), isMarked), SqlType.BOOLEAN));
    }

    private static Expression buildTimeLimit(long lastNanos) {
        return new TimeRange(Long.MIN_VALUE, lastNanos).toPredicate();
    }

    /**
     * Returns the time up to which the records so far give all results of {@code node}, including open windows.
     *
     * @param finishedNanos the frontier of an input that has reached the upper time bound of its predicates
     */
    private long computeFrontierNanos(LogicalNode node, long finishedNanos) {
        List<Long> inputs = node.getInputs().stream()
                .map(input -> computeFrontierNanos(input, finishedNanos))
                .toList();
        long frontierNanos = switch (node) {
            case ScanNode scan ->
                Objects.requireNonNull(newestNanosByStream.get(scan.table().name()));
            case WindowAggregateNode aggregate -> computeLastWindowNanos(aggregate.window(), inputs.getFirst());
            case RowTopNNode topN -> computeLastWindowNanos(topN.window(), inputs.getFirst());
            case SessionAggregateNode sessions -> addSaturated(inputs.getFirst(), sessions.gapNanos());
            case StreamJoinNode join ->
                Math.min(shiftLeftFrontier(join, inputs.getFirst()), shiftRightFrontier(join, inputs.getLast()));
            default -> Collections.min(inputs);
        };
        return frontierNanos >= TimeAnalysis.boundOutputTimes(node).lastNanos()
                ? Math.max(frontierNanos, finishedNanos)
                : frontierNanos;
    }

    /** Returns the last result time of {@code join} that no left row after {@code frontierNanos} affects. */
    private static long shiftLeftFrontier(StreamJoinNode join, long frontierNanos) {
        return addSaturated(
                frontierNanos,
                awaitsMatches(join)
                        ? join.range().getDelayNanos()
                        : Math.max(join.range().lowerNanos(), 0));
    }

    /** Returns the last result time of {@code join} that no right row after {@code frontierNanos} affects. */
    private static long shiftRightFrontier(StreamJoinNode join, long frontierNanos) {
        return addSaturated(frontierNanos, Math.max(-join.range().upperNanos(), 0));
    }

    /** Returns the result time of the last window that begins by {@code timeNanos}. */
    private static long computeLastWindowNanos(Window window, long timeNanos) {
        WindowGrid grid = new WindowGrid(window);
        long lengthNanos = grid.computeMaxLengthNanos();
        // The frontier of an empty or finished input has no window within the range of a long.
        if (timeNanos < Long.MIN_VALUE + lengthNanos || timeNanos > Long.MAX_VALUE - lengthNanos) {
            return timeNanos;
        }
        return grid.getPanes()
                        .getStartNanos(grid.findLastEndIndex(grid.getPanes().getIndex(timeNanos)))
                - 1;
    }
}
