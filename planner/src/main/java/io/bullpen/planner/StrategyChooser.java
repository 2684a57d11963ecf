package io.bullpen.planner;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.planner.cost.StreamStatistics;
import java.util.Collections;
import java.util.Comparator;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Chooses how the source rows of a query reach its first keyed operator. Later operators follow from properties. */
final class StrategyChooser {
    /** TIME and SINGLE give up sharing with later queries for good, so they must make the whole plan this much cheaper. */
    private static final double UNSHARED_STATE_PENALTY = 1.1;

    /** Removes rounding errors, so that equal plans tie and the first strategy wins. */
    private static final double COST_RESOLUTION_NANOS = 1e-6;

    private final LogicalPlan plan;
    private final Segment segment;
    private final PlanningContext context;

    StrategyChooser(LogicalPlan plan, PlanningContext context) {
        this.plan = plan;
        segment = QueryNormalizer.normalizeQuery(createCandidate(plan, Strategy.KEY))
                .getFirst();
        // Only a window can change its strategy when the rate changes.
        this.context = segment instanceof Segment.Aggregate ? context : context.toPeakRate();
    }

    /** Returns a query that is planned after all recorded ones. */
    static StandingQuery createCandidate(LogicalPlan plan, Strategy strategy) {
        return new StandingQuery(Integer.MAX_VALUE, "", plan, Long.MIN_VALUE, strategy, DataFormat.JSON, 1);
    }

    /** Returns why {@code strategy} cannot apply, if it cannot. */
    Optional<String> findObstacle(Strategy strategy) {
        String obstacle = switch (strategy) {
            case KEY ->
                segment.input().keys().isEmpty() ? "the query has no PARTITION BY or GROUP BY key to route by" : null;
            case TWO_PHASE ->
                segment instanceof Segment.Aggregate
                        ? null
                        : "the query needs its source rows in event order, and only windows have partial aggregates";
            case TIME ->
                switch (segment) {
                    case Segment.Over over ->
                        SlicePlanner.findObstacle(over.calls()).orElse(null);
                    case Segment.Result _ -> null;
                    case Segment.Aggregate _, Segment.Rank _ ->
                        "a window needs no event order, and its partial aggregates already divide a key among tasks";
                };
            case SINGLE -> null;
        };
        return Optional.ofNullable(obstacle);
    }

    StreamStatistics getStatistics() {
        return context.statistics();
    }

    Strategy chooseCheapest() {
        SortedMap<Strategy, Double> totals = estimateTotals(reduceContext());
        return Collections.min(
                        totals.entrySet(),
                        Comparator.comparingLong(total ->
                                Math.round(total.getValue() * getPenalty(total.getKey()) / COST_RESOLUTION_NANOS)))
                .getKey();
    }

    /** Returns, for each applicable strategy, the nanoseconds per event that it adds to the busiest task. */
    SortedMap<Strategy, Double> estimateCosts() {
        PlanningContext reduced = reduceContext();
        double baseNanos = reduced.estimateNanosPerEvent();
        SortedMap<Strategy, Double> costs = estimateTotals(reduced);
        costs.replaceAll((_, totalNanos) -> totalNanos - baseNanos);
        return costs;
    }

    private PlanningContext reduceContext() {
        return context.withRunning(RepresentativeQueries.selectRelated(context.running(), segment.input()));
    }

    private SortedMap<Strategy, Double> estimateTotals(PlanningContext reduced) {
        SortedMap<Strategy, Double> totals = new TreeMap<>();
        for (Strategy strategy : Strategy.values()) {
            if (findObstacle(strategy).isEmpty()) {
                totals.put(
                        strategy,
                        reduced.addQuery(createCandidate(plan, strategy)).estimateNanosPerEvent());
            }
        }
        return totals;
    }

    private double getPenalty(Strategy strategy) {
        if (strategy == Strategy.KEY || strategy == Strategy.TWO_PHASE) {
            return 1;
        }
        // An assumed selectivity or key count is no reason to give up routing by key.
        return getStatistics().sampledRowCount() == 0
                        && findObstacle(Strategy.KEY).isEmpty()
                ? Double.POSITIVE_INFINITY
                : UNSHARED_STATE_PENALTY;
    }
}
