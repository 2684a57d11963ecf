package io.bullpen.benchmark.graph;

import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Divides a plan without joins or unions into groups of queries. A work item is one group on one shard's rows of a stage. */
final class PlanDivider {
    private PlanDivider() {}

    /**
     * Returns a plan for each channel of source rows. A channel with a share s of the queries is divided into about
     * {@code s * groupCount} plans, between the consumers of its exchanges.
     */
    static List<PhysicalPlan> dividePlan(PhysicalPlan plan, int groupCount) {
        if (groupCount == 1) {
            return List.of(plan);
        }
        Map<String, List<PhysicalNode>> pathsByNodeId = new HashMap<>();
        Map<Object, List<List<PhysicalNode>>> outputPathsByChannel = new LinkedHashMap<>();
        int outputCount = 0;
        for (PhysicalNode node : plan.nodes()) {
            List<PhysicalNode> path = new ArrayList<>(
                    node.inputIds().isEmpty()
                            ? List.of()
                            : Objects.requireNonNull(pathsByNodeId.get(node.getOnlyInputId())));
            path.add(node);
            pathsByNodeId.put(node.id(), path);
            if (node.operator() instanceof PhysicalOperator.Output) {
                Object channel = path.get(1).operator() instanceof PhysicalOperator.Exchange exchange
                        ? exchange.createChannelKey("")
                        : "";
                outputPathsByChannel
                        .computeIfAbsent(channel, _ -> new ArrayList<>())
                        .add(path);
                outputCount++;
            }
        }
        List<PhysicalPlan> plans = new ArrayList<>();
        for (List<List<PhysicalNode>> paths : outputPathsByChannel.values()) {
            int partCount = Math.max(1, Math.round((float) groupCount * paths.size() / outputCount));
            divideChannel(paths, partCount)
                    .forEach(ids -> plans.add(new PhysicalPlan(plan.nodes().stream()
                            .filter(node -> ids.contains(node.id()))
                            .toList())));
        }
        return plans;
    }

    /** Returns the node IDs of each part. The consumers of the exchanges take turns. */
    private static List<Set<String>> divideChannel(List<List<PhysicalNode>> paths, int partCount) {
        Map<String, Integer> partsByConsumerId = new HashMap<>();
        Map<Integer, Set<String>> idsByPart = new LinkedHashMap<>();
        for (List<PhysicalNode> path : paths) {
            int part = partsByConsumerId.computeIfAbsent(
                    path.get(Math.min(2, path.size() - 1)).id(), _ -> partsByConsumerId.size() % partCount);
            path.forEach(node ->
                    idsByPart.computeIfAbsent(part, _ -> new HashSet<>()).add(node.id()));
        }
        return List.copyOf(idsByPart.values());
    }
}
