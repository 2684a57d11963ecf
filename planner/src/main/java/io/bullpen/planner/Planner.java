package io.bullpen.planner;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.StreamTable;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entry points of the planner. Each is a pure function of its arguments. */
public final class Planner {
    private static final String AUTO = "auto";
    private static final double HIGH_VOLUME_ROWS_PER_EVENT = 0.4;
    private static final int HIGH_VOLUME_PARTITION_COUNT = 16;

    private Planner() {}

    /** Returns the shared plan of {@code queries}, which all read {@code table}. Their order has no effect. */
    public static PhysicalPlan buildPlan(StreamTable table, List<StandingQuery> queries, PlanChoices choices) {
        return PlanBuilder.buildPlan(table, queries, choices);
    }

    /** Returns the plan that {@code queries} have before any statistics are known. */
    public static PhysicalPlan buildPlan(StreamTable table, List<StandingQuery> queries) {
        return buildPlan(table, queries, PlanChoices.NONE);
    }

    /**
     * Returns the strategy to record for a new query.
     *
     * @param forced null to let the planner choose
     * @param running the queries on the same stream
     * @throws QueryException if {@code forced} cannot apply, or if the query exceeds a limit of the planner
     */
    public static Strategy chooseStrategy(LogicalPlan plan, @Nullable Strategy forced, List<StandingQuery> running) {
        StrategyChooser chooser = new StrategyChooser(plan);
        if (forced == null) {
            return chooser.chooseCheapest(running);
        }
        Optional<String> obstacle = chooser.findObstacle(forced);
        if (obstacle.isPresent()) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "'partitioning' = '%s' cannot apply: %s; use 'auto' or '%s'"
                            .formatted(
                                    formatStrategy(forced),
                                    obstacle.get(),
                                    formatStrategy(chooser.chooseCheapest(running))));
        }
        return forced;
    }

    /** Returns the default partition count of the result topic. A query without a result key can use only one. */
    public static int choosePartitionCount(LogicalPlan plan) {
        boolean keyed = false;
        for (LogicalNode node : plan.listNodes()) {
            if (node instanceof LogicalNode.Over over) {
                keyed = !over.keys().isEmpty();
            }
        }
        return keyed && OutputEstimator.estimateRowsPerEvent(plan) >= HIGH_VOLUME_ROWS_PER_EVENT
                ? HIGH_VOLUME_PARTITION_COUNT
                : 1;
    }

    /** Returns the lines of {@code EXPLAIN} for {@code query} beside {@code running}, which may include it. */
    public static String explainQuery(StandingQuery query, List<StandingQuery> running, PlanChoices choices) {
        List<StandingQuery> queries = Stream.concat(
                        running.stream().filter(other -> other.id() != query.id()), Stream.of(query))
                .toList();
        return new PlanExplainer(buildPlan(query.plan().findStream(), queries, choices), query).formatPlan();
    }

    /** Parses a value of the {@code 'partitioning'} option. Returns null for {@code auto}. */
    public static @Nullable Strategy parseStrategy(String text) {
        if (text.equalsIgnoreCase(AUTO)) {
            return null;
        }
        return Arrays.stream(Strategy.values())
                .filter(strategy -> formatStrategy(strategy).equalsIgnoreCase(text))
                .findFirst()
                .orElseThrow(() -> new QueryException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "'partitioning' = '%s' is not a strategy; use 'auto', 'key', 'two-phase', 'time' or 'single'"
                                .formatted(text)));
    }

    /** Returns the value of the {@code 'partitioning'} option that forces {@code strategy}. */
    public static String formatStrategy(Strategy strategy) {
        return strategy.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
