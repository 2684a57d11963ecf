package io.bullpen.planner;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.Placement;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.planner.cost.RowEstimate;
import io.bullpen.planner.cost.RowEstimator;
import io.bullpen.planner.cost.StreamStatistics;
import io.bullpen.planner.normalization.GroupKeys;
import io.bullpen.planner.normalization.QueryNormalizer;
import io.bullpen.planner.normalization.StreamProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the operators of one query in a shared plan, from its output down to the scans. */
final class PlanExplainer {
    private static final double MIN_REPORTED_READER_SKEW = 1.5;

    private final StandingQuery query;
    private final StrategyChooser chooser;
    private final RowEstimator estimator;
    private final StreamStatistics statistics;
    private final OperatorFormatter formatter;
    private final Map<String, Set<Integer>> queryIdsByNodeId = new HashMap<>();
    private final Map<Object, Integer> exchangeCountsByChannel = new HashMap<>();

    /** The query's nodes, each after its inputs. */
    private final SequencedMap<String, PhysicalNode> nodesById = new LinkedHashMap<>();

    PlanExplainer(StandingQuery query, PlanningContext context) {
        this.query = query;
        PhysicalPlan plan = context.addQuery(query).buildPlan();
        chooser = new StrategyChooser(query.plan(), context);
        statistics = context.statistics();
        estimator = new RowEstimator(plan, statistics);
        formatter = new OperatorFormatter(QueryNormalizer.normalizeQuery(query));
        for (PhysicalNode node : plan.nodes().reversed()) {
            if (node.operator() instanceof PhysicalOperator.Output output) {
                getQueryIds(node.id()).add(output.query().id());
            }
            if (getQueryIds(node.id()).contains(query.id())) {
                nodesById.putFirst(node.id(), node);
            }
            if (node.operator() instanceof PhysicalOperator.Exchange exchange) {
                exchangeCountsByChannel.merge(exchange.createChannelKey(node.getOnlyInputId()), 1, Integer::sum);
            }
            node.inputIds().forEach(inputId -> getQueryIds(inputId).addAll(getQueryIds(node.id())));
        }
    }

    String formatPlan(Map<String, String> actualsByNodeId) {
        Map<String, String> headingsByNodeId = new HashMap<>();
        nodesById.forEach((id, node) -> headingsByNodeId.put(id, formatter.formatOperator(node.operator())));
        StringBuilder text = new StringBuilder()
                .append("Strategy: " + Planner.formatStrategy(query.strategy()) + " (" + describeStrategy() + ")\n")
                .append(formatCosts())
                .append(formatAssumptions())
                .append(formatOperatorGroup())
                .append("Result partitions: " + query.partitionCount() + "\n");
        formatTree(nodesById.lastEntry().getValue(), headingsByNodeId, actualsByNodeId)
                .forEach(line -> text.append(OperatorFormatter.escapeLineBreaks(line) + "\n"));
        return text.toString();
    }

    private List<String> formatTree(
            PhysicalNode node, Map<String, String> headingsByNodeId, Map<String, String> actualsByNodeId) {
        int queryCount = getQueryIds(node.id()).size();
        List<String> lines = new ArrayList<>();
        lines.add(headingsByNodeId.get(node.id()) + (queryCount > 1 ? " (shared by " + queryCount + " queries)" : ""));
        Stream.of(findNote(node), findEstimate(node), Optional.ofNullable(actualsByNodeId.get(node.id())))
                .flatMap(Optional::stream)
                .forEach(note -> lines.add("  | " + note));
        for (PhysicalNode input : listInputs(node)) {
            formatTree(input, headingsByNodeId, actualsByNodeId).forEach(line -> lines.add("  " + line));
        }
        return lines;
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

    private String formatAssumptions() {
        double assumedRate =
                StreamStatistics.createAssumed(statistics.taskCount()).eventsPerSecond();
        return String.format(
                Locale.ROOT,
                "Assumptions: costs are estimates, for at least %d tasks and %.0f events/s; %s\n",
                StreamStatistics.MIN_TASK_COUNT,
                assumedRate,
                statistics.eventsPerSecond() == assumedRate
                        ? "the actual rate is unknown"
                        : "the sampled rate is " + Math.round(statistics.eventsPerSecond()) + " events/s");
    }

    private String describePlacement(Partitioning partitioning, Partitioning chosen) {
        boolean differs = !partitioning.placement().equals(Placement.DEFAULT)
                || !chosen.placement().equals(Placement.DEFAULT);
        return partitioning.routesByKey() && differs
                ? " by " + formatter.formatRouting(chooser.deriveRouting(partitioning))
                : "";
    }

    private Optional<String> findEstimate(PhysicalNode node) {
        RowEstimate rows = estimator.getOutput(node);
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
            case KEY ->
                streamExchanges(nodesById.values().stream())
                                .anyMatch(exchange -> exchange.slicing() != null
                                        && exchange.slicing().column() != null)
                        ? "the rows of a key meet in one task, except that frequent keys are split by time"
                        : "the rows of a key meet in one task";
            case TWO_PHASE ->
                movesRowsBeforeAggregation()
                        ? "rows are aggregated after an exchange of whole rows, which shares work with other queries or balances the tasks"
                        : "rows are aggregated where they already are, and at most partial aggregates move";
            case TIME -> "rows are routed by event-time slice";
            case SINGLE -> "filtered rows meet in one task";
        };
    }

