package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.functions.aggregate.Aggregates;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.table.Definition;
import io.bullpen.sql.FrameCall;
import io.bullpen.usercode.JavaRoutine;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Collects the OVER calls of one SELECT. Calls with the same PARTITION BY become one node. */
final class OverBinder {
    private static final Frame ALL_PRECEDING_ROWS = new Frame(Frame.Unit.ROWS, Frame.UNBOUNDED);

    /** The results of one window have one event time. */
    private static final Frame PEERS = new Frame(Frame.Unit.RANGE, 0);

    private record Ranking(RankFunction function, List<Expression> keys, List<SortKey> order) {}

    private final BindingContext context;
    private final Relation input;
    private final Function<SqlNode, Expression> binder;
    private final List<SqlNode> definitions;
    private final StoredFrames storedFrames;
    private final ShiftedFrames shiftedFrames;

    /** By partition key, the named call for each distinct unnamed one. */
    private final Map<List<Expression>, Map<OverCall, OverCall>> callsByKey = new LinkedHashMap<>();

    /** Is {@link #callsByKey} for the calls that delay the results of those. */
    private final Map<List<Expression>, Map<OverCall, OverCall>> delaysByKey = new LinkedHashMap<>();

    private final Map<Ranking, ColumnReference> ranks = new LinkedHashMap<>();

    /** Creates a collector whose {@code binder} binds an expression over the rows of {@code input}. */
    OverBinder(
            BindingContext context, Relation input, Function<SqlNode, Expression> binder, List<SqlNode> definitions) {
        this.context = context;
        this.input = input;
        this.binder = binder;
        this.definitions = definitions;
        storedFrames = new StoredFrames(context);
        shiftedFrames = new ShiftedFrames(context);
    }

    /** In a SELECT that runs once, a call that a stream cannot have is computed from stored rows. */
    Expression bindOverCall(SqlCall over) {
        AggregateSyntax syntax = AggregateSyntax.of(over.operand(0));
        validateModifiers(syntax);
        WindowSpecification window = WindowSpecification.resolveWindow(over.operand(1), definitions);
        List<Expression> keys = window.partitionBy().stream()
                .map(this::bindPartitionTerm)
                .distinct()
                .toList();
        try {
            return bindStreamingCall(over, syntax, window, keys);
        } catch (QueryException refusal) {
            boolean needsAllRows = refusal.getState() == SqlState.FEATURE_NOT_SUPPORTED
                    || syntax.getName().equals("LEAD")
                    || RelativeRanks.NAMES.contains(syntax.getName());
            if (!needsAllRows || !context.canStoreRows(input) || keys.stream().anyMatch(OverBinder::isSessionGap)) {
                throw refusal;
            }
            storedFrames.setRefusal(refusal);
            return bindStoredCall(syntax, window, keys);
        }
    }

    private Expression bindStreamingCall(
            SqlCall over, AggregateSyntax syntax, WindowSpecification window, List<Expression> keys) {
        WindowColumns columns = input.window();
        if (columns != null
                && keys.stream().anyMatch(columns::identifiesWindow)
                && keys.stream().noneMatch(OverBinder::isSessionGap)) {
            return bindWithinWindow(
                    syntax,
                    window,
                    keys.stream().filter(key -> !columns.isWindowColumn(key)).toList());
        }
        Expression time = requireEventOrder(over, window.orderBy());
        if (window.endsBeforeCurrentRow()
                && !AggregateSyntax.OVER_ONLY_NAMES.contains(syntax.getName())
                && !context.canStoreRows(input)) {
            return bindEarlierFrame(syntax, window, keys);
        }
        if (window.isShiftedRange()
                && AggregateFunction.findFunction(syntax.getName()).isPresent()
                && !context.canStoreRows(input)) {
            return bindShiftedFrame(syntax, window, keys, time);
        }
        Frame frame = columns != null && columns.isStart(time)
                ? window.bindFrame(context).measureBetweenStarts(columns.window())
                : window.bindFrame(context);
        return bindFunction(syntax, syntax.getName(), frame, call -> addCall(keys, call));
    }

