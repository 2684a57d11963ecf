package io.bullpen.planner.sharing;

import io.bullpen.data.Column;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Exchange;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.normalization.Digest;
import io.bullpen.planner.normalization.GroupKeys;
import io.bullpen.planner.normalization.StreamProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies key splits to the exchanges of source rows. Filters, joins, panes, outputs and the first OVER operator accept
 * sliced rows. Before any other operator, this pass inserts an exchange that returns them to the owner of their key,
 * or lets the preceding pane do so. An operator that needs all rows of a key moves behind an unsliced twin of the
 * exchange, which shares its channel. No stateful node changes its ID or placement, so state is unaffected.
 */
public final class SlicePlanner {
    /** Each slice receives a frame per step, so a longer frame would cost more than splitting its key saves. */
    private static final int MAX_SPLIT_FRAME_ROWS = 4096;

    private static final String OWNER_SUFFIX = "$owner";

    private final List<KeySplit> splits;
    private final Map<String, List<PhysicalNode>> consumersByNodeId;

    /** The operators of a group share their state, so one that needs all rows of a key in one shard decides for all. */
    private final Set<String> unsplittableGroupIds = new HashSet<>();

    private final Map<String, PhysicalNode> resultsById = new LinkedHashMap<>();

    /** By the IDs of a join or a union and of its input, the distribution of that input if it is sliced. */
    private final Map<List<String>, SlicedRows> slicedInputs = new HashMap<>();

    /**
     * How the rows that enter a node are distributed.
     *
     * @param owner the routing that they would have without slices
     * @param acceptsOver false after an OVER operator, whose results are not known when boundaries are exchanged
     * @param hasBoundaries true if an OVER operator computes slices of the same exchange
     */
    private record SlicedRows(Slicing slicing, @Nullable Routing owner, boolean acceptsOver, boolean hasBoundaries) {}

    private SlicePlanner(List<PhysicalNode> nodes, List<KeySplit> splits) {
        this.splits = splits;
        consumersByNodeId = new PhysicalPlan(nodes).groupConsumers();
        for (PhysicalNode node : nodes) {
            if (node.operator() instanceof PhysicalOperator.Over over && !canSplitKeys(over.calls())) {
                unsplittableGroupIds.add(over.groupId());
            }
        }
    }

    static List<PhysicalNode> applySplits(List<PhysicalNode> unsplitNodes, List<KeySplit> splits) {
        List<StreamTable> tables = new PhysicalPlan(unsplitNodes).listStreams();
        List<KeySplit> keySplits = splits.stream()
                .filter(split -> hasOneType(split.column(), tables))
                .toList();
        List<PhysicalNode> nodes = JoinSplitter.splitJoins(unsplitNodes, keySplits);
        SlicePlanner planner = new SlicePlanner(nodes, keySplits);
        for (PhysicalNode node : nodes) {
            if (node.operator() instanceof PhysicalOperator.Scan scan) {
                planner.addSourceNode(node, scan.table());
            } else if (node.operator() instanceof PhysicalOperator.Combining) {
                planner.addCombination(node);
            }
        }
        List<PhysicalNode> sliced = List.copyOf(planner.resultsById.values());
        return splits.stream()
                .filter(split -> split.splitsSource()
                        && tables.size() == 1
                        && tables.getFirst().partitioning() == null
                        && nodes.size() > 1)
                .findFirst()
                .map(split -> splitSource(sliced, split))
                .orElse(sliced);
    }

    /** A split names no stream, and its values can be parsed only as the type of the column from which they were sampled. */
    private static boolean hasOneType(String columnName, List<StreamTable> tables) {
        return tables.stream()
                        .flatMap(table -> table.columns().stream())
                        .filter(column -> column.name().equals(columnName))
                        .map(Column::type)
                        .distinct()
                        .count()
                == 1;
    }

    /** The consumers of a scan without a declared partitioning accept rows in any task. */
    private static List<PhysicalNode> splitSource(List<PhysicalNode> nodes, KeySplit split) {
        List<String> scanIds = List.of(nodes.getFirst().id());
        var exchange = new PhysicalNode(
                "source_slices", scanIds, new Exchange(null, null, new Slicing(null, List.of(), split.taskWeights())));
        return Stream.concat(
                        Stream.of(nodes.getFirst(), exchange),
                        nodes.stream()
                                .skip(1)
                                .map(node -> node.withInputs(node.inputIds().stream()
                                        .map(id -> scanIds.contains(id) ? exchange.id() : id)
                                        .toList())))
                .toList();
    }

    /** Returns why the slices of a key cannot compute {@code calls} in parallel, if they cannot. */
    public static Optional<String> findObstacle(List<PhysicalOperator.StartedCall> calls) {
        for (PhysicalOperator.StartedCall started : calls) {
            AggregateFunction function = started.call().aggregate().function();
            if (function == AggregateFunction.JAVA_AGGREGATE) {
                return Optional.of("a Java aggregate needs the final state of the slice before it");
            }
            if (function == AggregateFunction.EMA || function == AggregateFunction.VARIABLE_EMA) {
                return Optional.of(
                        "EMA rounds after every row, so a slice needs the final result of the slice before it");
            }
            if (function.hasTrait(AggregateDefinition.Trait.RETAINS_VALUES)
                    && started.call().frame().preceding() == Frame.UNBOUNDED) {
                String name = function == AggregateFunction.COUNT_DISTINCT ? "COUNT(DISTINCT)" : function.name();
                return Optional.of(name + " over an unbounded frame would send every value to every slice");
            }
        }
        return Optional.empty();
    }

