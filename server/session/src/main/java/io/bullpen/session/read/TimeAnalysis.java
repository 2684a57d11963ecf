package io.bullpen.session.read;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.ZoneDatabase;
import io.bullpen.functions.TimeFunctions;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.RequiredHistory;
import io.bullpen.plan.logical.RowTopNNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.StreamTable;
import java.time.Instant;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Derives from the predicates of a plan which event times its results can have, and which source rows they depend on. */
public final class TimeAnalysis {
    private TimeAnalysis() {}

    /** Returns true if a predicate in {@code plan} bounds an event time, or if the plan has no result at any time. */
    public static boolean hasTimeBound(LogicalPlan plan) {
        // A predicate that no row satisfies only removes its own branch of a union or join.
        return boundOutputTimes(plan.root()).isEmpty()
                || plan.listNodes(FilterNode.class).stream()
                        .map(TimeAnalysis::boundPredicateTimes)
                        .anyMatch(times -> !times.isEmpty() && !times.equals(TimeRange.ALL));
    }

    /** Returns the value of result column {@code index} minus the event time of its row, if that is the same in every row. */
    public static OptionalLong findColumnOffset(LogicalPlan plan, int index) {
        Expression value = plan.root().columns().get(index).expression();
        TimeRange offset = value.type().kind() == TypeKind.TIMESTAMP
                ? boundOffset(value, plan.root().input(), TimeRange.ALL)
                : TimeRange.ALL;
        return offset.firstNanos() == offset.lastNanos() ? OptionalLong.of(offset.firstNanos()) : OptionalLong.empty();
    }

    private static TimeRange boundPredicateTimes(FilterNode filter) {
        return boundTimes(TimeConditions.removeUnusedOperands(filter.predicate()), true, filter.input());
    }

    /**
     * Returns a plan with the results of {@code node} at the {@code required} times, whose operators receive no other rows. Those may
     * derive from a partial window or frame, so their evaluation errors are not the query's.
     */
    static LogicalNode restrictInputTimes(LogicalNode node, TimeRange required) {
        TimeRange times = required.intersect(boundOutputTimes(node));
        List<LogicalNode> inputs = new ArrayList<>();
        for (LogicalNode input : node.getInputs()) {
            TimeRange inputTimes = boundRequiredInputTimes(node, inputs.size(), times);
            LogicalNode restricted = restrictInputTimes(input, inputTimes);
            // A projection reports no error by itself, and GAP_FILL must directly follow its aggregate.
            boolean needsFilter =
                    !inputTimes.equals(TimeRange.ALL) && !(node instanceof ProjectNode || node instanceof GapFillNode);
            inputs.add(needsFilter ? new FilterNode(restricted, inputTimes.toPredicate()) : restricted);
        }
        return node.withInputs(inputs);
    }

    /** Is {@link #boundInputTimes}, narrowed to the bounds of the windows that have results at {@code times}. */
    static TimeRange boundRequiredInputTimes(LogicalNode node, int inputIndex, TimeRange times) {
        return boundInputTimes(node, inputIndex, times)
                .intersect(
                        switch (node) {
                            case WindowAggregateNode aggregate -> boundWholeWindows(aggregate.window(), times);
                            case RowTopNNode topN -> boundWholeWindows(topN.window(), times);
                            default -> TimeRange.ALL;
                        });
    }

    /** Bounds the times within the windows whose results are at {@code resultTimes}. */
    private static TimeRange boundWholeWindows(Window window, TimeRange resultTimes) {
        if (resultTimes.isEmpty()) {
            return resultTimes;
        }
        WindowGrid grid = new WindowGrid(window);
        // An earlier window may start outside the range of a long.
        long minNanos = Long.MIN_VALUE + grid.computeMaxLengthNanos();
        return new TimeRange(
                resultTimes.firstNanos() > minNanos
                        ? grid.findResultStartNanos(resultTimes.firstNanos())
                        : Long.MIN_VALUE,
                resultTimes.hasEnd() && resultTimes.lastNanos() > minNanos
                        ? grid.getPanes().getStartNanos(grid.getPanes().getIndex(resultTimes.lastNanos() + 1)) - 1
                        : Long.MAX_VALUE);
    }