    /** A frame that ends n rows before the current row is the frame of that row, so LAG delays its result. */
    private Expression bindEarlierFrame(AggregateSyntax syntax, WindowSpecification window, List<Expression> keys) {
        FrameCall.Bounds bounds = window.bindBounds(context, List.of());
        boolean unbounded = bounds.start() == FrameCall.Bounds.UNBOUNDED_PRECEDING;
        Literals.requireInteger(
                Literal.of(unbounded ? -bounds.end() : -bounds.start(), SqlType.BIGINT),
                "the count of preceding rows",
                0,
                WindowSpecification.MAX_FRAME_ROWS);
        Frame frame = unbounded ? ALL_PRECEDING_ROWS : new Frame(Frame.Unit.ROWS, bounds.end() - bounds.start());
        return bindFunction(syntax, syntax.getName(), frame, call -> {
            Expression result = addCall(keys, call);
            var lag = new AggregateCall("", AggregateFunction.LAG, result, result.type());
            Expression delayed =
                    addCall(delaysByKey, keys, new OverCall(lag, new Frame(Frame.Unit.ROWS, -bounds.end()), 0));
            return call.aggregate().function().hasTrait(AggregateDefinition.Trait.COUNTING)
                    ? Conditions.buildCoalesce(List.of(delayed, Literals.ofInt(0)))
                    : delayed;
        });
    }

    private Expression bindShiftedFrame(
            AggregateSyntax syntax, WindowSpecification window, List<Expression> keys, Expression time) {
        WindowColumns columns = input.window();
        if (keys.stream().anyMatch(OverBinder::isSessionGap)) {
            throw context.createUnsupportedError(
                    syntax.call(),
                    "a RANGE frame within SESSION must end at the current row; remove SESSION, or use ROWS");
        }
        if (columns != null && columns.isStart(time) && !columns.hasConstantSize()) {
            throw context.createUnsupportedError(
                    syntax.call(),
                    "this frame measures between the ends of windows, which have different lengths; ORDER BY window_end");
        }
        FrameCall.Bounds bounds = window.bindBounds(context, List.of(SortKey.ofAscending(time)));
        long precedingNanos =
                bounds.start() == FrameCall.Bounds.UNBOUNDED_PRECEDING ? Frame.UNBOUNDED : -bounds.start();
        return syntax.bindAggregate(
                binder,
                call -> bounds.end() == 0
                        ? addCall(
                                keys,
                                new OverCall(
                                        applyNullTreatment(syntax, call),
                                        new Frame(Frame.Unit.RANGE, precedingNanos),
                                        0))
                        : shiftedFrames.addCall(keys, bounds, applyNullTreatment(syntax, call)));
    }

    private Expression bindStoredCall(AggregateSyntax syntax, WindowSpecification window, List<Expression> keys) {
        var order = new FrameCall.Order(
                keys,
                window.orderBy().stream()
                        .map(term -> SqlNodes.bindSortKey(term, binder))
                        .toList());
        FrameCall.Bounds bounds = window.bindBounds(context, order.sortKeys());
        String name = syntax.getName();
        if (RelativeRanks.NAMES.contains(name)) {
            var partition = new FrameCall.Bounds(
                    Frame.Unit.ROWS, FrameCall.Bounds.UNBOUNDED_PRECEDING, FrameCall.Bounds.UNBOUNDED_FOLLOWING);
            return RelativeRanks.buildCall(
                    syntax.bindArguments(binder),
                    order.sortKeys(),
                    countRows(
                            call -> storedFrames.addCall(call, order, partition, /* reversed= */ false),
                            ALL_PRECEDING_ROWS),
                    (function, sortKeys) ->
                            bindStoredSequence(syntax, function.name(), new FrameCall.Order(keys, sortKeys), bounds));
        }
        return name.equals("LEAD") || AggregateSyntax.OVER_ONLY_NAMES.contains(name)
                ? bindStoredSequence(syntax, name, order, bounds)
                : bindFunction(
                        syntax,
                        name,
                        ALL_PRECEDING_ROWS,
                        call -> storedFrames.addCall(call, order, bounds, /* reversed= */ false));
    }

