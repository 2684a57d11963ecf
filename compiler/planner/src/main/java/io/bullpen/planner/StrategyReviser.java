package io.bullpen.planner;

import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.planner.normalization.Segment;
import io.bullpen.planner.normalization.SegmentCache;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Revises the choice between KEY and TWO_PHASE for running windows. Windows with the same routing switch together,
 * because an exchange is paid for by its first query and disappears with its last.
 */
public final class StrategyReviser {
    /** The factor by which a switch must lower the cost of the dataflow. It is well above the noise of a sample. */
    private static final double MIN_GAIN = 1.1;

    private StrategyReviser() {}

    /** Returns the choices of {@code context} after each switch among the queries {@code revisableIds} that pays, if any does. */
    public static Optional<PlanChoices> reviseStrategies(PlanningContext context, Set<Integer> revisableIds) {
        Map<Routing, List<StandingQuery>> queriesByRouting = new LinkedHashMap<>();
        for (StandingQuery query : context.running()) {
            if (revisableIds.contains(query.id())) {
                findSwitchableRouting(query)
                        .ifPresent(routing -> queriesByRouting
                                .computeIfAbsent(routing, _ -> new ArrayList<>())
                                .add(query));
            }
        }
        if (queriesByRouting.isEmpty()) {
            return Optional.empty();
        }
        PlanningContext reduced = context.withRunning(RepresentativeQueries.selectDistinct(context.running()));
        double bestNanos = reduced.estimateNanosPerEvent();
        PlanChoices best = context.choices();
        for (List<StandingQuery> queries : queriesByRouting.values()) {
            for (Strategy strategy : List.of(Strategy.KEY, Strategy.TWO_PHASE)) {
                if (queries.stream().map(best::applyTo).allMatch(query -> query.strategy() == strategy)) {
                    continue;
                }
                SortedMap<Integer, Strategy> strategies = new TreeMap<>(best.strategies());
                strategies.keySet().retainAll(revisableIds);
                queries.forEach(query -> strategies.put(query.id(), strategy));
                PlanChoices choices = best.withStrategies(strategies);
                double nanos = reduced.withChoices(choices).estimateNanosPerEvent();
                if (nanos * MIN_GAIN < bestNanos) {
                    bestNanos = nanos;
                    best = choices;
                }
            }
        }
        return Optional.of(best).filter(choices -> !choices.equals(context.choices()));
    }

    /** Returns the routing of {@code query} if KEY and TWO_PHASE both apply to it, and it has one of them. */
    private static Optional<Routing> findSwitchableRouting(StandingQuery query) {
        return query.strategy() != Strategy.SINGLE
                        && SegmentCache.getSegments(query).getFirst() instanceof Segment.Aggregate aggregate
                        && !aggregate.input().keys().isEmpty()
                ? Optional.of(aggregate.input().placement())
                : Optional.empty();
    }
}
