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
    private final Map<String, List<ErrorOutput>> downstreamErrorsByNodeId = new HashMap<>();

    public DownstreamQueries(PhysicalPlan plan, OutputCollector outputs) {
        plan.nodes().reversed().forEach(node -> collectErrorOutputs(node, outputs));
    }

    public List<Integer> listQueryIds(PhysicalNode node) {
        return getErrorOutputs(node.id()).stream().map(ErrorOutput::getQueryId).toList();
    }

    public RowErrorListener bindErrorListener(
            PhysicalNode node, NodeOutput input, ExpressionScope scope, boolean canFail) {
        // Binding a row's position adds it to the exchanges upstream, so it is done only where an error can occur.
        return canFail
                ? ErrorOutput.bindListener(scope, input.getLineage().table(), getErrorOutputs(node.id()))
                : (_, error) -> {
                    throw new IllegalStateException(
                            "node %s yielded %s, expected no error".formatted(node.id(), error));
                };
    }

    private void collectErrorOutputs(PhysicalNode node, OutputCollector outputs) {
        List<ErrorOutput> errorOutputs = getErrorOutputs(node.id());
        if (node.operator() instanceof PhysicalOperator.Output output) {
            StandingQuery query = output.query();
            errorOutputs.add(
                    new ErrorOutput(query, new OutputBuffers(query.id(), StandingQuery.ERROR_OUTPUT, 1, outputs)));
        }
        node.inputIds().forEach(inputId -> getErrorOutputs(inputId).addAll(errorOutputs));
    }

    private List<ErrorOutput> getErrorOutputs(String nodeId) {
        return downstreamErrorsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    }
}