    /** Binds the function {@code name}, which depends on the position of the row in {@code order}. */
    private Expression bindStoredSequence(
            AggregateSyntax syntax, String name, FrameCall.Order order, FrameCall.Bounds bounds) {
        boolean reversed = name.equals("LEAD");
        return bindFunction(
                syntax,
                reversed ? "LAG" : name,
                new Frame(Frame.Unit.ROWS, -bounds.start()),
                call -> storedFrames.addCall(
                        call,
                        order,
                        new FrameCall.Bounds(Frame.Unit.ROWS, -call.frame().preceding(), 0),
                        reversed));
    }

    /** {@code registrar} adds an unnamed call to the plan, and returns its column. */
    private Expression bindFunction(
            AggregateSyntax syntax, String name, Frame frame, Function<OverCall, Expression> registrar) {
        if (context.getExpander().findFunction(syntax.call()) instanceof Definition.SqlFunction function
                && function.routine() != null
                && function.routine().isAggregate()) {
            return bindJavaAggregate(syntax, function.routine(), registrar, frame);
        }
        return switch (name) {
            case "ROW_NUMBER" ->
                countRows(
                        registrar,
                        frame.unit() == Frame.Unit.RANGE && frame.preceding() != Frame.UNBOUNDED
                                ? frame.withoutLaterPeers()
                                : ALL_PRECEDING_ROWS);
            case "RANK" -> addTimeRank(AggregateFunction.RANK, registrar);
            case "DENSE_RANK" -> addTimeRank(AggregateFunction.DENSE_RANK, registrar);
            case "LAG" -> bindLag(syntax, registrar);
            case "EMA" -> bindEma(syntax, registrar, frame);
            default ->
                syntax.bindAggregate(
                        binder, call -> registrar.apply(new OverCall(applyNullTreatment(syntax, call), frame, 0)));
        };
    }

    /** Binds {@code SESSION(event_time, gap)} to its gap, which no other key can be. */
    private Expression bindPartitionTerm(SqlNode term) {
        if (!(term instanceof SqlCall call && SqlNodes.getFunctionName(call).equals("SESSION"))) {
            return binder.apply(term);
        }
        if (call.operandCount() != 2 || input.findDelayNanos(binder.apply(call.operand(0))) == null) {
            throw context.createUnsupportedError(
                    call, "SESSION takes the event time and a gap; " + input.describeEventTime());
        }
        return new ExpressionBinder(context, NameScope.EMPTY)
                .bindExpression(
                        call.operand(1),
                        gap -> Literals.ofInterval(WindowTableBinder.requireLength(gap, "the gap of SESSION", 1)));
    }

    private static boolean isSessionGap(Expression key) {
        return key.type().kind() == TypeKind.INTERVAL;
    }

    private static AggregateCall applyNullTreatment(AggregateSyntax syntax, AggregateCall call) {
        AggregateFunction function = switch (call.function()) {
            case FIRST_VALUE -> AggregateFunction.FIRST_NON_NULL;
            case LAST_VALUE -> AggregateFunction.LAST_NON_NULL;
            default -> null;
        };
        return function != null && syntax.ignoresNulls()
                ? new AggregateCall("", function, call.argument(), call.type())
                : call;
    }

