package io.bullpen.planner;

import io.bullpen.data.KeyGroups;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.Placement;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.planner.cost.CostModel;
import io.bullpen.planner.cost.KeyDistribution;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.planner.normalization.Segment;
import io.bullpen.planner.normalization.SegmentCache;
import io.bullpen.planner.sharing.SlicePlanner;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses how the source rows of a query reach its first keyed operator. Later operators follow from properties. */
final class StrategyChooser {
    /** State that later queries are unlikely to share must make the whole plan this much cheaper. */
    private static final double UNSHARED_STATE_PENALTY = 1.1;

    /** Removes rounding errors, so that equal plans tie and the first strategy wins. */
    private static final double COST_RESOLUTION_NANOS = 1e-6;

    private static final String WHOLE_KEY_OBSTACLE = "the first operator needs all rows of a key in one task";

    private final LogicalPlan plan;
    private final Segment segment;
    private final PlanningContext context;

    StrategyChooser(LogicalPlan plan, PlanningContext context) {
        this.plan = plan;
        segment = SegmentCache.getSegments(createCandidate(plan, Strategy.KEY)).getFirst();
        // Only a window can change its strategy when the rate changes.
        this.context = segment instanceof Segment.Aggregate ? context : context.toPeakRate();
    }

    /** Returns a query that is planned after all recorded ones. */
    static StandingQuery createCandidate(LogicalPlan plan, Strategy strategy) {
        return new StandingQuery(Integer.MAX_VALUE, "", plan, Long.MIN_VALUE, strategy, DataFormat.JSON, 1);
    }

    /** Returns the routing of the first keyed operator under {@code partitioning}. */
    Routing deriveRouting(Partitioning partitioning) {
        return SegmentCache.getSegments(createCandidate(partitioning))
                .getFirst()
                .input()
                .placement();
    }

