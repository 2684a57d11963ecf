package io.bullpen.dataflow.graph.output;

import io.bullpen.dataflow.graph.edge.ColumnLineage;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.ResultRouting;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.planner.Planner;
import java.util.List;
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

    /** Returns true if the results of {@code query} that are equal in {@code columnNames} have one result key. */
    public static boolean determinesKey(StandingQuery query, Set<String> columnNames) {
        var output = (PhysicalOperator.Output) listNodes(query).getLast().operator();
        List<Expression> columns = IntStream.range(0, output.columns().size())
                .filter(index ->
                        columnNames.contains(query.plan().columns().get(index).name()))
                .mapToObj(output.columns()::get)
                .toList();
        return output.keys().stream().allMatch(key -> key instanceof Literal || columns.contains(key));
    }

    private static List<PhysicalNode> listNodes(StandingQuery query) {
        return Planner.buildPlan(query.plan().findStream(), List.of(query)).nodes();
    }
}
