package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.edge.RowCounter;
import io.bullpen.dataflow.graph.fragment.FragmentPlan;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Counts the rows of every node, once per batch. */
final class GraphProfiler {
    private final FragmentPlan plan;
    private final Map<String, NodeCounters> countersByNodeId = new HashMap<>();
    private final Map<Integer, NodeCounters> outputsByQueryId = new HashMap<>();

    private record NodeCounters(PhysicalNode node, RowCounter rows, LongSupplier retainedBytes) {}

    GraphProfiler(FragmentPlan plan) {
        this.plan = plan;
    }

    void addNode(PhysicalNode node, NodeOutput rows, LongSupplier retainedBytes) {
        NodeCounters counters = new NodeCounters(node, new RowCounter(), retainedBytes);
        rows.getScope().addConsumer(counters.rows());
        countersByNodeId.put(node.id(), counters);
        if (node.operator() instanceof PhysicalOperator.Output output) {
            outputsByQueryId.put(output.query().id(), counters);
        }
    }

    Map<String, OperatorProfile> profileQuery(int queryId) {
        Map<String, OperatorProfile> profiles = new TreeMap<>();
        collectProfiles(outputsByQueryId.get(queryId), profiles);
        return profiles;
    }

    private void collectProfiles(@Nullable NodeCounters counters, Map<String, OperatorProfile> profiles) {
        if (counters != null) {
            profiles.put(
                    plan.getOriginalId(counters.node().id()),
                    new OperatorProfile(
                            counters.rows().getCount(), counters.retainedBytes().getAsLong()));
            counters.node().inputIds().forEach(inputId -> collectProfiles(countersByNodeId.get(inputId), profiles));
        }
    }
}