    /** Bounds the event times of the rows that {@code node} produces from any input. */
    public static TimeRange boundOutputTimes(LogicalNode node) {
        List<TimeRange> inputs = IntStream.range(0, node.getInputs().size())
                .mapToObj(index -> boundOutputTimes(node.getInputs().get(index)).minus(boundInputShift(node, index)))
                .toList();
        return switch (node) {
            case FilterNode filter -> inputs.getFirst().intersect(boundPredicateTimes(filter));
            case UnionNode _ -> inputs.stream().reduce(TimeRange.EMPTY, TimeRange::span);
            case StreamJoinNode join when join.outer() -> inputs.getFirst();
            case ScanNode _,
                    ProjectNode _,
                    LookupJoinNode _,
                    TableJoinNode _,
                    OverNode _,
                    WindowAggregateNode _,
                    SessionAggregateNode _,
                    GapFillNode _,
                    RowTopNNode _,
                    WindowTopNNode _,
                    LatestNode _,
                    ChangesNode _,
                    StreamJoinNode _ -> inputs.stream().reduce(TimeRange.ALL, TimeRange::intersect);
        };
    }

    /** Returns, by stream name, the times outside of which no source row affects the output of {@code node}. */
    static Map<String, TimeRange> boundSourceTimes(LogicalNode node) {
        Map<String, TimeRange> timesByStream = new TreeMap<>();
        collectSourceTimes(node, TimeRange.ALL, timesByStream);
        return timesByStream;
    }

    private static void collectSourceTimes(LogicalNode node, TimeRange required, Map<String, TimeRange> timesByStream) {
        TimeRange times = required.intersect(boundOutputTimes(node));
        if (node instanceof ScanNode scan) {
            timesByStream.merge(scan.table().name(), times, TimeRange::span);
        }
        for (int index = 0; index < node.getInputs().size(); index++) {
            collectSourceTimes(node.getInputs().get(index), boundInputTimes(node, index, times), timesByStream);
        }
    }

    /** Bounds the times of the rows in one input of {@code node} that affect its results at {@code outputTimes}. */
    static TimeRange boundInputTimes(LogicalNode node, int inputIndex, TimeRange outputTimes) {
        TimeRange times = outputTimes.plus(boundInputShift(node, inputIndex));
        return node instanceof OverNode || node instanceof SessionAggregateNode || node instanceof ChangesNode
                ? times.minus(new TimeRange(0, RequiredHistory.boundFrames(node)))
                : times;
    }

    /** Bounds the time of an input row minus that of its result. Of a frame or a session, only the last row counts. */
    private static TimeRange boundInputShift(LogicalNode node, int inputIndex) {
        return switch (node) {
            case WindowAggregateNode aggregate -> boundWindowShift(aggregate.window());
            case RowTopNNode topN -> boundWindowShift(topN.window());
            // A change of a reference table revises rows of any age.
            case ChangesNode changes ->
                new TimeRange(changes.listRevisingTables().isEmpty() ? -changes.intervalNanos() : Long.MIN_VALUE, 0);
            case LatestNode _ -> new TimeRange(Long.MIN_VALUE, 0);
            case SessionAggregateNode _, GapFillNode _ ->
                new TimeRange(-node.getTimeRequirements().idleNanos(), 0);
            case StreamJoinNode join -> {
                JoinRange range = join.range();
                long delayNanos = range.getDelayNanos();
                TimeRange left =
                        TimeRange.ZERO.minus(new TimeRange(join.outer() || range.asOf() ? delayNanos : 0, delayNanos));
                yield inputIndex == 0
                        ? left
                        : left.plus(new TimeRange(range.lowerNanos(), range.upperNanos()))
                                .intersect(new TimeRange(Long.MIN_VALUE, 0));
            }
            case ScanNode _,
                    FilterNode _,
                    ProjectNode _,
                    LookupJoinNode _,
                    TableJoinNode _,
                    UnionNode _,
                    OverNode _,
                    WindowTopNNode _ -> TimeRange.ZERO;
        };
    }

    private static TimeRange boundWindowShift(Window window) {
        return new TimeRange(1 - new WindowGrid(window).computeMaxLengthNanos(), 0);
    }

    /** Bounds the times of the rows of {@code input} for which {@code predicate} has {@code value}. */
    private static TimeRange boundTimes(Expression predicate, boolean value, LogicalNode input) {
        if (TimeConditions.isConstant(predicate)) {
            return Objects.equals(TimeConditions.evaluateConstant(predicate), value) ? TimeRange.ALL : TimeRange.EMPTY;
        }
        if (!(predicate instanceof Call(ScalarFunction function, List<Expression> operands, var _))) {
            return TimeRange.ALL;
        }
        return switch (function) {
            case NOT -> boundTimes(operands.getFirst(), !value, input);
            case AND, OR ->
                operands.stream()
                        .map(operand -> boundTimes(operand, value, input))
                        .reduce(value == (function == ScalarFunction.AND) ? TimeRange::intersect : TimeRange::span)
                        .orElseThrow();
            case COALESCE ->
                operands.stream()
                        .map(operand -> boundTimes(operand, value, input))
                        .reduce(TimeRange.EMPTY, TimeRange::span);
            case CASE -> boundBranches(operands, value, input);
            case LESS -> boundComparison(operands, boundDifference(0, !value), input);
            case LESS_OR_EQUAL -> boundComparison(operands, boundDifference(1, !value), input);
            case GREATER -> boundComparison(operands, boundDifference(1, value), input);
            case GREATER_OR_EQUAL -> boundComparison(operands, boundDifference(0, value), input);
            case EQUAL, IN ->
                value
                        ? operands.stream()
                                .skip(1)
                                .map(other ->
                                        boundComparison(List.of(operands.getFirst(), other), TimeRange.ZERO, input))
                                .reduce(TimeRange.EMPTY, TimeRange::span)
                        : TimeRange.ALL;
            default -> TimeRange.ALL;
        };
    }

