package io.bullpen.planner.sharing;

import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.planner.normalization.Digest;
import io.bullpen.planner.normalization.GroupKeys;
import io.bullpen.planner.normalization.QueryNormalizer;
import io.bullpen.planner.normalization.RowPipeline;
import io.bullpen.planner.normalization.Segment;
import io.bullpen.planner.normalization.StreamProperties;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans window aggregations. The longest form is below, and an aggregation gets only the operators that it needs.
 *
 * <pre>
 * rows --> pane by fine keys --> joins and filters on those keys --> pane by its own keys --> exchange --> merge
 * </pre>
 */
final class WindowPlanner {
    /** So many consumers probably read the columns that another one needs, and share some of its expressions. */
    private static final int MIN_SHARING_CONSUMERS = 8;

    private static final Comparator<PlanNode> BY_CONSUMER_COUNT = Comparator.comparingInt(PlanNode::countConsumers);

    private final Map<String, SharedMerge> mergesByStateId = new HashMap<>();
    private final Map<String, Partials> partialsByStateId = new HashMap<>();
    private final Map<String, SharedPane> panesById = new HashMap<>();

    /** The panes from which other aggregations may be derived, by their keys and then by the rows that they cover. */
    private final Map<GroupKeys, Map<Rows, SharedPane>> reusablePanes = new LinkedHashMap<>();

    private record Rows(String sourceId, RowPipeline pipeline) {}

    /** A node whose rows are partial aggregates of {@code pane}. */
    private record Partials(PlanNode node, SharedPane pane) {}

    private record SharedMerge(PlanNode node, SharedPane pane, Map<String, AggregateCall> callsByName) {}

    /** A pane by {@code keys} that covers the rows of an aggregation once {@code remaining} is applied to its output. */
    private record PaneMatch(SharedPane pane, GroupKeys keys, RowPipeline remaining) {
        Partials addRemainingOperators() {
            return new Partials(pane.getNode().addPipeline(remaining.substituteExpressions(keys.mapToColumns())), pane);
        }

        boolean determinesKeys(List<Expression> coarseKeys) {
            List<Expression> known = new ArrayList<>(keys.listExpressions());
            remaining.joins().forEach(join -> known.addAll(RowPipeline.listColumns(join)));
            return coarseKeys.stream().allMatch(key -> RowPipeline.isDetermined(key, known));
        }
    }

    /** Adds {@code segment} after {@code source}, and returns the node that emits its windows, or else its partial aggregates. */
    PlanNode addAggregate(PlanNode source, Segment.Aggregate segment) {
        Segment.WindowBounds bounds = segment.bounds();
        if (bounds == null) {
            Partials partials = partialsByStateId.computeIfAbsent(segment.stateId(), _ -> addPartials(source, segment));
            partials.pane.addConsumer(segment.window(), segment.calls());
            return partials.node;
        }
        SharedMerge merge = mergesByStateId.computeIfAbsent(
                segment.stateId(), _ -> createMerge(addPartials(source, segment), segment, bounds));
        segment.calls().forEach(call -> merge.callsByName.put(call.name(), call));
        merge.pane.addConsumer(segment.window(), segment.calls());
        return merge.node;
    }

    private static SharedMerge createMerge(Partials partials, Segment.Aggregate segment, Segment.WindowBounds bounds) {
        GroupKeys keys = segment.keys();
        Routing placement = keys.translateRouting(segment.input().placement());
        Map<String, AggregateCall> calls = new TreeMap<>();
        Supplier<PhysicalOperator> operator = () -> new PhysicalOperator.WindowMerge(
                segment.window(),
                keys.computeFrom(keys).keys(),
                bounds.start(),
                bounds.end(),
                List.copyOf(calls.values()),
                placement);
        var provided = new StreamProperties(placement, null);
        PlanNode node =
                partials.node.enforceProperties(placement, null).addChild(segment.stateId(), operator, provided);
        return new SharedMerge(node, partials.pane, calls);
    }

    private Partials addPartials(PlanNode source, Segment.Aggregate segment) {
        Optional<PaneMatch> existing = segment.twoPhase() ? findClosestPane(source, segment) : Optional.empty();
        PaneMatch match = existing.orElseGet(() -> aggregateRows(source, segment));
        Partials partials = match.addRemainingOperators();
        if (match.keys.equals(segment.keys())) {
            return partials;
        }
        SharedPane pane = addPane(partials.node, segment.keys().computeFrom(match.keys), match.pane);
        offerPane(pane, segment.keys(), new Rows(source.getId(), segment.input().pipeline()));
        return new Partials(pane.getNode(), pane);
    }

