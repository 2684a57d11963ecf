package io.bullpen.planner;

import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the operators that see source rows, which dominate the cost of a plan. */
final class PlanSummary {
    private final Map<String, List<PhysicalNode>> consumersByNodeId;
    private final OperatorFormatter formatter = new OperatorFormatter(List.of());
    private final Deque<PhysicalNode> remainingSources = new ArrayDeque<>();

    private PlanSummary(PhysicalPlan plan) {
        consumersByNodeId = plan.groupConsumers();
        remainingSources.add(plan.nodes().getFirst());
    }

    static List<String> listLines(PhysicalPlan plan) {
        PlanSummary summary = new PlanSummary(plan);
        List<String> lines = new ArrayList<>();
        while (!summary.remainingSources.isEmpty()) {
            PhysicalNode source = summary.remainingSources.remove();
            Map<String, Integer> countsByOperator = new TreeMap<>();
            summary.countConsumers(source, countsByOperator);
            lines.add(OperatorFormatter.escapeLineBreaks(summary.formatter.formatOperator(source.operator()))
                    + " feeds " + countsByOperator);
        }
        return lines;
    }

    private void countConsumers(PhysicalNode node, Map<String, Integer> countsByOperator) {
        for (PhysicalNode consumer : consumersByNodeId.getOrDefault(node.id(), List.of())) {
            countsByOperator.merge(consumer.operator().getClass().getSimpleName(), 1, Integer::sum);
            if (consumer.operator() instanceof PhysicalOperator.Exchange) {
                remainingSources.add(consumer);
            } else if (consumer.operator() instanceof PhysicalOperator.RowWise) {
                countConsumers(consumer, countsByOperator);
            }
        }
    }
}