    /** Is {@link #boundTimes} for the {@code operands} of a {@code CASE}. */
    private static TimeRange boundBranches(List<Expression> operands, boolean value, LogicalNode input) {
        TimeRange times = boundTimes(operands.getLast(), value, input);
        for (int index = 0; index + 1 < operands.size(); index += 2) {
            times = times.span(boundTimes(operands.get(index), true, input)
                    .intersect(boundTimes(operands.get(index + 1), value, input)));
        }
        return times;
    }

    private static TimeRange boundDifference(long thresholdNanos, boolean reachesThreshold) {
        return reachesThreshold
                ? TimeRange.startingAt(thresholdNanos)
                : new TimeRange(Long.MIN_VALUE, thresholdNanos - 1);
    }

    /** Bounds the times of the rows of {@code input} in which the first of two {@code operands} minus the second is in {@code difference}. */
    private static TimeRange boundComparison(List<Expression> operands, TimeRange difference, LogicalNode input) {
        Expression left = operands.getFirst();
        Expression right = operands.getLast();
        if (left.type().kind() != TypeKind.TIMESTAMP) {
            return TimeRange.ALL;
        }
        return boundByValue(left, boundValue(right).plus(difference), input)
                .intersect(boundByValue(right, boundValue(left).minus(difference), input));
    }

    /** Bounds the times of the rows of {@code input} in which {@code time} is one of {@code values}. */
    private static TimeRange boundByValue(Expression time, TimeRange values, LogicalNode input) {
        TimeRange offsets = boundOffset(time, input, TimeRange.ALL);
        TimeRange times = values.minus(offsets);
        // The offset of a time zone varies, but only its values near an end of the range can move that end.
        if (!times.isEmpty() && times.firstNanos() != Long.MIN_VALUE) {
            TimeRange nearStart = new TimeRange(values.firstNanos(), values.firstNanos()).minus(offsets);
            times = times.intersect(
                    TimeRange.startingAt(values.firstNanos()).minus(boundOffset(time, input, nearStart)));
        }
        if (!times.isEmpty() && times.hasEnd()) {
            TimeRange nearEnd = new TimeRange(values.lastNanos(), values.lastNanos()).minus(offsets);
            times = times.intersect(
                    new TimeRange(Long.MIN_VALUE, values.lastNanos()).minus(boundOffset(time, input, nearEnd)));
        }
        return times;
    }

    private static TimeRange boundValue(Expression expression) {
        if (!Expressions.collectColumns(expression).isEmpty()) {
            return TimeRange.ALL;
        }
        return TimeConditions.evaluateConstant(expression) instanceof Long nanos
                ? new TimeRange(nanos, nanos)
                : TimeRange.EMPTY;
    }

    /** Bounds the value of the timestamp {@code time} in a row of {@code node} at {@code times}, minus the event time of that row. */
    private static TimeRange boundOffset(Expression time, LogicalNode node, TimeRange times) {
        if (!(time instanceof Call(ScalarFunction function, List<Expression> operands, SqlType type))) {
            return time instanceof ColumnReference column ? boundColumnOffset(column, node, times) : TimeRange.ALL;
        }
        return switch (function) {
            case ADD -> boundOffset(operands.getFirst(), node, times).plus(boundValue(operands.getLast()));
            case SUBTRACT -> boundOffset(operands.getFirst(), node, times).minus(boundValue(operands.getLast()));
            case CAST, TRY_CAST ->
                type.kind() == TypeKind.TIMESTAMP
                        ? boundOffset(operands.getFirst(), node, times)
                                .minus(new TimeRange(0, type.getResolutionNanos() - 1))
                        : TimeRange.ALL;
            case FROM_UTC_TIMESTAMP -> {
                TimeRange offsets = boundOffset(operands.getFirst(), node, times);
                yield offsets.plus(boundZoneOffset(operands.getLast(), times.plus(offsets)));
            }
            case DATE_TRUNC ->
                boundOffset(operands.getLast(), node, times)
                        .minus(RequiredHistory.findUnitDuration(operands.getFirst())
                                .map(unit -> new TimeRange(0, unit.toNanos() - 1))
                                .orElse(TimeRange.ALL));
            default -> TimeRange.ALL;
        };
    }