    private Optional<PaneMatch> findClosestPane(PlanNode source, Segment.Aggregate segment) {
        // A combining pane passes its calls on to a finer pane, which may precede the joins.
        boolean argumentsReadJoin = !segment.input()
                .pipeline()
                .findJoinsReadBy(QueryNormalizer.listArguments(segment.calls()))
                .isEmpty();
        List<PaneMatch> matches = new ArrayList<>();
        reusablePanes.forEach((keys, panes) -> {
            RowPipeline.Split split = splitPipeline(segment, keys);
            SharedPane pane = panes.get(new Rows(source.getId(), split.before()));
            if (pane != null && !(argumentsReadJoin && pane.isCombining())) {
                matches.add(new PaneMatch(pane, keys, split.after()));
            }
        });
        // Rows that are exchanged anyway cost less than partial aggregates that need an exchange of their own.
        Routing placement = segment.input().placement();
        boolean rowsArePlaced = findExchange(source, segment.input()).isPresent();
        boolean retainsValues = segment.calls().stream()
                .anyMatch(call -> call.function().hasTrait(AggregateDefinition.Trait.RETAINS_VALUES));
        return matches.stream()
                .filter(match -> match.determinesKeys(segment.input().keys()))
                // A compound key has so many groups that combining them costs more than aggregating the rows again.
                // So do value sets, of which each fine group would have one.
                .filter(match ->
                        match.keys.equals(segment.keys()) || (match.keys.keys().size() <= 1 && !retainsValues))
                .filter(match -> !rowsArePlaced
                        || match.keys.equals(segment.keys())
                        || placement.equals(match.pane.getNode().getProvided().routing()))
                .min(Comparator.comparing((PaneMatch match) -> !match.keys.equals(segment.keys()))
                        .thenComparingInt(match -> match.remaining.joins().size())
                        .thenComparingInt(match -> match.keys.keys().size()));
    }

    private PaneMatch aggregateRows(PlanNode source, Segment.Aggregate segment) {
        Segment.Input input = segment.input();
        if (!segment.twoPhase() && input.placement() instanceof Routing.ToSingle) {
            PlanNode rows = source.addRoutedPipeline(input.pipeline(), input);
            return new PaneMatch(addPane(rows, segment.keys(), null), segment.keys(), RowPipeline.EMPTY);
        }
        RowPipeline.Split split = splitPipeline(segment, segment.keys());
        PlanNode rows = segment.twoPhase()
                ? chooseLocation(source, split.before(), input).addPipeline(split.before())
                : source.addRoutedPipeline(split.before(), input);
        SharedPane pane = addPane(rows, segment.keys(), null);
        offerPane(pane, segment.keys(), new Rows(source.getId(), split.before()));
        return new PaneMatch(pane, segment.keys(), split.after());
    }

    /**
     * Returns {@code source} or one of its existing exchanges: preferably one after which the partial aggregates need
     * not move, then one that routes by some of the keys, so that a group has one partial aggregate, and otherwise the one
     * with the most filters. Predicates, joins, arguments and key IDs are computed once for all operators at one location.
     */
    private static PlanNode chooseLocation(PlanNode source, RowPipeline pipeline, Segment.Input input) {
        Routing placement = input.placement();
        List<PhysicalOperator> operators = pipeline.listOperators();
        Stream<PlanNode> grouped = source.getExchanges().stream()
                .filter(exchange -> exchange.getProvided()
                        .findGrouping(placement.keys())
                        .filter(Routing.ByHash.class::isInstance)
                        .isPresent());
        Stream<PlanNode> filtered = source.getExchanges().stream()
                .filter(exchange -> exchange.countConsumers() >= MIN_SHARING_CONSUMERS
                        || (!operators.isEmpty() && exchange.hasChild(operators.getFirst())));
        return findExchange(source, input)
                .or(() -> grouped.max(BY_CONSUMER_COUNT))
                .or(() -> filtered.max(BY_CONSUMER_COUNT))
                .orElse(source);
    }

    private static Optional<PlanNode> findExchange(PlanNode source, Segment.Input input) {
        return input.placement().keys().isEmpty()
                ? Optional.empty()
                : source.findExchange(input.placement(), null, input.keys());
    }

    private static RowPipeline.Split splitPipeline(Segment.Aggregate segment, GroupKeys paneKeys) {
        return segment.input()
                .pipeline()
                .splitAtPane(paneKeys.listExpressions(), QueryNormalizer.listArguments(segment.calls()));
    }

    private SharedPane addPane(PlanNode input, GroupKeys keys, @Nullable SharedPane finerPane) {
        return panesById.computeIfAbsent(
                Digest.createName("pane", input.getId(), keys.listColumns()),
                id -> new SharedPane(id, input, keys, finerPane));
    }

    private void offerPane(SharedPane pane, GroupKeys keys, Rows rows) {
        reusablePanes.computeIfAbsent(keys, _ -> new HashMap<>()).putIfAbsent(rows, pane);
    }
}