    private boolean movesRowsBeforeAggregation() {
        return streamExchanges(nodesById.values().stream()
                        .takeWhile(node -> !(node.operator() instanceof PhysicalOperator.PaneAggregate)))
                .anyMatch(exchange -> exchange.routing() != null || exchange.slicing() != null);
    }

    private static Stream<PhysicalOperator.Exchange> streamExchanges(Stream<PhysicalNode> nodes) {
        return nodes.map(PhysicalNode::operator)
                .filter(PhysicalOperator.Exchange.class::isInstance)
                .map(PhysicalOperator.Exchange.class::cast);
    }

    private Optional<String> findNote(PhysicalNode node) {
        return switch (node.operator()) {
            case PhysicalOperator.Scan _ ->
                Optional.of("provides: " + describeDistribution(node) + describeDecoding(node));
            case PhysicalOperator.Exchange exchange
            when exchange.slicing() != null && exchange.slicing().column() == null && exchange.order() == null ->
                Optional.of("reason: a few tasks read most rows, and the others take over their work");
            case PhysicalOperator.Exchange exchange ->
                Optional.of("reason: the input has " + describeInputs(node)
                        + (exchange.routing() == null && exchange.slicing() == null
                                ? " and lacks only the order, so no row changes task"
                                : "")
                        + (exchangeCountsByChannel.getOrDefault(exchange.createChannelKey(node.getOnlyInputId()), 0) > 1
                                ? "; rows are sent once for all exchanges with this routing"
                                : ""));
            case PhysicalOperator.PaneAggregate pane ->
                Optional.of(
                        pane.combining() ? "reason: rolls up the finer panes of another query" : "requires: nothing");
            case PhysicalOperator.Over over -> describeRequirement(node, over.keys(), ", event order");
            case PhysicalOperator.WindowMerge merge ->
                describeRequirement(node, new GroupKeys(merge.keys()).listColumns(), "");
            case TopRows top -> describeRequirement(node, top.keys(), "");
            case PhysicalOperator.WholeKey keyed -> describeRequirement(node, keyed.keys(), ", event order");
            case PhysicalOperator.RowNumber rowNumber -> describeRequirement(node, rowNumber.keys(), ", rank order");
            case PhysicalOperator.Output output -> describeRequirement(node, output.keys(), ", result order");
            case PhysicalOperator.Join join -> describeRequirement(node, join.keys(), ", event order");
            case PhysicalOperator.RowWise _, PhysicalOperator.Union _, PhysicalOperator.TableJoin _ -> Optional.empty();
        };
    }

    private String describeDecoding(PhysicalNode scan) {
        double share = estimator.getOutput(scan).busiestShare();
        return statistics.sampledRowCount() > 0 && share * statistics.taskCount() > MIN_REPORTED_READER_SKEW
                ? "; one task reads %d%% of the rows, and idle tasks of its worker help to decode a heavy partition's backlog"
                        .formatted(Math.round(100 * share))
                : "";
    }

    private Optional<String> describeRequirement(PhysicalNode node, List<Expression> keys, String order) {
        String grouping = keys.isEmpty() ? "one task" : "grouping by " + formatter.formatExpressions(keys);
        return Optional.of("requires: " + grouping + order + "; satisfied by " + describeInputs(node));
    }

    private String describeInputs(PhysicalNode node) {
        return listInputs(node).stream()
                .map(this::describeDistribution)
                .distinct()
                .collect(Collectors.joining(" and "));
    }

    /** Describes the last routing that the output of {@code node} has passed. */
    private String describeDistribution(PhysicalNode node) {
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
                    PhysicalOperator.Stateful _,
                    PhysicalOperator.Combining _,
                    PhysicalOperator.RowNumber _,
                    PhysicalOperator.Output _ -> null;
        };
        if (routing != null) {
            return "partitioning " + formatter.formatRouting(routing);
        }
        return node.inputIds().isEmpty() ? "arbitrary partitioning" : describeInputs(node);
    }

    private List<PhysicalNode> listInputs(PhysicalNode node) {
        return node.inputIds().stream()
                .map(id -> Objects.requireNonNull(nodesById.get(id)))
                .toList();
    }

    private Set<Integer> getQueryIds(String nodeId) {
        return queryIdsByNodeId.computeIfAbsent(nodeId, _ -> new HashSet<>());
    }
}
