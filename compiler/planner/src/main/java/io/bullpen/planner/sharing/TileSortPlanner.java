package io.bullpen.planner.sharing;

import static io.bullpen.plan.physical.PhysicalOperator.WholeKey.uniteLists;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Exchange;
import io.bullpen.plan.physical.PhysicalOperator.LookupJoin;
import io.bullpen.plan.physical.PhysicalOperator.MergeOrder;
import io.bullpen.plan.physical.PhysicalOperator.PaneAggregate;
import io.bullpen.plan.physical.PhysicalOperator.SortColumns;
import io.bullpen.planner.normalization.Digest;
import io.bullpen.planner.normalization.GroupKeys;
import io.bullpen.planner.normalization.RowPipeline;
import io.bullpen.planner.normalization.ValueList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes the rows adjacent by key for the panes that have one input and one list of keys. They then aggregate runs under masks, where
 * each would otherwise update a group per row. An exchange that routes by their keys also merges by them, and one whose keys determine theirs clusters its keys.
 * Otherwise they move behind a shared {@link PhysicalOperator.TileSort}, with copies of their filters and joins.
 */
final class TileSortPlanner {
    /** A sort and the copies of the columns cost about what this many panes save. */
    private static final int MIN_SORTED_PANE_COUNT = 10;

    /** An exchange copies the columns anyway, so a merge costs it only the sort. */
    private static final int MIN_MERGED_PANE_COUNT = 6;

    /** Clusters cost little, but the keys of an exchange then no longer visit their state in address order. */
    private static final int MIN_CLUSTERED_PANE_COUNT = 4;

    private final Map<String, PhysicalNode> nodesById = new HashMap<>();
    private final Map<String, PhysicalNode> resultsById = new LinkedHashMap<>();

    /** The replacement of each node that changes. For a pane, that is the nodes from its sort to the pane itself. */
    private final Map<String, List<PhysicalNode>> pathsByNodeId = new HashMap<>();

    /** A {@code pane}, and the filters and joins between it and the node {@code originId}. */
    private record PanePath(String originId, List<PhysicalNode> filters, PhysicalNode pane, List<Expression> keys) {}

    private TileSortPlanner(List<PhysicalNode> nodes) {
        nodes.forEach(node -> nodesById.put(node.id(), node));
    }

    static List<PhysicalNode> insertSorts(List<PhysicalNode> nodes) {
        TileSortPlanner planner = new TileSortPlanner(nodes);
        // A query with several branches would report an error once for a filter and once for its copy.
        Set<String> branchNodeIds = collectAncestors(nodes, PhysicalOperator.Combining.class);
        Map<List<Object>, List<PanePath>> pathsByInput = new LinkedHashMap<>();
        for (PhysicalNode node : nodes) {
            if (node.operator() instanceof PaneAggregate pane
                    && !pane.combining()
                    && !branchNodeIds.contains(node.id())) {
                PanePath path = planner.tracePath(node, new GroupKeys(pane.keys()).listExpressions());
                if (planner.benefitsFromSort(path)) {
                    pathsByInput
                            .computeIfAbsent(List.of(path.originId, path.keys), _ -> new ArrayList<>())
                            .add(path);
                }
            }
        }
        List<List<PanePath>> groups = new ArrayList<>(pathsByInput.values());
        groups.sort(Comparator.comparingInt(paths -> -paths.size()));
        groups.removeIf(paths -> paths.size() >= MIN_MERGED_PANE_COUNT && planner.tryMergeByKeys(paths.getFirst()));
        groups.forEach(paths -> paths.removeIf(path -> !planner.benefitsFromSort(path)));
        for (List<PanePath> paths : groups) {
            boolean clustered = paths.size() >= MIN_CLUSTERED_PANE_COUNT && planner.tryClusterKeys(paths.getFirst());
            if (!clustered && paths.size() >= MIN_SORTED_PANE_COUNT) {
                planner.movePanes(paths);
            }
        }
        return planner.pathsByNodeId.isEmpty() ? nodes : planner.listResults(nodes);
    }

    /** Makes an exchange without an order merge by the keys of {@code path}, if it routes by those. */
    private boolean tryMergeByKeys(PanePath path) {
        PhysicalNode origin = Objects.requireNonNull(nodesById.get(path.originId));
        if (!(origin.operator() instanceof Exchange exchange)
                || exchange.order() != null
                || exchange.routing() == null
                || !exchange.routing().keys().equals(path.keys)
                || !hasSourceRows(origin)) {
            return false;
        }
        replaceOrder(origin, exchange, new MergeOrder(path.keys, List.of()));
        return true;
    }

    /** Adds the keys of {@code path} to the clusters of its exchange, if the keys of that exchange determine them. */
    private boolean tryClusterKeys(PanePath path) {
        PhysicalNode origin = Objects.requireNonNull(nodesById.get(path.originId));
        if (!(origin.operator() instanceof Exchange exchange)
                || exchange.order() == null
                || !exchange.order().tieBreakers().isEmpty()) {
            return false;
        }
        List<LookupJoin> joins = listKeyJoins(path.keys, path.filters);
        Set<Expression> determined = new HashSet<>(exchange.order().keys());
        for (LookupJoin join : joins) {
            if (join.keys().stream().allMatch(key -> determined.containsAll(Expressions.collectColumns(key)))) {
                determined.addAll(RowPipeline.listColumns(join));
            }
        }
        if (!determined.containsAll(path.keys)) {
            return false;
        }
        SortColumns earlier =
                Objects.requireNonNullElse(exchange.order().clusters(), new SortColumns(List.of(), List.of()));
        var clusters = new SortColumns(uniteLists(earlier.columns(), path.keys), uniteLists(earlier.joins(), joins));
        replaceOrder(origin, exchange, exchange.order().withClusters(clusters));
        return true;
    }

