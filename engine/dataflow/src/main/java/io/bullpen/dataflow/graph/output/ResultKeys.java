package io.bullpen.dataflow.graph.output;

import io.bullpen.dataflow.graph.edge.ColumnLineage;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.ResultRouting;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.planner.Planner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The properties of a query's result key that decide its partitions. */
public final class ResultKeys {
    private ResultKeys() {}

    /** Returns the routing with which tasks write the results of {@code query}. */
    public static ResultRouting findRouting(StandingQuery query) {
        List<PhysicalNode> nodes = listNodes(query);
        // A join or union follows all nodes of its inputs, and discards their lineage.
        ColumnLineage lineage = ColumnLineage.ofScan(query.plan().findStream());
        for (PhysicalNode node : nodes) {
            lineage = lineage.deriveAfter(node.operator());
        }
        return findRouting((PhysicalOperator.Output) nodes.getLast().operator(), lineage);
    }

    /**
     * A result key that contains the {@code 'partitioned-by'} column follows its source partition, so that the task
     * that computes a row also writes it. The choice depends on the query alone: a key keeps its partition in every plan.
     */
    static ResultRouting findRouting(PhysicalOperator.Output output, ColumnLineage lineage) {
        ResultRouting inherited = output.query().inheritedRouting();
        if (inherited != null) {
            return inherited.withKeyTypesOf(output.keys());
        }
        return new ResultRouting(
                output.query().plan().findStream().partitioning(),
                IntStream.range(0, output.keys().size())
                        .filter(index -> lineage.partitionColumns()
                                .contains(output.keys().get(index)))
                        .findFirst()
                        .orElse(-1),
                output.keys().stream().map(Expression::type).toList());
    }

    /** Returns true if the results of the {@code versions} of a query that are equal in {@code columnNames} have one result key. */
    public static boolean determinesKey(List<StandingQuery> versions, Set<String> columnNames) {
        List<Optional<List<Object>>> keys = versions.stream()
                .map(version -> expressKey(version, columnNames))
                .distinct()
                .toList();
        return keys.size() == 1
                && keys.getFirst().isPresent()
                && versions.stream().map(ResultKeys::findRouting).distinct().count() == 1;
    }

    /** Returns each part of the key as a literal or the name of one of {@code columnNames}, unless a part is neither. */
    public static Optional<List<Object>> expressKey(StandingQuery query, Set<String> columnNames) {
        var output = (PhysicalOperator.Output) listNodes(query).getLast().operator();
        Map<Expression, String> namesByExpression = new HashMap<>();
        for (int index = 0; index < output.columns().size(); index++) {
            String name = query.plan().columns().get(index).name();
            if (columnNames.contains(name)) {
                namesByExpression.putIfAbsent(output.columns().get(index), name);
            }
        }
        List<Object> parts = new ArrayList<>();
        for (Expression key : output.keys()) {
            Object part = key instanceof Literal ? key : namesByExpression.get(key);
            if (part == null) {
                return Optional.empty();
            }
            parts.add(part);
        }
        return Optional.of(parts);
    }

    private static List<PhysicalNode> listNodes(StandingQuery query) {
        return Planner.buildPlan(query.plan().findStream(), List.of(query)).nodes();
    }
}
