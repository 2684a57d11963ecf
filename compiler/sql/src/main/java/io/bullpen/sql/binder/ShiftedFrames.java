package io.bullpen.sql.binder;

import io.bullpen.data.SqlType;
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
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.JoinRange;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.sql.FrameCall;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Collects the calls of one SELECT whose RANGE frames end before or after the current row, and rewrites them to frames that end at it.
 *
 * <p>Each row becomes a <em>result row</em>, with its columns, and a <em>value row</em>, with the arguments. A join without matches delays
 * one of the two, so that the frame's end has the time of the result row:
 *
 * <pre>
 * RANGE BETWEEN 2 PRECEDING AND 3 FOLLOWING, row at 10:   value rows from 8 to 13, result row at 13, RANGE 5 PRECEDING
 * RANGE BETWEEN 5 PRECEDING AND 3 PRECEDING, row at 10:   value rows from 5 + 3 to 7 + 3, result row at 10, RANGE 2 PRECEDING
 * </pre>
 */
final class ShiftedFrames {
    private final BindingContext context;
    private final Map<Group, Calls> callsByGroup = new LinkedHashMap<>();

    /** The frames of a group end {@code endNanos} after the current row. */
    private record Group(List<Expression> keys, long endNanos) {}

    /** {@code values} has the column for each argument, and {@code named} the named call for each unnamed one over those columns. */
    private record Calls(Map<Expression, ColumnReference> values, Map<OverCall, OverCall> named) {}

    ShiftedFrames(BindingContext context) {
        this.context = context;
    }

    boolean isEmpty() {
        return callsByGroup.isEmpty();
    }

    /** Returns the result of the unnamed {@code call} over the frame with {@code bounds}. */
    Expression addCall(List<Expression> keys, FrameCall.Bounds bounds, AggregateCall call) {
        if (call.dependsOnOrder()) {
            // These would select the NULL argument of a result row.
            AggregateFunction function = call.function() == AggregateFunction.FIRST_VALUE
                    ? AggregateFunction.FIRST_NON_NULL
                    : AggregateFunction.LAST_NON_NULL;
            Expression value = Objects.requireNonNull(call.argument());
            Expression isPresent = new Call(ScalarFunction.NOT, List.of(buildIsNull(value)), SqlType.BOOLEAN);
            return Conditions.buildGuard(
                    addCall(keys, bounds, new AggregateCall("", function, isPresent, SqlType.BOOLEAN)),
                    addCall(keys, bounds, new AggregateCall("", function, value, call.type())));
        }
        Calls calls = callsByGroup.computeIfAbsent(
                new Group(keys, bounds.end()), _ -> new Calls(new LinkedHashMap<>(), new LinkedHashMap<>()));
        UnaryOperator<Expression> toColumn = argument -> calls.values()
                .computeIfAbsent(argument, _ -> context.createColumn("frame_value", argument.type(), true));
        Expression second = call.secondArgument();
        var onValues = new AggregateCall(
                "",
                call.function(),
                toColumn.apply(Objects.requireNonNullElse(call.argument(), Literals.TRUE)),
                second == null || second instanceof Literal ? second : toColumn.apply(second),
                call.type());
        var frame = new Frame(
                Frame.Unit.RANGE,
                bounds.start() == FrameCall.Bounds.UNBOUNDED_PRECEDING
                        ? Frame.UNBOUNDED
                        : bounds.end() - bounds.start());
        return calls.named()
                .computeIfAbsent(
                        new OverCall(onValues, frame, 0), _ -> new OverCall(context.nameCall(onValues), frame, 0))
                .aggregate()
                .toReference();
    }

    /** Appends the nodes of all calls to {@code input}. The result has only the columns that {@code laterValues} and its time need. */
    Relation appendNodes(Relation input, List<Expression> laterValues) {
        List<Expression> read = new ArrayList<>(laterValues);
        Set<ColumnReference> pending = new HashSet<>();
        callsByGroup.forEach((group, calls) -> {
            read.addAll(group.keys());
            read.addAll(calls.values().keySet());
            pending.addAll(listResults(calls));
        });
        Relation relation = input;
        for (Map.Entry<Group, Calls> entry : callsByGroup.entrySet()) {
            Set<ColumnReference> columns = new LinkedHashSet<>(Expressions.collectColumns(read));
            columns.removeAll(pending);
            relation = appendGroup(relation, entry.getKey(), entry.getValue(), columns);
            pending.removeAll(listResults(entry.getValue()));
        }
        return relation;
    }

