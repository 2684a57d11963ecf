package io.bullpen.planner;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.planner.cost.CostModel;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.planner.normalization.Segment;
import io.bullpen.planner.normalization.SegmentCache;
import io.bullpen.planner.sharing.SlicePlanner;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Assigns the OVER operators that need all rows of a key in one task to groups. Each group routes a key to another task, so
 * the queries on a frequent key run in parallel although its rows cannot be divided. A group costs an exchange.
 */
final class OperatorGroupChooser {
    /** The most cores by which one group may raise the load of a task above the mean. */
    private static final double MAX_EXCESS_CORES = 0.2;
    /** Without statistics, this share fills a group when its operators cost about ten times as much as its exchange. */
    private static final double ASSUMED_EXCESS_SHARE = 0.15;

    private OperatorGroupChooser() {}

    /** Returns {@code partitioning} with the first group that has room for {@code plan}, or else with the least loaded one. */
    static Partitioning assignGroup(LogicalPlan plan, Partitioning partitioning, PlanningContext context) {
        StandingQuery candidate =
                StrategyChooser.createCandidate(plan, partitioning.strategy()).withPlacement(partitioning.placement());
        if (partitioning.strategy() != Strategy.KEY
                || !(SegmentCache.getSegments(candidate).getFirst() instanceof Segment.Over over)
                || SlicePlanner.canSplitKeys(over.calls())) {
            return partitioning;
        }
        List<Expression> keys = getRoutingKeys(candidate);
        Map<Integer, List<StandingQuery>> queriesByGroup = context.running().stream()
                .filter(query -> query.placement().operatorGroup() > 0
                        && getRoutingKeys(query).equals(keys))
                .collect(Collectors.groupingBy(query -> query.placement().operatorGroup()));
        NavigableMap<Double, Partitioning> choicesByExcess = new TreeMap<>();
        for (int group = 1; group <= context.statistics().taskCount(); group++) {
            Partitioning grouped = partitioning.withOperatorGroup(group);
            List<StandingQuery> members = queriesByGroup.get(group);
            double excessCores = members == null
                    ? 0
                    : estimateExcessCores(
                            context.withRunning(members)
                                    .addQuery(candidate.withPlacement(grouped.placement()))
                                    .toPeakRate(),
                            keys);
            if (excessCores <= MAX_EXCESS_CORES) {
                return grouped;
            }
            choicesByExcess.putIfAbsent(excessCores, grouped);
        }
        return choicesByExcess.firstEntry().getValue();
    }

    private static double estimateExcessCores(PlanningContext group, List<Expression> keys) {
        StreamStatistics statistics = group.statistics();
        PhysicalPlan plan = group.buildPlan();
        CostModel model = new CostModel(plan, statistics);
        double rowNanos = plan.nodes().stream()
                .skip(1)
                .mapToDouble(model::estimateSourceRowNanos)
                .sum();
        double excessShare = statistics
                .sample()
                .describeKeys(keys)
                .map(distribution -> distribution.busiestOwnerShare() - 1.0 / statistics.taskCount())
                .orElse(ASSUMED_EXCESS_SHARE);
        return excessShare * rowNanos * statistics.eventsPerSecond() / 1e9;
    }

    private static List<Expression> getRoutingKeys(StandingQuery query) {
        return SegmentCache.getSegments(query).getFirst().input().placement().keys();
    }
}
