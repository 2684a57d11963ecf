package io.bullpen.planner;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.cost.ResourceEstimate;
import io.bullpen.planner.cost.ResourceEstimator;
import io.bullpen.planner.cost.RowEstimator;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.planner.sharing.PlanBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The entry points of the planner. Each is a pure function of its arguments. */
public final class Planner {
    private static final String AUTO = "auto";
    /** Every partition adds to each commit, so a topic gets no more than can each receive this many rows. */
    private static final double ROWS_PER_PARTITION_SECOND = 120_000;

    private static final int MAX_PARTITION_COUNT = 64;

    private Planner() {}

    /** Returns the shared plan of {@code queries}, which all read {@code table}. Their order has no effect. */
    public static PhysicalPlan buildPlan(StreamTable table, List<StandingQuery> queries, PlanChoices choices) {
        return buildPlan(List.of(table), queries, choices);
    }

    /** Returns the shared plan of {@code queries}. Its scans are those of {@code tables} in order, and then of any other stream that is read. */
    public static PhysicalPlan buildPlan(List<StreamTable> tables, List<StandingQuery> queries, PlanChoices choices) {
        return PlanBuilder.buildPlan(tables, queries, choices);
    }

    /** Returns the plan that {@code queries} have before any statistics are known. */
    public static PhysicalPlan buildPlan(StreamTable table, List<StandingQuery> queries) {
        return buildPlan(table, queries, PlanChoices.NONE);
    }

    /**
     * Returns the decisions to record for a new query.
     *
     * @param forced null to let the planner choose
     * @throws QueryException if {@code forced} cannot apply, or if the query exceeds a limit of the planner
     */
    public static Partitioning choosePartitioning(
            LogicalPlan plan, @Nullable Strategy forced, PlanningContext context) {
        return OperatorGroupChooser.assignGroup(
                plan, chooseRouting(new StrategyChooser(plan, context), forced), context);
    }

    private static Partitioning chooseRouting(StrategyChooser chooser, @Nullable Strategy forced) {
        if (forced == null) {
            return chooser.chooseCheapest(null);
        }
        Optional<String> obstacle = chooser.findObstacle(forced);
        if (obstacle.isPresent()) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "'partitioning' = '%s' cannot apply: %s; use 'auto' or '%s'"
                            .formatted(
                                    formatStrategy(forced),
                                    obstacle.get(),
                                    formatStrategy(chooser.chooseCheapest(null).strategy())));
        }
        return Partitioning.of(forced).routesByKey() ? chooser.chooseCheapest(forced) : Partitioning.of(forced);
    }

    /** Returns the strategy for a new query beside {@code running}, on a stream without statistics. */
    public static Strategy chooseStrategy(LogicalPlan plan, @Nullable Strategy forced, List<StandingQuery> running) {
        return choosePartitioning(
                        plan,
                        forced,
                        new PlanningContext(plan.findStream(), running, PlanChoices.NONE, StreamStatistics.ASSUMED))
                .strategy();
    }

    /** Returns what {@code plan} needs if it shares nothing, unless the rate of one of its streams is unknown. */
    public static Optional<ResourceEstimate> estimateResources(
            LogicalPlan plan, Function<StreamTable, StreamStatistics> statisticsByStream) {
        Strategy strategy = plan.getTimeRequirements().mergesInputs() ? Strategy.KEY : Strategy.SINGLE;
        return ResourceEstimator.estimatePlan(
                buildPlan(plan.findStream(), List.of(StrategyChooser.createCandidate(plan, strategy))),
                statisticsByStream);
    }

    /** Returns the default partition count on a stream without statistics. */
    public static int choosePartitionCount(LogicalPlan plan) {
        return choosePartitionCount(plan, StreamStatistics.ASSUMED);
    }

    /** Returns the default partition count of the result topic. A query without a result key can use only one. */
    public static int choosePartitionCount(LogicalPlan plan, StreamStatistics statistics) {
        // Every strategy has the same output, and SINGLE always applies.
        PhysicalPlan physical =
                buildPlan(plan.findStream(), List.of(StrategyChooser.createCandidate(plan, Strategy.SINGLE)));
        PhysicalNode output = physical.nodes().getLast();
        if (((PhysicalOperator.Output) output.operator()).keys().isEmpty()) {
            return 1;
        }
        StreamStatistics peak = statistics.toPeakRate();
        double rowsPerSecond =
                new RowEstimator(physical, peak).getOutput(output).rowsPerEvent() * peak.eventsPerSecond();
        return Integer.highestOneBit(
                Math.clamp((long) (rowsPerSecond / ROWS_PER_PARTITION_SECOND), 1, MAX_PARTITION_COUNT));
    }

    /** Returns the lines of {@code EXPLAIN} for {@code query}, which may be among the running ones.
     *
     * @param actualsByNodeId the measurements to print with each operator
     */
    public static String explainQuery(
            StandingQuery query, PlanningContext context, Map<String, String> actualsByNodeId) {
        return new PlanExplainer(context.choices().applyTo(query), context.removeQuery(query.id()))
                .formatPlan(actualsByNodeId);
    }

    /** Returns a line for the scan and for each exchange of source rows, with the operators that consume those rows. */
    public static List<String> summarizePlan(PhysicalPlan plan) {
        return PlanSummary.listLines(plan);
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
