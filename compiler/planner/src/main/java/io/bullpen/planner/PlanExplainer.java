package io.bullpen.planner;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.Placement;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.planner.cost.RowEstimate;
import io.bullpen.planner.cost.RowEstimator;
import io.bullpen.planner.cost.StreamStatistics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes the path of one query through a shared plan, from its output down to the scan. */
final class PlanExplainer {
    private final StandingQuery query;
    private final StrategyChooser chooser;
    private final RowEstimator estimator;
    private final StreamStatistics statistics;
    private final OperatorFormatter formatter;
    private final Map<String, Integer> queryCountsByNodeId = new HashMap<>();
    private final Map<Object, Integer> exchangeCountsByChannel = new HashMap<>();

    /** The query's nodes, from its output to the scan. */
    private final List<PhysicalNode> path = new ArrayList<>();

    PlanExplainer(StandingQuery query, PlanningContext context) {
        this.query = query;
        PhysicalPlan plan = context.addQuery(query).buildPlan();
        chooser = new StrategyChooser(query.plan(), context);
        statistics = context.statistics();
        estimator = new RowEstimator(plan, statistics);
        formatter = new OperatorFormatter(QueryNormalizer.normalizeQuery(query));
        for (PhysicalNode node : plan.nodes().reversed()) {
            if (node.operator() instanceof PhysicalOperator.Output output) {
                queryCountsByNodeId.put(node.id(), 1);
                if (output.query().id() == query.id()) {
                    path.add(node);
                }
            } else if (!path.isEmpty() && path.getLast().inputIds().contains(node.id())) {
                path.add(node);
            }
            if (node.operator() instanceof PhysicalOperator.Exchange exchange) {
                exchangeCountsByChannel.merge(exchange.createChannelKey(node.getOnlyInputId()), 1, Integer::sum);
            }
            for (String inputId : node.inputIds()) {
                queryCountsByNodeId.merge(inputId, countQueries(node), Integer::sum);
            }
        }
    }

    String formatPlan(Map<String, String> actualsByNodeId) {
        Deque<String> headings = new ArrayDeque<>();
        path.reversed().forEach(node -> headings.push(formatter.formatOperator(node.operator())));
        StringBuilder text = new StringBuilder()
                .append("Strategy: " + Planner.formatStrategy(query.strategy()) + " (" + describeStrategy() + ")\n")
                .append(formatCosts())
                .append(formatOperatorGroup())
                .append("Result partitions: " + query.partitionCount() + "\n");
        for (int index = 0; index < path.size(); index++) {
            int queryCount = countQueries(path.get(index));
            String indent = "  ".repeat(index);
            text.append(
                    indent + headings.pop() + (queryCount > 1 ? " (shared by " + queryCount + " queries)\n" : "\n"));
            Stream.of(
                            findNote(index),
                            findEstimate(index),
                            Optional.ofNullable(
                                    actualsByNodeId.get(path.get(index).id())))
                    .flatMap(Optional::stream)
                    .forEach(note -> text.append(indent + "  | " + note + "\n"));
        }
        return text.toString();
    }

    private String formatOperatorGroup() {
        int group = query.placement().operatorGroup();
        return group == 0
                ? ""
                : "Operator group: " + group
                        + " (its keys cannot be split by time, so each group routes a key to another task)\n";
    }

    private String formatCosts() {
        Partitioning chosen = new Partitioning(query.strategy(), query.placement()).withOperatorGroup(0);
        Map<Partitioning, Double> costs = chooser.estimateCosts(chosen);
        StringBuilder text = new StringBuilder(String.format(
                Locale.ROOT,
                "Cost: adds %.2f ns per event to the busiest of %d tasks at %.0f events/s (%s)\n",
                costs.remove(chosen),
                statistics.taskCount(),
                chooser.getStatistics().eventsPerSecond(),
                statistics.sampledRowCount() == 0 ? "no statistics" : statistics.sampledRowCount() + " sampled rows"));
        for (Strategy strategy : Strategy.values()) {
            String prefix = "Rejected: " + Planner.formatStrategy(strategy);
            chooser.findObstacle(strategy).ifPresent(obstacle -> text.append(prefix + " (" + obstacle + ")\n"));
            costs.forEach((rejected, nanos) -> {
                if (rejected.strategy() == strategy) {
                    text.append(String.format(
                            Locale.ROOT,
                            "%s%s (would add %.2f ns)\n",
                            prefix,
                            describePlacement(rejected, chosen),
                            nanos));
                }
            });
        }
        return text.toString();
    }

