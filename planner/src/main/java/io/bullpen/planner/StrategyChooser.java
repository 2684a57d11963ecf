package io.bullpen.planner;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import java.util.List;
import java.util.Optional;

/** Chooses how the source rows of a query reach its first keyed operator. Later operators follow from properties. */
final class StrategyChooser {
    private final StreamProperties source;
    private final Segment segment;

    StrategyChooser(LogicalPlan plan) {
        source = StreamProperties.ofSource(plan.findStream());
        segment = findFirstSegment(plan);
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

    /** Returns the applicable strategy that adds the least to the plan of {@code running}, judged by shape. */
    Strategy chooseCheapest(List<StandingQuery> running) {
        List<Strategy> preferences = isGroupingFree(running)
                ? List.of(Strategy.KEY, Strategy.TWO_PHASE)
                : List.of(Strategy.TWO_PHASE, Strategy.KEY);
        return preferences.stream()
                .filter(strategy -> findObstacle(strategy).isEmpty())
                .findFirst()
                .orElse(Strategy.SINGLE);
    }

    private boolean isGroupingFree(List<StandingQuery> running) {
        Segment.Input input = segment.input();
        return source.findGrouping(input.keys()).isPresent()
                || (input.pipeline().canEvaluateOnInput(input.keys())
                        && running.stream()
                                .filter(query -> query.strategy() == Strategy.KEY)
                                .anyMatch(query -> findFirstSegment(query.plan())
                                        .input()
                                        .placement()
                                        .equals(input.placement())));
    }

    private static Segment findFirstSegment(LogicalPlan plan) {
        StandingQuery query = new StandingQuery(0, "", plan, Long.MIN_VALUE, Strategy.KEY, DataFormat.JSON, 1);
        return QueryNormalizer.normalizeQuery(query).getFirst();
    }
}
