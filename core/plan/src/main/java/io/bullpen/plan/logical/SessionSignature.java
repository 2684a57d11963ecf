package io.bullpen.plan.logical;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.OverCall;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Describes what determines the ends of a plan's sessions: their gap, the rows that reach them, and their keys. The
 * descriptions serve only for comparison. A node without a case of its own contributes its whole {@link PlanSignature}.
 */
public final class SessionSignature {
    private SessionSignature() {}

    /** Returns one element for each branch of {@code node}, in order. It is empty for a branch without sessions. */
    public static List<List<Object>> describeBranches(LogicalNode node) {
        return switch (node) {
            case ScanNode _ -> List.of(List.of());
            case SessionAggregateNode session ->
                List.of(List.of(
                        session.gapNanos(),
                        describeRows(session.input()),
                        describeErrorChecks(session),
                        session.keys().stream()
                                .map(key -> describeValue(session.input(), key.expression()))
                                .collect(Collectors.toSet())));
            default ->
                node.getInputs().stream()
                        .flatMap(input -> describeBranches(input).stream())
                        .toList();
        };
    }

    /** Describes the values whose errors remove rows at or below {@code node}, where {@link #describeRows} omits them. */
    private static Set<Object> describeErrorChecks(LogicalNode node) {
        Set<Object> checks = new HashSet<>();
        List<LogicalNode> inputs = node.getInputs();
        for (int index = 0; index < inputs.size(); index++) {
            for (Object check : describeErrorChecks(inputs.get(index))) {
                checks.add(inputs.size() == 1 ? check : List.of(index, check));
            }
        }
        List<Expression> values = new ArrayList<>(
                switch (node) {
                    case OverNode over -> over.keys();
                    case LookupJoinNode join -> join.keys();
                    default -> List.<Expression>of();
                });
        listAggregates(node).forEach(call -> values.addAll(call.listArguments()));
        if (!values.isEmpty()) {
            Set<ColumnReference> fallibleColumns = findFallibleColumns(inputs.getFirst());
            values.stream()
                    .filter(value -> Expressions.canFail(value, fallibleColumns))
                    .forEach(value -> checks.add(describeValue(inputs.getFirst(), value)));
        }
        return checks;
    }

    /** Returns a superset of the columns of {@code node} that can hold an error. */
    private static Set<ColumnReference> findFallibleColumns(LogicalNode node) {
        Set<ColumnReference> columns = new HashSet<>();
        node.getInputs().forEach(input -> columns.addAll(findFallibleColumns(input)));
        if (node instanceof ProjectNode project) {
            return project.columns().stream()
                    .filter(column -> Expressions.canFail(column.expression(), columns))
                    .map(NamedExpression::toReference)
                    .collect(Collectors.toSet());
        }
        if (node instanceof TableJoinNode join) {
            columns.add(join.getMatchedColumn());
        }
        if (node instanceof GapFillNode fill) {
            fill.carried().stream()
                    .filter(column -> Expressions.canFail(column.expression(), columns))
                    .forEach(column -> columns.add(column.toReference()));
        }
        for (AggregateCall call : listAggregates(node)) {
            switch (call.function()) {
                case COUNT, MIN, MAX, FIRST_VALUE, LAST_VALUE -> {}
                default -> columns.add(call.toReference());
            }
        }
        return columns;
    }

    private static List<AggregateCall> listAggregates(LogicalNode node) {
        return switch (node) {
            case OverNode over -> over.calls().stream().map(OverCall::aggregate).toList();
            case WindowAggregateNode aggregate -> aggregate.calls();
            case SessionAggregateNode session -> session.calls();
            default -> List.of();
        };
    }

    /** Returns the rows and the values of each union branch of {@code node}, by which a replacement recognizes an unchanged one. */
    public static List<Object> describeBranchResults(LogicalNode node) {
        return describeBranchValues(node, List.of());
    }