    /** Adds a subtree whose input is source rows in the task that read them. */
    private void addSourceNode(PhysicalNode node, StreamTable table) {
        if (node.operator() instanceof Exchange exchange) {
            addSourceExchange(node, exchange, table);
        } else if (node.operator() instanceof PhysicalOperator.PaneAggregate) {
            addUnchanged(node);
        } else if (!(node.operator() instanceof PhysicalOperator.Combining)) {
            resultsById.put(node.id(), node);
            getConsumers(node.id()).forEach(consumer -> addSourceNode(consumer, table));
        }
    }

    /** Adds a join or a union, which the subtrees of its inputs omit, and its own subtree. */
    private void addCombination(PhysicalNode node) {
        List<String> inputIds = new ArrayList<>();
        for (String inputId : node.inputIds()) {
            SlicedRows rows = slicedInputs.get(List.of(node.id(), inputId));
            if (rows != null
                    && rows.slicing().joinSide() != Slicing.JoinSide.NONE
                    && node.operator() instanceof PhysicalOperator.Join join) {
                Slicing slicing = new Slicing(
                        (ColumnReference) join.keys().getFirst(),
                        rows.slicing().keys(),
                        rows.slicing().taskWeights());
                addSliced(
                        node,
                        new SlicedRows(
                                slicing, join.placement(), /* acceptsOver= */ false, /* hasBoundaries= */ false));
                return;
            }
            var order = node.operator() instanceof PhysicalOperator.Join join
                    ? new PhysicalOperator.MergeOrder(join.listInputKeys(inputIds.size()), List.of())
                    : null;
            inputIds.add(rows == null ? inputId : addExchange(inputId, new Exchange(rows.owner(), order)));
        }
        addUnchanged(node.withInputs(inputIds));
    }

    private void addSourceExchange(PhysicalNode node, Exchange exchange, StreamTable table) {
        Routing owner = exchange.routing() != null
                ? exchange.routing()
                : StreamProperties.ofSource(table).routing();
        Slicing slicing = exchange.slicing() != null || owner == null || !benefitsFromSplit(node)
                ? exchange.slicing()
                : chooseSlicing(owner);
        if (slicing == null) {
            addUnchanged(node);
            return;
        }
        if (slicing.column() != null) {
            PhysicalNode twin = new PhysicalNode(node.id() + OWNER_SUFFIX, node.inputIds(), exchange);
            moveUnsplittableOperators(node.id(), twin.id());
            if (!getConsumers(twin.id()).isEmpty()) {
                addUnchanged(twin);
            }
        }
        resultsById.put(node.id(), node.withOperator(new Exchange(exchange.routing(), exchange.order(), slicing)));
        addSlicedConsumers(node, new SlicedRows(slicing, owner, true, reachesOperator(node, this::isSplittableOver)));
    }

    /** Moves those descendants of {@code nodeId} to {@code twinId}, behind copies of their filters and joins. */
    private void moveUnsplittableOperators(String nodeId, String twinId) {
        List<PhysicalNode> kept = new ArrayList<>();
        List<PhysicalNode> moved = new ArrayList<>();
        for (PhysicalNode node : getConsumers(nodeId)) {
            if (node.operator() instanceof PhysicalOperator.WholeKey
                    || (node.operator() instanceof PhysicalOperator.Over over && !isSplittableOver(over))) {
                moved.add(node.withInputs(List.of(twinId)));
            } else if (node.operator() instanceof PhysicalOperator.RowWise) {
                PhysicalNode copy = new PhysicalNode(node.id() + OWNER_SUFFIX, List.of(twinId), node.operator());
                moveUnsplittableOperators(node.id(), copy.id());
                if (!getConsumers(copy.id()).isEmpty()) {
                    moved.add(copy);
                }
                if (!getConsumers(node.id()).isEmpty()) {
                    kept.add(node);
                }
            } else {
                kept.add(node);
            }
        }
        consumersByNodeId.put(nodeId, kept);
        consumersByNodeId.put(twinId, moved);
    }

    private @Nullable Slicing chooseSlicing(Routing routing) {
        // Slices go to all tasks, which would undo the choice of fewer.
        return routing.isNarrow()
                ? null
                : splits.stream()
                        .flatMap(split -> split.findSlicing(routing).stream())
                        .findFirst()
                        .orElse(null);
    }

    private boolean benefitsFromSplit(PhysicalNode node) {
        return reachesOperator(
                node, operator -> operator instanceof PhysicalOperator.PaneAggregate || isSplittableOver(operator));
    }

