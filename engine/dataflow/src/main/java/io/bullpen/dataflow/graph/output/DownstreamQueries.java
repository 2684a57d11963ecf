package io.bullpen.dataflow.graph.output;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.expression.RowErrorListener;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Knows the queries that depend on each node of a plan, and reports to them the rows that the node removes for an error. */
public final class DownstreamQueries {
    private final Map<String, List<StandingQuery>> queriesByNodeId = new HashMap<>();

    /** Has a query once for each path from a node to its output, except through the auxiliary input of a union. */
    private final Map<String, List<StandingQuery>> reportedQueriesByNodeId = new HashMap<>();
    /** The error output of each query, for each collector. */
    private final Map<OutputCollector, Map<Integer, ErrorOutput>> errorOutputs = new HashMap<>();

    public DownstreamQueries(PhysicalPlan plan) {
        plan.nodes().reversed().forEach(this::collectQueries);
    }

    public List<Integer> listQueryIds(PhysicalNode node) {
        return getQueries(node.id()).stream().map(StandingQuery::id).toList();
    }

    /** The listener writes to {@code outputs}. */
    public RowErrorListener bindErrorListener(
            PhysicalNode node, NodeOutput input, ExpressionScope scope, boolean canFail, OutputCollector outputs) {
        // Binding a row's position adds it to the exchanges upstream, so it is done only where an error can occur.
        return canFail
                ? ErrorOutput.bindListener(scope, input.getLineage(), listErrorOutputs(node, outputs))
                : (_, error) -> {
                    throw new IllegalStateException(
                            "node %s yielded %s, expected no error".formatted(node.id(), error));
                };
    }

    private void collectQueries(PhysicalNode node) {
        List<StandingQuery> queries = getQueries(node.id());
        List<StandingQuery> reported = getReportedQueries(node.id());
        if (node.operator() instanceof PhysicalOperator.Output output) {
            queries.add(output.query());
            reported.add(output.query());
        }
        int auxiliaryCount =
                node.operator() instanceof PhysicalOperator.Union union && union.hasAuxiliaryInput() ? 1 : 0;
        node.inputIds().stream()
                .limit(node.inputIds().size() - auxiliaryCount)
                .forEach(inputId -> getReportedQueries(inputId).addAll(reported));
        node.inputIds().forEach(inputId -> getQueries(inputId).addAll(queries));
    }

    private List<StandingQuery> getQueries(String nodeId) {
        return queriesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    }

    private List<StandingQuery> getReportedQueries(String nodeId) {
        return reportedQueriesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    }

    private List<ErrorOutput> listErrorOutputs(PhysicalNode node, OutputCollector outputs) {
        Map<Integer, ErrorOutput> outputsByQuery = errorOutputs.computeIfAbsent(outputs, _ -> new HashMap<>());
        return getReportedQueries(node.id()).stream()
                .map(query -> outputsByQuery.computeIfAbsent(
                        query.id(),
                        id -> new ErrorOutput(query, new OutputBuffers(id, StandingQuery.ERROR_OUTPUT, 1, outputs))))
                .toList();
    }
}