    private void validateModifiers(AggregateSyntax syntax) {
        String name = syntax.getName();
        boolean selectsRow = Set.of("FIRST_VALUE", "LAST_VALUE", "LAG", "LEAD").contains(name);
        boolean keepsNulls = RankFunction.hasName(name)
                || RelativeRanks.NAMES.contains(name)
                || (selectsRow && !syntax.ignoresNulls());
        if (keepsNulls && (syntax.filter() != null || syntax.ignoresNulls())) {
            throw context.createUnsupportedError(
                    syntax.call(),
                    name + " counts every row of its frame; "
                            + (selectsRow ? "add IGNORE NULLS before FILTER" : "remove rows with WHERE"));
        }
        if (!keepsNulls && syntax.nullTreatment() == SqlKind.RESPECT_NULLS) {
            throw context.createUnsupportedError(syntax.call(), name + " skips NULLs; remove RESPECT NULLS");
        }
        if (RankFunction.hasName(name)) {
            syntax.bindArguments(binder).requireCount(0);
        }
    }

    /** Returns the time by which {@code orderBy} sorts. */
    private Expression requireEventOrder(SqlCall over, SqlNodeList orderBy) {
        WindowColumns columns = input.window();
        if (columns != null && !columns.grouped()) {
            throw context.createUnsupportedError(
                    over,
                    "OVER cannot read the rows of a window table function; add GROUP BY window_start, window_end first");
        }
        if (orderBy.size() == 1) {
            SortKey key = SqlNodes.bindSortKey(orderBy.getFirst(), binder);
            boolean isTime = input.findDelayNanos(key.expression()) != null
                    || (columns != null && columns.identifiesWindow(key.expression()));
            if (isTime && !key.descending()) {
                return key.expression();
            }
        }
        throw context.createUnsupportedError(
                orderBy.isEmpty() ? over : orderBy.getLast(),
                "OVER must ORDER BY the event time alone, ascending; " + input.describeEventTime());
    }

    private Expression bindWithinWindow(AggregateSyntax syntax, WindowSpecification window, List<Expression> keys) {
        String name = syntax.getName();
        List<SortKey> order = window.orderBy().stream()
                .map(term -> SqlNodes.bindSortKey(term, binder))
                .toList();
        Stream.concat(keys.stream(), order.stream().map(SortKey::expression))
                .forEach(value -> context.requireComputable(syntax.call(), value));
        if (RankFunction.hasName(name)) {
            return addRanking(RankFunction.valueOf(name), keys, order);
        }
        if (!Objects.requireNonNull(input.window()).grouped()) {
            throw context.createUnsupportedError(
                    syntax.call(),
                    name
                            + " cannot be partitioned by the window of ungrouped rows; use ROW_NUMBER, or GROUP BY the window first");
        }
        if (RelativeRanks.NAMES.contains(name)) {
            return RelativeRanks.buildCall(
                    syntax.bindArguments(binder),
                    order,
                    countSortableRows(keys, order),
                    (function, rankOrder) -> addRanking(function, keys, rankOrder));
        }
        if (!order.isEmpty() || !window.coversPartition() || name.equals("LAG") || name.equals("EMA")) {
            throw context.createUnsupportedError(
                    syntax.call(),
                    "within a window, OVER takes a ranking, or an aggregate without ORDER BY and a frame; remove those, or remove the window from PARTITION BY");
        }
        return syntax.bindAggregate(
                binder, call -> addCall(keys, new OverCall(applyNullTreatment(syntax, call), PEERS, 0)));
    }

    private Expression addRanking(RankFunction function, List<Expression> keys, List<SortKey> order) {
        return ranks.computeIfAbsent(
                new Ranking(function, keys, order), _ -> context.createColumn("rank", SqlType.BIGINT, false));
    }

    /** A ranking removes a row whose sort key is an error, so the count's argument is an error there too, and never NULL. */
    private Expression countSortableRows(List<Expression> keys, List<SortKey> order) {
        Expression argument = order.stream()
                .map(key -> Conditions.buildIsNull(key.expression()))
                .reduce((left, right) -> Conditions.buildComparison(ScalarFunction.EQUAL, left, right))
                .orElse(null);
        return addCall(
                keys, new OverCall(new AggregateCall("", AggregateFunction.COUNT, argument, SqlType.BIGINT), PEERS, 0));
    }

