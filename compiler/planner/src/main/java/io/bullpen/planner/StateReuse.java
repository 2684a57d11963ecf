package io.bullpen.planner;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.Placement;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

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
        // equal.
        boolean reusable = (plan.equals(old.plan()) && strategy == old.strategy())
                || coversState(buildPlan(old.withPlacement(Placement.DEFAULT)), buildPlan(candidate));
        return reusable ? Optional.of(new Partitioning(strategy, old.placement())) : Optional.empty();
    }

    private static PhysicalPlan buildPlan(StandingQuery query) {
        return Planner.buildPlan(query.plan().findStream(), List.of(query));
    }

    private static boolean coversState(PhysicalPlan old, PhysicalPlan candidate) {
        Map<String, List<?>> available = listCallsByNodeId(old);
        Map<String, List<?>> required = listCallsByNodeId(candidate);
        return !required.isEmpty()
                && required.entrySet().stream().allMatch(node -> {
                    List<?> calls = available.get(node.getKey());
                    return calls != null
                            && calls.containsAll(node.getValue())
                            && DemandPushdown.coversDemand(old, candidate, node.getKey());
                });
    }

    private static Map<String, List<?>> listCallsByNodeId(PhysicalPlan plan) {
        Map<String, List<?>> callsByNodeId = new HashMap<>();
        for (PhysicalNode node : plan.nodes()) {
            switch (node.operator()) {
                case PhysicalOperator.Over over -> callsByNodeId.put(node.id(), over.calls());
                case PhysicalOperator.WholeKey keyed -> callsByNodeId.put(node.id(), keyed.listStoredColumns());
                case PhysicalOperator.WindowMerge merge -> callsByNodeId.put(node.id(), merge.calls());
                case PhysicalOperator.Join join ->
                    callsByNodeId.put(
                            node.id(),
                            Stream.concat(join.inputColumns().stream().flatMap(List::stream), Stream.of(join.range()))
                                    .toList());
                case PhysicalOperator.Scan _,
                        PhysicalOperator.Union _,
                        PhysicalOperator.RowWise _,
                        PhysicalOperator.Exchange _,
                        PhysicalOperator.PaneAggregate _,
                        PhysicalOperator.RowNumber _,
                        PhysicalOperator.Output _ -> {}
            }
        }
        return callsByNodeId;
    }
}
