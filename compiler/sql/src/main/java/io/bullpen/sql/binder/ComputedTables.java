package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.ComputedRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ComputedRows} of a {@code SELECT} that runs once. While the query is bound, each is a scan without columns. A final pass from the
 * root then tells each which columns are read, and which conditions its rows must satisfy, so that those reach the streams and topics.
 */
final class ComputedTables {
    static final String GROUPING_MESSAGE =
            "on a stream, DISTINCT would need unbounded state, and an aggregation needs a window; bound the event time in WHERE, add OVER (...), or select from TUMBLE(TABLE t, DESCRIPTOR(time_column), INTERVAL '1' SECOND) and GROUP BY window_start, window_end";

    private final Map<String, Resolver> resolversByTable = new HashMap<>();
    private final Map<String, ComputedRows> resolvedTables = new TreeMap<>();

    /** Completes one table. */
    @FunctionalInterface
    interface Resolver {
        /** The result has at least the columns {@code required}, and may omit the rows for which one of {@code filters} is not TRUE. */
        ComputedRows resolveTable(Set<ColumnReference> required, List<Expression> filters);
    }

    Relation defineTable(NameScope scope, Resolver resolver) {
        String name = "$computed_" + resolversByTable.size();
        resolversByTable.put(name, resolver);
        return new Relation(new ScanNode(BoundedQuery.describeStoredRows(name, List.of())), scope, null, null);
    }

    /** Returns {@code relation} as stored rows with the same columns. */
    Relation storeRows(Relation relation, String unboundedMessage) {
        return relation.isStored()
                ? relation
                : defineTable(
                        relation.scope(),
                        (required, filters) -> new ComputedRows.Range(
                                selectColumns(
                                        filters.isEmpty()
                                                ? relation.node()
                                                : new FilterNode(
                                                        relation.node(), Expressions.combineConjuncts(filters)),
                                        required),
                                unboundedMessage));
    }

    /** Is {@link #storeRows} for SQL that a stream without bounds answers with {@code refusal}. */
    Relation storeRows(Relation relation, QueryException refusal) {
        return storeRows(relation, refusal.getMessage() + "; or bound the event time of each stream in WHERE");
    }

    /** Returns the stored {@code relation} with new nullable columns, which no other input of a join has. */
    static Relation renameColumns(BindingContext context, Relation relation) {
        List<NameScope.Field> fields = new ArrayList<>();
        List<NamedExpression> values = new ArrayList<>();
        for (NameScope.Field field : relation.scope().fields()) {
            ColumnReference column =
                    context.createColumn(field.name(), field.expression().type(), true);
            fields.add(new NameScope.Field(field.table(), field.name(), column, field.hidden()));
            values.add(new NamedExpression(column.name(), field.expression()));
        }
        return new Relation(new ProjectNode(relation.node(), values), new NameScope(fields), null, null);
    }

    /** Completes the outermost {@code query}. */
    BoundedQuery resolveStatement(BoundedQuery query) {
        return query.plan().findStream().timeColumnIndex() >= 0 ? query : resolveQuery(query);
    }

    /** Completes {@code query}, which reads stored rows. */
    BoundedQuery resolveQuery(BoundedQuery query) {
        ProjectNode root = query.plan().root();
        LogicalNode resolved =
                resolveNode(root, Expressions.collectColumns(NamedExpression.toReferences(root.columns())), List.of());
        return new BoundedQuery(
                new LogicalPlan((ProjectNode) resolved, query.plan().columns()),
                query.columns(),
                query.order(),
                query.offset(),
                query.limit(),
                resolvedTables);
    }

    /** Returns a plan of the columns {@code required} of the stored rows {@code node}, under the contract of a {@link Resolver}. */
    LogicalPlan resolvePlan(LogicalNode node, Set<ColumnReference> required, List<Expression> filters) {
        return selectColumns(resolveNode(node, required, filters), required);
    }