    private Expression bindLag(AggregateSyntax syntax, Function<OverCall, Expression> registrar) {
        Arguments arguments = syntax.bindArguments(binder).requireCount(1, 3);
        int maxDistance = syntax.ignoresNulls() ? Aggregates.MAX_NON_NULL_DISTANCE : WindowSpecification.MAX_FRAME_ROWS;
        int distance = arguments.hasValue(1) ? arguments.getIntConstant(1, 0, maxDistance) : 1;
        Expression value = syntax.applyFilter(arguments.getValue(0), binder);
        if (syntax.ignoresNulls() && distance > 0) {
            var call = new AggregateCall(
                    "", AggregateFunction.LAG_NON_NULL, value, Literals.ofInt(distance), value.type());
            Expression lag = registrar.apply(new OverCall(call, ALL_PRECEDING_ROWS, 0));
            return arguments.hasValue(2) ? Conditions.buildCoalesce(List.of(lag, arguments.getValue(2))) : lag;
        }
        Frame frame = new Frame(Frame.Unit.ROWS, distance);
        Expression lag = registrar.apply(
                new OverCall(new AggregateCall("", AggregateFunction.LAG, value, value.type()), frame, 0));
        if (!arguments.hasValue(2)) {
            return lag;
        }
        // The default replaces a missing row, but not a NULL in an existing one.
        Expression rowExists = Conditions.buildComparison(
                ScalarFunction.GREATER, countRows(registrar, frame), Literals.ofInt(distance));
        return Conditions.buildCase(List.of(rowExists), List.of(lag, arguments.getValue(2)));
    }

    private Expression bindEma(AggregateSyntax syntax, Function<OverCall, Expression> registrar, Frame frame) {
        Arguments arguments = syntax.bindArguments(binder).requireCount(2);
        if (frame.preceding() != Frame.UNBOUNDED) {
            throw context.createUnsupportedError(syntax.call(), "EMA covers all preceding rows; remove the frame");
        }
        Expression value = syntax.applyFilter(arguments.getDouble(0), binder);
        if (!Expressions.collectColumns(arguments.getValue(1)).isEmpty()) {
            Expression factor = syntax.applyFilter(arguments.getDouble(1), binder);
            return registrar.apply(new OverCall(
                    new AggregateCall("", AggregateFunction.VARIABLE_EMA, value, factor, SqlType.DOUBLE),
                    ALL_PRECEDING_ROWS,
                    0));
        }
        double alpha = Double.parseDouble(arguments.getConstant(1, SqlType.DOUBLE));
        if (alpha <= 0 || alpha > 1) {
            throw arguments.createValueError(
                    1,
                    Double.toString(alpha),
                    "a smoothing factor above 0 and at most 1; n periods correspond to 2 / (n + 1)");
        }
        return registrar.apply(new OverCall(
                new AggregateCall("", AggregateFunction.EMA, value, SqlType.DOUBLE), ALL_PRECEDING_ROWS, alpha));
    }

    private Expression bindJavaAggregate(
            AggregateSyntax syntax, JavaRoutine routine, Function<OverCall, Expression> registrar, Frame frame) {
        Arguments arguments = syntax.bindArguments(binder)
                .requireCount(routine.parameterTypes().size());
        if (frame.preceding() != Frame.UNBOUNDED) {
            throw context.createUnsupportedError(
                    syntax.call(), "%s covers all preceding rows; remove the frame".formatted(routine.name()));
        }
        Expression second = arguments.hasValue(1)
                ? syntax.applyFilter(arguments.getDouble(1), binder)
                : Literal.of(0.0, SqlType.DOUBLE);
        var call = new AggregateCall(
                "",
                AggregateFunction.JAVA_AGGREGATE,
                syntax.applyFilter(arguments.getDouble(0), binder),
                second,
                SqlType.DOUBLE);
        return registrar.apply(new OverCall(call, ALL_PRECEDING_ROWS, (double) routine.computeId()));
    }

