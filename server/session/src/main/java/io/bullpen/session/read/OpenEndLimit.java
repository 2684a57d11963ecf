package io.bullpen.session.read;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.cluster.control.ClusterControl;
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
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A preview, or a range without an end, advances the watermark beyond the newest record to emit its open windows. This removes the
 * other results of that advance: those that rely on the absence of rows at a time that their input has not reached. They are filled
 * windows, unmatched left rows and the results of ASOF joins. A filled window is like any open window, so it needs only the newest record.
 * The joins need the watermark of their right input.
 */
final class OpenEndLimit {
    private final Map<String, StreamFrontier> frontiersByStream;
    private int markerCount;

    private OpenEndLimit(Map<String, StreamFrontier> frontiersByStream) {
        this.frontiersByStream = frontiersByStream;
    }

    /** Reads {@code sources}, which are in the order of the streams of {@code plan}, once more unless it has no such results. */
    static LogicalPlan limitPlan(
            LogicalPlan plan, List<PreviewSource> sources, ClusterControl control, Consumer<String> notices)
            throws InterruptedException {
        if (plan.listNodes().stream().noneMatch(node -> node instanceof GapFillNode || awaitsMatches(node))) {
            return plan;
        }
        Set<String> awaitedStreams = listAwaitedStreams(plan);
        Map<String, StreamFrontier> frontiersByStream = new HashMap<>();
        for (int index = 0; index < sources.size(); index++) {
            String stream = plan.getStreams().get(index).name();
            StreamFrontier frontier = sources.get(index).findFrontier(control);
            frontiersByStream.put(stream, frontier);
            if (awaitedStreams.contains(stream) && frontier.lowestWatermark() != null) {
                notices.accept(describeWatermark(stream, frontier.lowestWatermark()));
            }
        }
        return new LogicalPlan(
                (ProjectNode) new OpenEndLimit(frontiersByStream).limitNode(plan.root()), plan.columns());
    }

    /** Returns the streams in the right input of a left or ASOF join. */
    static Set<String> listAwaitedStreams(LogicalPlan plan) {
        return plan.listNodes(StreamJoinNode.class).stream()
                .filter(OpenEndLimit::awaitsMatches)
                .flatMap(join -> listStreams(join.right()))
                .collect(Collectors.toSet());
    }

    private static Stream<String> listStreams(LogicalNode node) {
        return node instanceof ScanNode scan
                ? Stream.of(scan.table().name())
                : node.getInputs().stream().flatMap(OpenEndLimit::listStreams);
    }

    private static String describeWatermark(String stream, SourcePoint lowest) {
        return "as in a standing query, unmatched rows and ASOF results wait for \"%s\", whose partition %d has %s"
                .formatted(
                        stream,
                        lowest.partition(),
                        lowest.watermarkNanos() == Long.MIN_VALUE
                                ? "no watermark; produce a record or a heartbeat, or set 'idle-timeout'"
                                : "the watermark " + ValueText.formatTimestamp(lowest.watermarkNanos()));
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
        long newestNanos = frontiersByStream.values().stream()
                .mapToLong(StreamFrontier::newestNanos)
                .max()
                .orElseThrow();
        long lastNanos = computeFrontierNanos(fill, newestNanos, StreamFrontier::newestNanos);
        return limitUnmarkedRows(fill.withInputs(List.of(marked)), marker.toReference(), lastNanos);
    }

    private LogicalNode limitJoin(StreamJoinNode join, LogicalNode left, LogicalNode right) {
        long lastNanos = shiftRightFrontier(
                join, computeFrontierNanos(join.right(), Long.MAX_VALUE, StreamFrontier::getFinalNanos));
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
     * @param streamTime gives the frontier of a stream, except in the right input of a join that awaits matches
     */
    private long computeFrontierNanos(LogicalNode node, long finishedNanos, ToLongFunction<StreamFrontier> streamTime) {
        List<Long> inputs = new ArrayList<>();
        for (LogicalNode input : node.getInputs()) {
            boolean isAwaited = awaitsMatches(node) && !inputs.isEmpty();
            inputs.add(
                    computeFrontierNanos(input, finishedNanos, isAwaited ? StreamFrontier::getFinalNanos : streamTime));
        }
        long frontierNanos = switch (node) {
            case ScanNode scan ->
                streamTime.applyAsLong(Objects.requireNonNull(
                        frontiersByStream.get(scan.table().name())));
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