    private void replaceOrder(PhysicalNode node, Exchange exchange, MergeOrder order) {
        PhysicalNode replacement = node.withOperator(new Exchange(exchange.routing(), order, exchange.slicing()));
        nodesById.put(node.id(), replacement);
        pathsByNodeId.put(node.id(), List.of(replacement));
    }

    /** Only source rows have an event order without tie breakers. */
    private boolean hasSourceRows(PhysicalNode node) {
        return node.operator() instanceof PhysicalOperator.Scan
                || ((node.operator() instanceof Exchange || node.operator() instanceof PhysicalOperator.RowWise)
                        && hasSourceRows(getInput(node)));
    }

    /** Returns the IDs of the nodes with an operator of {@code operatorClass}, and of those from which rows reach one. */
    private static Set<String> collectAncestors(List<PhysicalNode> nodes, Class<?> operatorClass) {
        Set<String> ids = new HashSet<>();
        for (PhysicalNode node : nodes.reversed()) {
            if (operatorClass.isInstance(node.operator()) || ids.contains(node.id())) {
                ids.add(node.id());
                ids.addAll(node.inputIds());
            }
        }
        return ids;
    }

    private PanePath tracePath(PhysicalNode pane, List<Expression> keys) {
        List<PhysicalNode> filters = new ArrayList<>();
        PhysicalNode node = getInput(pane);
        for (; node.operator() instanceof PhysicalOperator.RowWise; node = getInput(node)) {
            filters.addFirst(node);
        }
        return new PanePath(node.id(), filters, pane, keys);
    }

    /** A pane with a watchlist of the exchange's keys has few rows, and finds them by the runs of that exchange. */
    private boolean benefitsFromSort(PanePath path) {
        List<Expression> orderKeys =
                switch (Objects.requireNonNull(nodesById.get(path.originId)).operator()) {
                    case PhysicalOperator.Exchange exchange
                    when exchange.order() != null -> exchange.order().keys();
                    case PhysicalOperator.Over over -> over.keys();
                    default -> List.of();
                };
        return !path.keys.isEmpty()
                && path.keys.stream().allMatch(ColumnReference.class::isInstance)
                && !Set.copyOf(orderKeys).equals(Set.copyOf(path.keys))
                && path.filters.stream()
                        .flatMap(node -> node.operator() instanceof PhysicalOperator.Filter filter
                                ? Expressions.splitConjuncts(filter.predicate()).stream()
                                : Stream.empty())
                        .flatMap(conjunct -> ValueList.matchPredicate(conjunct).stream())
                        .noneMatch(list -> orderKeys.contains(list.operand()) && !path.keys.contains(list.operand()));
    }

    /** The sort follows the filters that all {@code paths} have. */
    private void movePanes(List<PanePath> paths) {
        PanePath first = paths.getFirst();
        int commonCount = paths.stream()
                .mapToInt(path -> countCommonFilters(first, path))
                .min()
                .orElseThrow();
        String inputId = commonCount == 0
                ? first.originId
                : first.filters.get(commonCount - 1).id();
        var sort = new PhysicalOperator.TileSort(new SortColumns(
                first.keys, listKeyJoins(first.keys, first.filters.subList(commonCount, first.filters.size()))));
        var sortNode = new PhysicalNode(Digest.createName("sort", inputId, first.keys), List.of(inputId), sort);
        for (PanePath path : paths) {
            List<PhysicalNode> moved = new ArrayList<>(List.of(sortNode));
            for (PhysicalNode filter : path.filters.subList(commonCount, path.filters.size())) {
                moved.add(new PhysicalNode(
                        filter.id() + "$" + sortNode.id(),
                        List.of(moved.getLast().id()),
                        filter.operator()));
            }
            moved.add(path.pane.withInputs(List.of(moved.getLast().id())));
            pathsByNodeId.put(path.pane.id(), moved);
        }
    }

    private static int countCommonFilters(PanePath first, PanePath second) {
        int count = 0;
        while (count < Math.min(first.filters.size(), second.filters.size())
                && first.filters
                        .get(count)
                        .id()
                        .equals(second.filters.get(count).id())) {
            count++;
        }
        return count;
    }

    /** Returns the joins among {@code filters} on whose columns {@code keys} depend, directly or through a later join. */
    private static List<LookupJoin> listKeyJoins(List<Expression> keys, List<PhysicalNode> filters) {
        Set<Expression> neededColumns = new HashSet<>(keys);
        List<LookupJoin> joins = new ArrayList<>();
        for (PhysicalNode node : filters.reversed()) {
            if (node.operator() instanceof LookupJoin join
                    && !Collections.disjoint(RowPipeline.listColumns(join), neededColumns)) {
                joins.addFirst(join);
                join.keys().forEach(key -> neededColumns.addAll(Expressions.collectColumns(key)));
            }
        }
        return joins;
    }

    /** Returns {@code nodes} with the moved paths, and without the filters that only those used. */
    private List<PhysicalNode> listResults(List<PhysicalNode> nodes) {
        for (PhysicalNode node : nodes) {
            pathsByNodeId
                    .getOrDefault(node.id(), List.of(node))
                    .forEach(result -> resultsById.putIfAbsent(result.id(), result));
        }
        List<PhysicalNode> results = List.copyOf(resultsById.values());
        Set<String> usedIds = collectAncestors(results, PhysicalOperator.Output.class);
        return results.stream()
                .filter(node -> usedIds.contains(node.id()) || node.inputIds().isEmpty())
                .toList();
    }

    private PhysicalNode getInput(PhysicalNode node) {
        return Objects.requireNonNull(nodesById.get(node.getOnlyInputId()));
    }
}