    private Expression addTimeRank(AggregateFunction function, Function<OverCall, Expression> registrar) {
        return registrar.apply(new OverCall(
                new AggregateCall("", function, input.eventTime(), SqlType.BIGINT), ALL_PRECEDING_ROWS, 0));
    }

    private Expression countRows(Function<OverCall, Expression> registrar, Frame frame) {
        return registrar.apply(
                new OverCall(new AggregateCall("", AggregateFunction.COUNT, null, SqlType.BIGINT), frame, 0));
    }

    private Expression addCall(List<Expression> keys, OverCall unnamed) {
        return addCall(callsByKey, keys, unnamed);
    }

    private Expression addCall(
            Map<List<Expression>, Map<OverCall, OverCall>> target, List<Expression> keys, OverCall unnamed) {
        return target.computeIfAbsent(keys, _ -> new LinkedHashMap<>())
                .computeIfAbsent(
                        unnamed,
                        _ -> new OverCall(context.nameCall(unnamed.aggregate()), unnamed.frame(), unnamed.alpha()))
                .aggregate()
                .toReference();
    }

    /** Appends the nodes of the collected calls to {@code relation}. A ranking keeps all rows until it is limited. Later nodes read {@code laterValues}. */
    Relation appendNodes(Relation relation, List<Expression> laterValues) {
        if (!shiftedFrames.isEmpty() && !ranks.isEmpty()) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a SELECT has both a ranking within windows and a RANGE frame that does not end at the current row; rank in a subquery");
        }
        LogicalNode node = appendCalls(appendCalls(relation.node(), callsByKey), delaysByKey);
        return storedFrames.appendTable(
                appendRankings(shiftedFrames.appendNodes(relation.withNode(node), laterValues)));
    }

    private static LogicalNode appendCalls(LogicalNode source, Map<List<Expression>, Map<OverCall, OverCall>> calls) {
        LogicalNode node = source;
        for (Map.Entry<List<Expression>, Map<OverCall, OverCall>> entry : calls.entrySet()) {
            long gapNanos = entry.getKey().stream()
                    .filter(OverBinder::isSessionGap)
                    .mapToLong(gap -> Literals.requireIntervalNanos(gap, "the gap"))
                    .min()
                    .orElse(0);
            node = new OverNode(
                    node,
                    entry.getKey().stream().filter(key -> !isSessionGap(key)).toList(),
                    List.copyOf(entry.getValue().values()),
                    gapNanos);
        }
        return node;
    }

    /**
     * A ranking emits its rows in rank order. So if a ROW_NUMBER follows another ranking, the rows are first numbered in
     * event order, among those with the keys that all rankings share, and that number breaks its ties.
     */
    private Relation appendRankings(Relation relation) {
        Relation ranked = relation;
        ColumnReference position = null;
        if (ranks.keySet().stream().skip(1).anyMatch(ranking -> ranking.function() == RankFunction.ROW_NUMBER)) {
            List<Expression> sharedKeys =
                    new ArrayList<>(ranks.keySet().iterator().next().keys());
            ranks.keySet().forEach(ranking -> sharedKeys.retainAll(ranking.keys()));
            position = context.createColumn("position", SqlType.BIGINT, false);
            ranked = ranked.rankWithinWindows(context, RankFunction.ROW_NUMBER, sharedKeys, List.of(), position);
        }
        WindowColumns window = relation.window();
        for (Map.Entry<Ranking, ColumnReference> entry : ranks.entrySet()) {
            Ranking ranking = entry.getKey();
            List<SortKey> order = new ArrayList<>(ranking.order());
            if (position != null && ranking.function() == RankFunction.ROW_NUMBER) {
                boolean latestFirst = window != null
                        && !window.grouped()
                        && ranking.function().ranksLatestFirst(order);
                order.add(new SortKey(position, latestFirst, /* nullsFirst= */ true));
            }
            ranked = ranked.rankWithinWindows(context, ranking.function(), ranking.keys(), order, entry.getValue());
        }
        return ranked;
    }
}