    private String describePlacement(Partitioning partitioning, Partitioning chosen) {
        boolean differs = !partitioning.placement().equals(Placement.DEFAULT)
                || !chosen.placement().equals(Placement.DEFAULT);
        return partitioning.routesByKey() && differs
                ? " by " + formatter.formatRouting(chooser.deriveRouting(partitioning))
                : "";
    }

    private Optional<String> findEstimate(int index) {
        RowEstimate rows = estimator.getOutput(path.get(index));
        return statistics.sampledRowCount() == 0
                ? Optional.empty()
                : Optional.of(String.format(
                        Locale.ROOT,
                        "estimate: rows_per_event=%.3g skew=%.2f",
                        rows.rowsPerEvent(),
                        rows.busiestShare() * statistics.taskCount()));
    }

    private String describeStrategy() {
        return switch (query.strategy()) {
            case KEY -> "the rows of a key meet in one task";
            case TWO_PHASE -> "rows are aggregated where they already are, and at most partial aggregates move";
            case TIME -> "rows are routed by event-time slice";
            case SINGLE -> "filtered rows meet in one task";
        };
    }

    private Optional<String> findNote(int index) {
        return switch (path.get(index).operator()) {
            case PhysicalOperator.Scan _ -> Optional.of("provides: " + describeDistribution(index));
            case PhysicalOperator.Exchange exchange
            when exchange.slicing() != null && exchange.slicing().column() == null && exchange.order() == null ->
                Optional.of("reason: a few tasks read most rows, and the others take over their work");
            case PhysicalOperator.Exchange exchange ->
                Optional.of("reason: the input has " + describeDistribution(index + 1)
                        + (exchange.routing() == null && exchange.slicing() == null
                                ? " and lacks only the order, so no row changes task"
                                : "")
                        + (exchangeCountsByChannel.getOrDefault(
                                                exchange.createChannelKey(
                                                        path.get(index).getOnlyInputId()),
                                                0)
                                        > 1
                                ? "; rows are sent once for all exchanges with this routing"
                                : ""));
            case PhysicalOperator.PaneAggregate pane ->
                Optional.of(
                        pane.combining() ? "reason: rolls up the finer panes of another query" : "requires: nothing");
            case PhysicalOperator.Over over -> describeRequirement(index, over.keys(), ", event order");
            case PhysicalOperator.WindowMerge merge ->
                describeRequirement(index, new GroupKeys(merge.keys()).listColumns(), "");
            case PhysicalOperator.RowNumber rowNumber -> describeRequirement(index, rowNumber.keys(), ", rank order");
            case PhysicalOperator.Output output -> describeRequirement(index, output.keys(), ", result order");
            case PhysicalOperator.RowWise _ -> Optional.empty();
        };
    }

    private Optional<String> describeRequirement(int index, List<Expression> keys, String order) {
        String grouping = keys.isEmpty() ? "one task" : "grouping by " + formatter.formatExpressions(keys);
        return Optional.of("requires: " + grouping + order + "; satisfied by " + describeDistribution(index + 1));
    }

    /** Describes the last routing that the output of the node at {@code index} has passed. */
    private String describeDistribution(int index) {
        for (PhysicalNode node : path.subList(index, path.size())) {
            if (node.operator() instanceof PhysicalOperator.Exchange exchange && exchange.slicing() != null) {
                return (exchange.slicing().column() == null ? "" : "partitioning by key, with split keys as ")
                        + "time slices in task order";
            }
            Routing routing = switch (node.operator()) {
                case PhysicalOperator.Exchange exchange -> exchange.routing();
                case PhysicalOperator.PaneAggregate pane -> pane.owner();
                case PhysicalOperator.Scan scan ->
                    StreamProperties.ofSource(scan.table()).routing();
                case PhysicalOperator.RowWise _,
                        PhysicalOperator.Over _,
                        PhysicalOperator.WindowMerge _,
                        PhysicalOperator.RowNumber _,
                        PhysicalOperator.Output _ -> null;
            };
            if (routing != null) {
                return "partitioning " + formatter.formatRouting(routing);
            }
        }
        return "arbitrary partitioning";
    }

    private int countQueries(PhysicalNode node) {
        return queryCountsByNodeId.getOrDefault(node.id(), 0);
    }
}
