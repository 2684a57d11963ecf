package io.bullpen.planner;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.Placement;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.planner.sharing.DemandPushdown;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Decides whether a new definition of a query can continue from the state of the old one. */
public final class StateReuse {
    private StateReuse() {}

    /**
     * Returns the partitioning under which {@code old} holds all state of {@code plan}: every operator, call and key.
     * Returns nothing if there is none with {@code strategy}, or if {@code plan} is another plan without state.
     */
    public static Optional<Partitioning> findPartitioning(StandingQuery old, LogicalPlan plan, Strategy strategy) {
        StandingQuery candidate = new StandingQuery(
                        old.id(), old.name(), plan, old.startNanos(), strategy, old.format(), old.partitionCount())
                .withOperatorsOf(old);
        // A placement refers to the keys of the first operator, so it applies to the plan only if that operator is
        // equal. The plans are then compared as they run, because a branch of a union or join ignores the placement.
        boolean reusable = (plan.equals(old.plan()) && strategy == old.strategy())
                || (coversState(buildPlan(old.withPlacement(Placement.DEFAULT)), buildPlan(candidate))
                        && coversState(buildPlan(old), buildPlan(candidate.withPlacement(old.placement()))));
        return reusable ? Optional.of(new Partitioning(strategy, old.placement())) : Optional.empty();
    }

    /** Returns the ID of the state of each of {@link #listStatefulNodes}. Two of them can have the same. */
    public static List<String> listStateIds(StandingQuery query) {
        return listStatefulNodes(query).stream()
                .map(node -> ((PhysicalOperator.Stateful) node.operator()).getStateId(node.id()))
                .toList();
    }

    /** Returns true if several shards have state of one key of {@code query}. One without state has time slices only to order its output. */
    public static boolean slicesState(StandingQuery query) {
        return query.strategy() == Strategy.TIME && !listStatefulNodes(query).isEmpty();
    }

    /** Returns the stateful nodes of {@code query}, each after its inputs. Saved state is stored in this order. */
    public static List<PhysicalNode> listStatefulNodes(StandingQuery query) {
        List<PhysicalNode> nodes = buildPlan(query).nodes();
        Map<String, Map<String, PhysicalNode>> ancestorsByNodeId = new HashMap<>();
        for (PhysicalNode node : nodes) {
            Map<String, PhysicalNode> ancestors = new LinkedHashMap<>();
            node.inputIds()
                    .forEach(inputId -> ancestors.putAll(Objects.requireNonNull(ancestorsByNodeId.get(inputId))));
            if (node.operator() instanceof PhysicalOperator.Stateful) {
                ancestors.put(node.id(), node);
            }
            ancestorsByNodeId.put(node.id(), ancestors);
        }
        return List.copyOf(
                Objects.requireNonNull(ancestorsByNodeId.get(nodes.getLast().id()))
                        .values());
    }

    private static PhysicalPlan buildPlan(StandingQuery query) {
        return Planner.buildPlan(query.plan().findStream(), List.of(query));
    }

    private static boolean coversState(PhysicalPlan old, PhysicalPlan candidate) {
        Map<String, List<?>> available = listStatePartsByNodeId(old);
        Map<String, List<?>> required = listStatePartsByNodeId(candidate);
        return !required.isEmpty()
                && required.entrySet().stream().allMatch(node -> {
                    List<?> parts = available.get(node.getKey());
                    return parts != null
                            && parts.containsAll(node.getValue())
                            && DemandPushdown.coversDemand(old, candidate, node.getKey());
                });
    }

    private static Map<String, List<?>> listStatePartsByNodeId(PhysicalPlan plan) {
        Map<String, List<?>> partsByNodeId = new HashMap<>();
        for (PhysicalNode node : plan.nodes()) {
            if (node.operator() instanceof PhysicalOperator.Stateful stateful) {
                partsByNodeId.put(node.id(), stateful.listStateParts());
            }
        }
        return partsByNodeId;
    }
}