    /** Bounds the offset from UTC of the time zone {@code zone} at {@code instants}. */
    private static TimeRange boundZoneOffset(Expression zone, TimeRange instants) {
        ZoneRules rules = ZoneDatabase.getRules(TimeFunctions.parseZone(String.valueOf(((Literal) zone).text())));
        Instant last = Instant.EPOCH.plusNanos(instants.lastNanos());
        TimeRange offsets = TimeRange.EMPTY;
        for (Instant instant = Instant.EPOCH.plusNanos(instants.firstNanos()); !instant.isAfter(last); ) {
            long offsetNanos = TimeUnit.SECONDS.toNanos(rules.getOffset(instant).getTotalSeconds());
            offsets = offsets.span(new TimeRange(offsetNanos, offsetNanos));
            ZoneOffsetTransition transition = rules.nextTransition(instant);
            instant = transition == null ? Instant.MAX : transition.getInstant();
        }
        return offsets;
    }

    private static TimeRange boundColumnOffset(ColumnReference column, LogicalNode node, TimeRange times) {
        if (column.equals(PhysicalOperator.TIME)) {
            return TimeRange.ZERO;
        }
        TimeRange windowEnd = new TimeRange(1, 1);
        return switch (node) {
            case ScanNode(StreamTable table) ->
                table.columns().get(table.timeColumnIndex()).name().equals(column.name())
                        ? TimeRange.ZERO
                        : TimeRange.ALL;
            case ProjectNode project -> boundNamedOffset(column, project.columns(), node, times);
            case WindowAggregateNode aggregate
            when column.equals(aggregate.windowStart()) -> boundStartOffset(aggregate.window());
            case WindowAggregateNode aggregate ->
                column.equals(aggregate.windowEnd())
                        ? windowEnd
                        : boundNamedOffset(column, aggregate.keys(), node, times);
            case SessionAggregateNode sessions
            when column.equals(sessions.windowStart()) -> new TimeRange(Long.MIN_VALUE, 0);
            case SessionAggregateNode sessions ->
                column.equals(sessions.windowEnd())
                        ? windowEnd
                        : boundNamedOffset(column, sessions.keys(), node, times);
            case ChangesNode changes -> column.equals(changes.changeTime()) ? windowEnd : TimeRange.ALL;
            case LatestNode _ -> TimeRange.ALL;
            case RowTopNNode topN when column.equals(topN.windowStart()) -> boundStartOffset(topN.window());
            case RowTopNNode topN when column.equals(topN.windowEnd()) -> windowEnd;
            case GapFillNode fill
            when column.equals(fill.getAggregate().windowStart())
                    || column.equals(fill.getAggregate().windowEnd()) -> boundColumnOffset(column, fill.input(), times);
            case UnionNode union ->
                union.inputs().stream()
                        .map(input -> boundColumnOffset(column, input, times))
                        .reduce(TimeRange.EMPTY, TimeRange::span);
            // The input of a join that lacks the column does not bound it.
            case FilterNode _,
                    LookupJoinNode _,
                    TableJoinNode _,
                    OverNode _,
                    GapFillNode _,
                    RowTopNNode _,
                    WindowTopNNode _,
                    StreamJoinNode _ ->
                IntStream.range(0, node.getInputs().size())
                        .mapToObj(index -> boundColumnOffset(
                                        column, node.getInputs().get(index), times.plus(boundInputShift(node, index)))
                                .plus(boundInputShift(node, index)))
                        .filter(offset -> !offset.isEmpty())
                        .reduce(TimeRange.ALL, TimeRange::intersect);
        };
    }

    private static TimeRange boundNamedOffset(
            ColumnReference column, List<NamedExpression> definitions, LogicalNode node, TimeRange times) {
        return definitions.stream()
                .filter(definition -> definition.name().equals(column.name()))
                .map(definition -> boundOffset(
                                definition.expression(),
                                node.getInputs().getFirst(),
                                times.plus(boundInputShift(node, 0)))
                        .plus(boundInputShift(node, 0)))
                .findFirst()
                .orElse(TimeRange.ALL);
    }

    private static TimeRange boundStartOffset(Window window) {
        TimeRange shift = boundWindowShift(window);
        boolean hasConstantSize = window.timeZone() == null && window.kind() != Window.Kind.CUMULATE;
        return hasConstantSize ? new TimeRange(shift.firstNanos(), shift.firstNanos()) : shift;
    }
}