    private LogicalNode resolveNode(LogicalNode node, Set<ColumnReference> required, List<Expression> filters) {
        return switch (node) {
            case ScanNode scan -> resolveScan(scan, required, filters, null);
            case FilterNode(LogicalNode input, Expression predicate) -> {
                List<Expression> all = Stream.concat(Expressions.splitConjuncts(predicate).stream(), filters.stream())
                        .distinct()
                        .toList();
                Set<ColumnReference> read = uniteColumns(required, List.of(predicate));
                yield input instanceof ScanNode scan
                        ? resolveScan(scan, read, all, predicate)
                        : new FilterNode(resolveNode(input, read, all), predicate);
            }
            case ProjectNode(LogicalNode input, List<NamedExpression> columns) -> {
                List<NamedExpression> retained = columns.stream()
                        .filter(column -> required.contains(column.toReference()))
                        .toList();
                Map<ColumnReference, Expression> definitions = new HashMap<>();
                columns.forEach(column -> definitions.put(column.toReference(), column.expression()));
                yield new ProjectNode(
                        resolveNode(
                                input,
                                Expressions.collectColumns(retained.stream()
                                        .map(NamedExpression::expression)
                                        .toList()),
                                Expressions.substituteAll(filters, definitions)),
                        retained);
            }
            case LookupJoinNode join -> {
                Predicate<ColumnReference> isJoined =
                        column -> join.columnNames().contains(column.name());
                Set<ColumnReference> read = uniteColumns(required, join.keys());
                read.removeIf(isJoined);
                yield resolveInput(
                        node,
                        read,
                        filters.stream()
                                .filter(filter -> Expressions.collectColumns(filter).stream()
                                        .noneMatch(isJoined))
                                .toList());
            }
            case WindowAggregateNode groups -> {
                Stream<Expression> arguments = groups.calls().stream().flatMap(call -> call.listArguments().stream());
                yield resolveInput(
                        node,
                        Expressions.collectColumns(
                                Stream.concat(groups.keys().stream().map(NamedExpression::expression), arguments)
                                        .toList()),
                        List.of());
            }
            case WindowTopNNode topN ->
                resolveInput(
                        node,
                        uniteColumns(
                                uniteColumns(required, topN.keys()),
                                topN.order().stream().map(SortKey::expression).toList()),
                        List.of());
            default -> throw new IllegalArgumentException(node.getClass().getSimpleName() + " needs an event time");
        };
    }

    private LogicalNode resolveInput(LogicalNode node, Set<ColumnReference> required, List<Expression> filters) {
        return node.withInputs(List.of(resolveNode(node.getInputs().getFirst(), required, filters)));
    }

    /** The filter that directly follows a scan decides which partitions, offsets and keys are read. It includes {@code predicate}. */
    private LogicalNode resolveScan(
            ScanNode scan, Set<ColumnReference> required, List<Expression> filters, @Nullable Expression predicate) {
        List<Expression> safeFilters =
                filters.stream().filter(filter -> !Expressions.canFail(filter)).toList();
        List<Expression> conjuncts =
                new ArrayList<>(predicate == null ? List.of() : Expressions.splitConjuncts(predicate));
        String name = scan.table().name();
        Resolver resolver = resolversByTable.get(name);
        ScanNode resolved = scan;
        if (resolver == null) {
            safeFilters.stream().filter(filter -> !conjuncts.contains(filter)).forEach(conjuncts::add);
        } else {
            ComputedRows rows = resolver.resolveTable(required, safeFilters);
            resolvedTables.put(name, rows);
            resolved = new ScanNode(BoundedQuery.describeStoredRows(name, rows.listColumns()));
        }
        return conjuncts.isEmpty() ? resolved : new FilterNode(resolved, Expressions.combineConjuncts(conjuncts));
    }

    static Set<ColumnReference> uniteColumns(Set<ColumnReference> columns, List<Expression> expressions) {
        Set<ColumnReference> union = new LinkedHashSet<>(columns);
        union.addAll(Expressions.collectColumns(expressions));
        return union;
    }

    private static LogicalPlan selectColumns(LogicalNode node, Set<ColumnReference> columns) {
        return new LogicalPlan(
                new ProjectNode(
                        node,
                        columns.stream()
                                .map(column -> new NamedExpression(column.name(), column))
                                .toList()),
                columns.stream()
                        .map(column -> new Column(column.name(), column.type(), true))
                        .toList());
    }
}