    /** Searches the descendants of {@code node}, down to the first exchange or stateful operator of each path. */
    private boolean reachesOperator(PhysicalNode node, Predicate<PhysicalOperator> condition) {
        return getConsumers(node.id()).stream()
                .anyMatch(consumer -> condition.test(consumer.operator())
                        || switch (consumer.operator()) {
                            case Exchange _,
                                    PhysicalOperator.Over _,
                                    PhysicalOperator.WindowMerge _,
                                    PhysicalOperator.WholeKey _,
                                    PhysicalOperator.Combining _ -> false;
                            case PhysicalOperator.Scan _,
                                    PhysicalOperator.RowWise _,
                                    PhysicalOperator.PaneAggregate _,
                                    PhysicalOperator.RowNumber _,
                                    PhysicalOperator.Output _ -> reachesOperator(consumer, condition);
                        });
    }

    private boolean isSplittableOver(PhysicalOperator operator) {
        return operator instanceof PhysicalOperator.Over over && !unsplittableGroupIds.contains(over.groupId());
    }

    public static boolean canSplitKeys(List<PhysicalOperator.StartedCall> calls) {
        return findObstacle(calls).isEmpty()
                && calls.stream()
                        .map(started -> started.call().frame())
                        .allMatch(frame -> frame.preceding() == Frame.UNBOUNDED
                                || (frame.unit() == Frame.Unit.ROWS && frame.preceding() < MAX_SPLIT_FRAME_ROWS));
    }

    private void addSlicedConsumers(PhysicalNode input, SlicedRows rows) {
        for (PhysicalNode node : getConsumers(input.id())) {
            switch (node.operator()) {
                case PhysicalOperator.Over over -> {
                    if (rows.acceptsOver() && (rows.slicing().column() == null || isSplittableOver(over))) {
                        addSliced(
                                node,
                                new SlicedRows(
                                        rows.slicing(),
                                        over.placement(),
                                        /* acceptsOver= */ false,
                                        /* hasBoundaries= */ true));
                    } else {
                        addAfterExchange(
                                node,
                                new Exchange(
                                        over.placement(), new PhysicalOperator.MergeOrder(over.keys(), List.of())));
                    }
                }
                case PhysicalOperator.PaneAggregate pane
                when !pane.combining() && shouldReturnSplitKeys(node, rows) -> {
                    Routing owner = new GroupKeys(pane.keys()).translateRouting(Objects.requireNonNull(rows.owner()));
                    addUnchanged(node.withOperator(pane.withOwner(owner)));
                }
                case PhysicalOperator.Combining _ -> slicedInputs.put(List.of(node.id(), input.id()), rows);
                case PhysicalOperator.WholeKey keyed ->
                    addAfterExchange(
                            node,
                            new Exchange(keyed.placement(), new PhysicalOperator.MergeOrder(keyed.keys(), List.of())));
                case PhysicalOperator.WindowMerge merge ->
                    addAfterExchange(node, new Exchange(merge.placement(), null));
                case Exchange exchange ->
                    addUnchanged(
                            exchange.routing() != null
                                    ? node
                                    : node.withOperator(new Exchange(rows.owner(), exchange.order())));
                case PhysicalOperator.Scan _,
                        PhysicalOperator.RowWise _,
                        PhysicalOperator.PaneAggregate _,
                        PhysicalOperator.RowNumber _,
                        PhysicalOperator.Output _ -> addSliced(node, rows);
            }
        }
    }

    /**
     * A pane that returns its split keys spares its merges an exchange of all keys. That delays any other exchange of its
     * output by a stage, which is acceptable only where boundaries need that stage too. A combining pane cannot do it,
     * because a batch of partial aggregates mixes split keys with others.
     */
    private boolean shouldReturnSplitKeys(PhysicalNode pane, SlicedRows rows) {
        return rows.acceptsOver()
                && rows.slicing().column() != null
                && reachesOperator(pane, PhysicalOperator.WindowMerge.class::isInstance)
                && (rows.hasBoundaries() || !reachesOperator(pane, Exchange.class::isInstance));
    }

    private void addSliced(PhysicalNode node, SlicedRows output) {
        resultsById.put(node.id(), node);
        addSlicedConsumers(node, output);
    }

    private void addAfterExchange(PhysicalNode node, Exchange exchange) {
        addUnchanged(node.withInputs(List.of(addExchange(node.getOnlyInputId(), exchange))));
    }

    private String addExchange(String inputId, Exchange exchange) {
        String exchangeId = Digest.createName("owner", inputId, exchange);
        resultsById.putIfAbsent(exchangeId, new PhysicalNode(exchangeId, List.of(inputId), exchange));
        return exchangeId;
    }

    private void addUnchanged(PhysicalNode node) {
        resultsById.put(node.id(), node);
        getConsumers(node.id()).stream()
                .filter(consumer -> !(consumer.operator() instanceof PhysicalOperator.Combining))
                .forEach(this::addUnchanged);
    }

    private List<PhysicalNode> getConsumers(String nodeId) {
        return consumersByNodeId.getOrDefault(nodeId, List.of());
    }
}