    /** If {@code values} is empty, the columns of the next projection take its place. */
    private static List<Object> describeBranchValues(LogicalNode node, List<Expression> values) {
        if (node instanceof ProjectNode project) {
            return describeBranchValues(project.input(), inlineColumns(project, values));
        }
        if (!containsUnion(node)) {
            return List.of(List.of(
                    describeRows(node),
                    values.stream().map(value -> describeValue(node, value)).toList()));
        }
        List<Expression> inputValues = node instanceof UnionNode || node instanceof FilterNode ? values : List.of();
        return node.getInputs().stream()
                .flatMap(input -> describeBranchValues(input, inputValues).stream())
                .toList();
    }

    /** Returns {@code values}, or all columns of {@code project} if it is empty, as expressions over the input. */
    static List<Expression> inlineColumns(ProjectNode project, List<Expression> values) {
        Map<Expression, Expression> definitions = new LinkedHashMap<>();
        project.columns().forEach(column -> definitions.put(column.toReference(), column.expression()));
        return values.isEmpty() ? List.copyOf(definitions.values()) : Expressions.substituteAll(values, definitions);
    }

    static boolean containsUnion(LogicalNode node) {
        return node instanceof UnionNode || node.getInputs().stream().anyMatch(SessionSignature::containsUnion);
    }

    static Object describeRows(LogicalNode node) {
        return switch (node) {
            case ScanNode scan -> scan.table().name();
            case ProjectNode _, OverNode _ -> describeRows(node.getInputs().getFirst());
            case LookupJoinNode join ->
                join.outer() ? describeRows(join.input()) : List.of(describeRows(join.input()), describeLookup(join));
            case FilterNode filter ->
                List.of(describeRows(filter.input()), describeValue(filter.input(), filter.predicate()));
            case WindowAggregateNode aggregate ->
                List.of(
                        describeRows(aggregate.input()),
                        aggregate.window(),
                        aggregate.keys().stream()
                                .map(key -> describeValue(aggregate.input(), key.expression()))
                                .toList());
            case UnionNode union ->
                union.inputs().stream().map(SessionSignature::describeRows).toList();
            default -> listTokens(node, List.of());
        };
    }

    /** Describes {@code value} of each row that {@code node} produces, without the names of intermediate columns. */
    static Object describeValue(LogicalNode node, Expression value) {
        if (value instanceof Call call) {
            return List.of(
                    call.function(),
                    call.type(),
                    call.arguments().stream()
                            .map(argument -> describeValue(node, argument))
                            .toList());
        }
        if (!(value instanceof ColumnReference column)) {
            return value;
        }
        return switch (node) {
            case ScanNode _ -> column;
            case ProjectNode project -> describeColumn(project, project.columns(), column);
            case WindowAggregateNode aggregate -> describeColumn(aggregate, aggregate.keys(), column);
            case LookupJoinNode join
            when join.columnNames().contains(column.name()) ->
                List.of(describeLookup(join), join.columnNames().indexOf(column.name()));
            case LookupJoinNode _, FilterNode _ ->
                describeValue(node.getInputs().getFirst(), column);
            case OverNode over
            when over.calls().stream().noneMatch(call -> call.aggregate().name().equals(column.name())) ->
                describeValue(over.input(), column);
            case UnionNode union ->
                union.inputs().stream()
                        .map(input -> describeValue(input, column))
                        .toList();
            default -> describeColumn(node, List.of(), column);
        };
    }

    /** {@code definitions} are the columns that {@code node} computes from single rows of its input. */
    private static Object describeColumn(LogicalNode node, List<NamedExpression> definitions, ColumnReference column) {
        return definitions.stream()
                .filter(definition -> definition.name().equals(column.name()))
                .findFirst()
                .map(definition -> describeValue(node.getInputs().getFirst(), definition.expression()))
                .orElseGet(() -> listTokens(node, List.of(new NamedExpression("value", column))));
    }

    private static Object describeLookup(LookupJoinNode join) {
        return List.of(
                join.table(),
                join.keys().stream()
                        .map(key -> describeValue(join.input(), key))
                        .toList());
    }

    private static Object listTokens(LogicalNode node, List<NamedExpression> columns) {
        return PlanSignature.listTokens(new LogicalPlan(new ProjectNode(node, columns), List.of()));
    }
}
