package io.bullpen.planner;

import io.bullpen.plan.physical.Placement;
import io.bullpen.plan.physical.Strategy;

/** The planner's permanent decisions on how the rows of a query are divided among tasks. */
public record Partitioning(Strategy strategy, Placement placement) {
    static Partitioning of(Strategy strategy) {
        return new Partitioning(strategy, Placement.DEFAULT);
    }

    boolean routesByKey() {
        return strategy == Strategy.KEY || strategy == Strategy.TWO_PHASE;
    }

    Partitioning withOperatorGroup(int operatorGroup) {
        return new Partitioning(strategy, placement.withOperatorGroup(operatorGroup));
    }

    Partitioning withMaxParallelism(int maxParallelism) {
        return new Partitioning(strategy, new Placement(placement.keyIndexes(), maxParallelism));
    }
}
