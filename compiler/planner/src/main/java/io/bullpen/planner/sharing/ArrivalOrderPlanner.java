package io.bullpen.planner.sharing;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.PaneAggregate;
import io.bullpen.plan.physical.PhysicalOperator.WindowMerge;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.planner.normalization.GroupKeys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the window aggregations in which FIRST_VALUE and LAST_VALUE can rely on the order of arrival. A pane and its
 * merges change together, because only unordered partial aggregates have positions. Snapshots have none, so state is
 * unaffected.
 */
final class ArrivalOrderPlanner {
    private final Map<String, PhysicalNode> nodesById = new LinkedHashMap<>();
    private final Map<String, List<PhysicalNode>> consumersByNodeId;

    private ArrivalOrderPlanner(List<PhysicalNode> nodes) {
        nodes.forEach(node -> nodesById.put(node.id(), node));
        consumersByNodeId = new PhysicalPlan(nodes).groupConsumers();
    }

    static List<PhysicalNode> markOrderedAggregates(List<PhysicalNode> nodes) {
        ArrivalOrderPlanner planner = new ArrivalOrderPlanner(nodes);
        for (PhysicalNode node : nodes) {
            if (node.operator() instanceof PaneAggregate pane
                    && dependsOnOrder(pane.calls())
                    && planner.receivesEventOrder(node, pane)
                    && planner.mergesInOrder(node, true)) {
                planner.replaceOperator(node, pane.withOrderedInput());
                planner.markMerges(node);
            }
        }
        return List.copyOf(planner.nodesById.values());
    }

    private boolean receivesEventOrder(PhysicalNode node, PaneAggregate pane) {
        PhysicalNode input = Objects.requireNonNull(nodesById.get(node.getOnlyInputId()));
        return switch (input.operator()) {
            case PhysicalOperator.Exchange exchange ->
                (exchange.slicing() == null || pane.owner() != null)
                        && exchange.order() != null
                        && new GroupKeys(pane.keys())
                                .listExpressions()
                                .containsAll(exchange.order().keys());
            case PhysicalOperator.RowWise _ -> receivesEventOrder(input, pane);
            case PhysicalOperator.Scan _,
                    PhysicalOperator.Combining _,
                    PhysicalOperator.PaneAggregate _,
                    PhysicalOperator.Stateful _,
                    PhysicalOperator.RowNumber _,
                    PhysicalOperator.Output _ -> false;
        };
    }

    /**
     * Returns true if no consumer needs positions to combine the partial aggregates of {@code node}.
     *
     * @param inOrder false after an exchange
     */
    private boolean mergesInOrder(PhysicalNode node, boolean inOrder) {
        return getConsumers(node).stream().allMatch(consumer -> switch (consumer.operator()) {
            case WindowMerge merge -> !dependsOnOrder(merge.calls()) || inOrder;
            case PaneAggregate coarser -> !dependsOnOrder(coarser.calls());
            case RunningGroups groups -> !dependsOnOrder(groups.calls());
            case PhysicalOperator.Exchange _ -> mergesInOrder(consumer, false);
            case PhysicalOperator.Scan _,
                    PhysicalOperator.Combining _,
                    PhysicalOperator.RowWise _,
                    PhysicalOperator.Over _,
                    PhysicalOperator.WholeKey _,
                    PhysicalOperator.RowNumber _,
                    PhysicalOperator.Output _ -> mergesInOrder(consumer, inOrder);
        });
    }

    private void markMerges(PhysicalNode node) {
        for (PhysicalNode consumer : getConsumers(node)) {
            switch (consumer.operator()) {
                case WindowMerge merge
                when dependsOnOrder(merge.calls()) -> replaceOperator(consumer, merge.withOrderedInput());
                case WindowMerge _, PaneAggregate _, RunningGroups _ -> {}
                case PhysicalOperator.Scan _,
                        PhysicalOperator.Combining _,
                        PhysicalOperator.RowWise _,
                        PhysicalOperator.Exchange _,
                        PhysicalOperator.Over _,
                        PhysicalOperator.WholeKey _,
                        PhysicalOperator.RowNumber _,
                        PhysicalOperator.Output _ -> markMerges(consumer);
            }
        }
    }

    private void replaceOperator(PhysicalNode node, PhysicalOperator operator) {
        nodesById.put(node.id(), node.withOperator(operator));
    }

    private List<PhysicalNode> getConsumers(PhysicalNode node) {
        return consumersByNodeId.getOrDefault(node.id(), List.of());
    }

    private static boolean dependsOnOrder(List<AggregateCall> calls) {
        return calls.stream().anyMatch(AggregateCall::dependsOnOrder);
    }
}