    /** Returns why {@code strategy} cannot apply, if it cannot. */
    Optional<String> findObstacle(Strategy strategy) {
        if (segment instanceof Segment.Combination) {
            return strategy == Strategy.KEY
                    ? Optional.empty()
                    : Optional.of("each operator of a query with several inputs is placed by its own keys");
        }
        String obstacle = switch (strategy) {
            case KEY ->
                segment.input().keys().isEmpty() ? "the query has no PARTITION BY or GROUP BY key to route by" : null;
            case TWO_PHASE ->
                switch (segment) {
                    case Segment.Aggregate _ -> null;
                    case Segment.WholeKey _ -> WHOLE_KEY_OBSTACLE;
                    case Segment.Over _, Segment.Rank _, Segment.Result _, Segment.Combination _ ->
                        "the query needs its source rows in event order, and only windows have partial aggregates";
                };
            case TIME ->
                switch (segment) {
                    case Segment.Over over ->
                        SlicePlanner.findObstacle(over.calls()).orElse(null);
                    case Segment.Result _, Segment.Combination _ -> null;
                    case Segment.WholeKey _ -> WHOLE_KEY_OBSTACLE;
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

    /** Returns the cheapest alternative, among those of {@code forced} unless it is null. */
    Partitioning chooseCheapest(@Nullable Strategy forced) {
        PlanningContext reduced = reduceContext();
        Map<Partitioning, Double> totals =
                estimateTotals(reduced, forced == null ? List.of(Strategy.values()) : List.of(forced));
        Optional<Routing> reused = chooseRunningRouting(totals.keySet());
        Predicate<Partitioning> reusesRouting =
                partitioning -> partitioning.routesByKey() && reused.equals(Optional.of(deriveRouting(partitioning)));
        boolean canReuseExchange = reused.isPresent()
                || (totals.containsKey(Partitioning.of(Strategy.TWO_PHASE))
                        && !RepresentativeQueries.listRowRoutings(context.running())
                                .isEmpty());
        // The filter of this query would keep a new exchange small, but later queries join it until it carries all
        // rows.
        double newExchangeNanos = canReuseExchange
                ? CostModel.SHARED_EXCHANGE_NANOS / getStatistics().taskCount()
                : 0;
        totals.replaceAll((partitioning, nanos) -> reusesRouting.test(partitioning)
                ? nanos
                : nanos * getPenalty(partitioning)
                        + (partitioning.strategy() == Strategy.TWO_PHASE ? 0 : newExchangeNanos));
        return findCheapest(totals, _ -> true).orElseThrow();
    }

    /** Returns the nanoseconds per event that {@code chosen} and each alternative add to the busiest task. */
    Map<Partitioning, Double> estimateCosts(Partitioning chosen) {
        PlanningContext reduced = reduceContext();
        double baseNanos = reduced.estimateNanosPerEvent();
        Map<Partitioning, Double> costs = estimateTotals(reduced, List.of(Strategy.values()));
        addEstimate(costs, reduced, chosen);
        costs.replaceAll((_, totalNanos) -> totalNanos - baseNanos);
        return costs;
    }

    /** Returns the least skewed routing of {@code candidates} that running queries have, so that queries with equal keys agree on one. */
    private Optional<Routing> chooseRunningRouting(Set<Partitioning> candidates) {
        List<Routing> applicable = candidates.stream()
                .filter(Partitioning::routesByKey)
                .map(this::deriveRouting)
                .toList();
        return RepresentativeQueries.listRowRoutings(context.running()).stream()
                .filter(applicable::contains)
                .min(Comparator.comparingDouble(routing -> getStatistics()
                        .sample()
                        .describeKeys(routing.keys())
                        .map(KeyDistribution::busiestOwnerShare)
                        .orElse(1.0)));
    }

    private PlanningContext reduceContext() {
        return context.withRunning(RepresentativeQueries.selectRelated(context.running(), segment.input()));
    }

    /** Prices each strategy with each routing key, and then halves the parallelism of the best one while that pays. */
    private Map<Partitioning, Double> estimateTotals(PlanningContext reduced, List<Strategy> strategies) {
        Map<Partitioning, Double> totals = new LinkedHashMap<>();
        List<Partitioning> defaults = strategies.stream()
                .filter(strategy -> findObstacle(strategy).isEmpty())
                .map(Partitioning::of)
                .toList();
        defaults.forEach(partitioning -> addEstimate(totals, reduced, partitioning));
        if (segment instanceof Segment.Combination) {
            return totals;
        }
        for (List<Integer> keyIndexes : listOtherRoutingKeys()) {
            Placement placement = new Placement(keyIndexes, KeyGroups.COUNT);
            defaults.stream()
                    .filter(Partitioning::routesByKey)
                    .forEach(base -> addEstimate(totals, reduced, new Partitioning(base.strategy(), placement)));
        }
        if (!segment.input().keys().isEmpty()) {
            findCheapest(totals, Partitioning::routesByKey)
                    .ifPresent(widest -> addNarrowerEstimates(totals, reduced, widest));
        }
        return totals;
    }

    private void addNarrowerEstimates(Map<Partitioning, Double> totals, PlanningContext reduced, Partitioning widest) {
        double previousNanos = addEstimate(totals, reduced, widest);
        for (int count = Integer.highestOneBit(getStatistics().taskCount() - 1); count > 1; count /= 2) {
            double nanos = addEstimate(totals, reduced, widest.withMaxParallelism(count));
            if (nanos >= previousNanos) {
                return;
            }
            previousNanos = nanos;
        }
    }

    private double addEstimate(Map<Partitioning, Double> totals, PlanningContext reduced, Partitioning partitioning) {
        return totals.computeIfAbsent(
                partitioning,
                _ -> reduced.addQuery(createCandidate(partitioning)).estimateNanosPerEvent());
    }

    /** Returns the parts that running queries route by, each single key and the whole key, except the default. */
    private Set<List<Integer>> listOtherRoutingKeys() {
        List<Expression> keys = segment.input().keys();
        return Stream.of(
                        RepresentativeQueries.listRowRoutings(context.running()).stream()
                                .map(Routing::keys),
                        keys.stream().map(List::of),
                        Stream.of(keys))
                .flatMap(Function.identity())
                .filter(part -> !part.isEmpty()
                        && keys.containsAll(part)
                        && !new Routing.ByHash(part).equals(segment.input().placement()))
                .map(part -> part.stream().map(keys::indexOf).toList())
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    private static Optional<Partitioning> findCheapest(
            Map<Partitioning, Double> totals, Predicate<Partitioning> filter) {
        return totals.entrySet().stream()
                .filter(total -> filter.test(total.getKey()))
                .min(Comparator.comparingLong(total -> Math.round(total.getValue() / COST_RESOLUTION_NANOS)))
                .map(Map.Entry::getKey);
    }

    private StandingQuery createCandidate(Partitioning partitioning) {
        return createCandidate(plan, partitioning.strategy()).withPlacement(partitioning.placement());
    }

    /** Returns the factor for a {@code partitioning} that reuses no routing. */
    private double getPenalty(Partitioning partitioning) {
        if (partitioning.routesByKey() && partitioning.placement().equals(Placement.DEFAULT)) {
            return 1;
        }
        if (partitioning.strategy() == Strategy.TIME && splitsFrequentKeys()) {
            return Double.POSITIVE_INFINITY;
        }
        // An assumed selectivity or key count is no reason to give up routing by the whole key.
        return getStatistics().sampledRowCount() == 0
                        && findObstacle(Strategy.KEY).isEmpty()
                ? Double.POSITIVE_INFINITY
                : UNSHARED_STATE_PENALTY;
    }

    /** Returns true if KEY slices the frequent keys as TIME would, in an exchange that later queries can share. */
    private boolean splitsFrequentKeys() {
        List<Expression> keys = segment.input().keys();
        return segment instanceof Segment.Over over
                && SlicePlanner.canSplitKeys(over.calls())
                && !keys.isEmpty()
                && keys.stream().allMatch(ColumnReference.class::isInstance)
                && segment.input().pipeline().canEvaluateOnInput(keys);
    }
}
