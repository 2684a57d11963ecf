package io.bullpen.dataflow.graph;

import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.PaneAggregate;
import io.bullpen.plan.physical.PhysicalOperator.WindowMerge;
import io.bullpen.plan.physical.PhysicalPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves a pane aggregate into the window merge that is its only consumer, which then adds rows to its own groups. Partial aggregates
 * would create each group twice. The filters and joins between the two read only keys, so they apply to the rows instead.
 */
final class PaneFusion {
    private final Map<String, PhysicalNode> nodesById = new LinkedHashMap<>();
    private final Map<String, List<PhysicalNode>> consumersByNodeId;

    private PaneFusion(PhysicalPlan plan) {
        plan.nodes().forEach(node -> nodesById.put(node.id(), node));
        consumersByNodeId = plan.groupConsumers();
    }

    static PhysicalPlan fusePanes(PhysicalPlan plan) {
        var fusion = new PaneFusion(plan);
        for (PhysicalNode node : plan.nodes()) {
            if (node.operator() instanceof PaneAggregate pane && pane.owner() == null) {
                fusion.fusePane(node, pane);
            }
        }
        return new PhysicalPlan(List.copyOf(fusion.nodesById.values()));
    }

    private void fusePane(PhysicalNode paneNode, PaneAggregate pane) {
        boolean keepsNames =
                pane.keys().stream().allMatch(key -> key.toReference().equals(key.expression()));
        PhysicalNode first = findOnlyConsumer(paneNode);
        PhysicalNode last = first;
        while (keepsNames
                && last != null
                && (last.operator() instanceof PhysicalOperator.Filter
                        || last.operator() instanceof PhysicalOperator.LookupJoin)) {
            last = findOnlyConsumer(last);
        }
        if (first != null && last != null && last.operator() instanceof WindowMerge merge && hasKeysOf(merge, pane)) {
            nodesById.remove(paneNode.id());
            nodesById.put(last.id(), last.withOperator(merge.withPane(pane)));
            nodesById.computeIfPresent(first.id(), (_, node) -> node.withInputs(paneNode.inputIds()));
        }
    }

    private static boolean hasKeysOf(WindowMerge merge, PaneAggregate pane) {
        return merge.keys().stream()
                .map(NamedExpression::expression)
                .toList()
                .equals(pane.keys().stream().map(NamedExpression::toReference).toList());
    }

    private @Nullable PhysicalNode findOnlyConsumer(PhysicalNode node) {
        List<PhysicalNode> consumers = consumersByNodeId.getOrDefault(node.id(), List.of());
        return consumers.size() == 1 ? consumers.getFirst() : null;
    }
}