    private Relation appendGroup(Relation input, Group group, Calls calls, Set<ColumnReference> resultColumns) {
        List<Expression> shared = new ArrayList<>(group.keys());
        shared.add(Objects.requireNonNull(input.eventTime()));
        WindowColumns window = input.window();
        if (window != null) {
            shared.addAll(List.of(window.start(), window.end()));
        }
        Set<ColumnReference> sharedColumns = Expressions.collectColumns(shared);
        resultColumns.addAll(sharedColumns);

        ColumnReference isResult = context.createColumn("is_result", SqlType.BOOLEAN, false);
        List<NamedExpression> results = new ArrayList<>(List.of(new NamedExpression(isResult.name(), Literals.TRUE)));
        List<NamedExpression> values =
                new ArrayList<>(List.of(new NamedExpression(isResult.name(), Literal.of(false, SqlType.BOOLEAN))));
        for (ColumnReference column : resultColumns) {
            results.add(new NamedExpression(column.name(), column));
            values.add(new NamedExpression(
                    column.name(), sharedColumns.contains(column) ? column : new Literal(null, column.type())));
        }
        calls.values().forEach((argument, column) -> {
            results.add(new NamedExpression(column.name(), new Literal(null, column.type())));
            values.add(new NamedExpression(column.name(), argument));
        });

        LogicalNode rows =
                removeErrors(input.node(), Stream.concat(group.keys().stream(), calls.values().keySet().stream()));
        context.countScans(rows);
        var union = new UnionNode(
                List.of(
                        delayRows(new ProjectNode(rows, List.copyOf(results)), group.keys(), group.endNanos()),
                        delayRows(new ProjectNode(rows, List.copyOf(values)), group.keys(), -group.endNanos())),
                /* hasAuxiliaryInput= */ true);
        LogicalNode node = new FilterNode(
                new OverNode(union, group.keys(), List.copyOf(calls.named().values()), 0), isResult);
        return group.endNanos() < 0
                ? input.withNode(node)
                : new Relation(
                        node,
                        input.scope(),
                        Arithmetic.applyInterval(ScalarFunction.ADD, TimeBounds.buildRowTime(input), group.endNanos()),
                        null);
    }

    /** Removes the rows with an error in {@code values} before they are copied, because that error removes both copies. */
    private static LogicalNode removeErrors(LogicalNode rows, Stream<Expression> values) {
        List<Expression> checks = values.filter(value -> !(value instanceof Literal))
                .map(ShiftedFrames::buildIsNull)
                .<Expression>map(isNull -> new Call(ScalarFunction.EQUAL, List.of(isNull, isNull), SqlType.BOOLEAN))
                .toList();
        return checks.isEmpty() ? rows : new FilterNode(rows, Expressions.combineConjuncts(checks));
    }

    /** Returns {@code rows} if {@code delayNanos} is negative. {@code keys} only distribute the waiting rows. */
    private ProjectNode delayRows(ProjectNode rows, List<Expression> keys, long delayNanos) {
        if (delayNanos < 0) {
            return rows;
        }
        LogicalNode noRows = new ProjectNode(
                new FilterNode(new ScanNode(rows.findStream()), Literal.of(false, SqlType.BOOLEAN)), List.of());
        context.countScans(noRows);
        var join = new StreamJoinNode(
                rows,
                noRows,
                keys,
                keys.stream()
                        .<Expression>map(key -> new Literal(null, key.type()))
                        .toList(),
                new JoinRange(delayNanos, delayNanos, /* asOf= */ false),
                Literals.TRUE,
                /* outer= */ true);
        // EXPLAIN RESULT requires each input of a union to be a projection.
        return new ProjectNode(
                join,
                rows.columns().stream()
                        .map(column -> new NamedExpression(column.name(), column.toReference()))
                        .toList());
    }

    private static Expression buildIsNull(Expression value) {
        return new Call(ScalarFunction.IS_NULL, List.of(value), SqlType.BOOLEAN);
    }

    private static List<ColumnReference> listResults(Calls calls) {
        return calls.named().values().stream()
                .map(call -> call.aggregate().toReference())
                .toList();
    }
}
