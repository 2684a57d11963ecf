package io.bullpen.session.read;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.RequiredHistory;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.TopNNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.physical.PhysicalOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the history of {@code ROWS} frames, sessions and {@code ASOF} joins, which only the data determines. It tries longer and
 * longer histories, until a replay finds no result that an earlier row could change.
 */
record HistorySearch(Replay replay, @Nullable QueryEntry origin) {
    private static final long MIN_HISTORY_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int GROWTH_FACTOR = 8;

    /** Returns a plan that has the rows of {@code node} at the {@code required} times, and may need fewer source rows. */
    LogicalNode limitHistory(LogicalNode node, TimeRange required) throws InterruptedException {
        TimeRange times = required.intersect(TimeAnalysis.boundOutputTimes(node));
        if (times.isEmpty() || !times.hasEnd()) {
            return node;
        }
        long historyNanos = RequiredHistory.boundFrames(node) != RequiredHistory.UNBOUNDED
                ? Long.MAX_VALUE
                : Math.max(MIN_HISTORY_NANOS, computeMinHistoryNanos(node));
        for (; historyNanos < Long.MAX_VALUE / GROWTH_FACTOR; historyNanos *= GROWTH_FACTOR) {
            long startNanos = times.minus(new TimeRange(0, historyNanos)).firstNanos();
            List<LogicalNode> inputs = new ArrayList<>(node.getInputs());
            if (!replay.skipsRecords(inputs.getLast(), startNanos, origin)) {
                break;
            }
            inputs.add(new FilterNode(
                    inputs.removeLast(), TimeRange.startingAt(startNanos).toPredicate()));
            LogicalNode limited = limitInputs(node.withInputs(inputs), times);
            if (!replay.hasRows(
                    new FilterNode(selectUncertainRows(limited, startNanos), times.toPredicate()), origin)) {
                return limited;
            }
        }
        return limitInputs(node, times);
    }

    private LogicalNode limitInputs(LogicalNode node, TimeRange times) throws InterruptedException {
        List<LogicalNode> inputs = new ArrayList<>();
        for (LogicalNode input : node.getInputs()) {
            inputs.add(limitHistory(input, TimeAnalysis.boundInputTimes(node, inputs.size(), times)));
        }
        return node.withInputs(inputs);
    }

    /** Returns the history that {@code node} needs for any data, or {@code Long.MAX_VALUE} if no search can shorten it. */
    static long computeMinHistoryNanos(LogicalNode node) {
        return switch (node) {
            case OverNode over when over.sessionGapNanos() > 0 -> over.sessionGapNanos();
            case OverNode over ->
                over.getTimeRequirements().frames().stream()
                        .filter(frame -> frame.unit() == Frame.Unit.RANGE || frame.preceding() == Frame.UNBOUNDED)
                        .mapToLong(Frame::preceding)
                        .reduce(0, Math::max);
            case SessionAggregateNode sessions -> sessions.gapNanos();
            case StreamJoinNode join when join.range().asOf() -> 0;
            case ScanNode _,
                    FilterNode _,
                    ProjectNode _,
                    LookupJoinNode _,
                    TableJoinNode _,
                    WindowAggregateNode _,
                    GapFillNode _,
                    LatestNode _,
                    ChangesNode _,
                    TopNNode _,
                    UnionNode _,
                    StreamJoinNode _ -> Long.MAX_VALUE;
        };
    }

    /** Selects the results of {@code node} that an input row before {@code startNanos} could change. */
    static LogicalNode selectUncertainRows(LogicalNode node, long startNanos) {
        return switch (node) {
            case SessionAggregateNode sessions ->
                new FilterNode(node, buildLessThan(sessions.windowStart(), startNanos - 1 + sessions.gapNanos()));
            case OverNode over
            when over.sessionGapNanos() > 0 ->
                selectFramesBelow(
                        over,
                        new AggregateCall(
                                "$session_start",
                                AggregateFunction.FIRST_VALUE,
                                PhysicalOperator.TIME,
                                PhysicalOperator.TIME.type()),
                        Frame.UNBOUNDED,
                        startNanos - 1 + over.sessionGapNanos());
            case OverNode over -> {
                long precedingRows = over.getTimeRequirements().frames().stream()
                        .filter(frame -> frame.unit() == Frame.Unit.ROWS)
                        .mapToLong(Frame::preceding)
                        .reduce(0, Math::max);
                yield selectFramesBelow(
                        over,
                        new AggregateCall("$row_count", AggregateFunction.COUNT, null, SqlType.BIGINT),
                        precedingRows,
                        precedingRows + 1);
            }
            default -> selectUnmatchedRows((StreamJoinNode) node);
        };
    }

    /** The other calls remain, because an error in their arguments removes a row from all frames. */
    private static LogicalNode selectFramesBelow(OverNode over, AggregateCall call, long precedingRows, long limit) {
        List<OverCall> calls = new ArrayList<>(over.calls());
        calls.add(new OverCall(call, new Frame(Frame.Unit.ROWS, precedingRows), 0));
        return new FilterNode(
                new OverNode(over.input(), over.keys(), calls, over.sessionGapNanos()),
                buildLessThan(call.toReference(), limit));
    }

    private static LogicalNode selectUnmatchedRows(StreamJoinNode join) {
        List<NamedExpression> columns = new ArrayList<>();
        Expressions.collectColumns(join.rightKeys())
                .forEach(column -> columns.add(new NamedExpression(column.name(), column)));
        columns.add(new NamedExpression("$match_time", PhysicalOperator.TIME));
        return new FilterNode(
                new StreamJoinNode(
                        join.left(),
                        new ProjectNode(join.right(), columns),
                        join.leftKeys(),
                        join.rightKeys(),
                        join.range(),
                        join.condition(),
                        true),
                new Call(ScalarFunction.IS_NULL, List.of(columns.getLast().toReference()), SqlType.BOOLEAN));
    }

    private static Expression buildLessThan(ColumnReference column, long limit) {
        SqlType type = column.type().kind() == TypeKind.TIMESTAMP ? PhysicalOperator.TIME.type() : column.type();
        return new Call(ScalarFunction.LESS, List.of(column, Literal.of(limit, type)), SqlType.BOOLEAN);
    }
}
