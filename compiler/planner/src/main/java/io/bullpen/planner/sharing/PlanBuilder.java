package io.bullpen.planner.sharing;

import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.physical.FilledWindows;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Exchange;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.PlanChoices;
import io.bullpen.plan.physical.ResultChanges;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.planner.normalization.RowPipeline;
import io.bullpen.planner.normalization.Segment;
import io.bullpen.planner.normalization.SegmentCache;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Merges the segments of all queries into one plan. */
public final class PlanBuilder {
    /** Adds the segments that create exchanges and fine panes before those that can reuse them. */
    private static final Comparator<Segment> PROVIDERS_FIRST = Comparator.comparingInt(PlanBuilder::getFlexibility)
            .thenComparingInt(segment -> segment.input().pipeline().joins().size())
            .thenComparingInt(segment -> -segment.input().keys().size());

    private final boolean hasOneStream;
    private final WindowPlanner windowPlanner = new WindowPlanner();
    private final Map<String, SharedOver> oversByStateId = new HashMap<>();
    private final Map<String, PlanNode> wholeKeyNodesByStateId = new HashMap<>();
    private final Map<String, PhysicalOperator.WholeKey> wholeKeysByStateId = new HashMap<>();
    private final Map<String, PlanNode> scansByTable = new LinkedHashMap<>();
    private final Map<String, SharedCombination> combinationsByStateId = new LinkedHashMap<>();

    /** The segments of a query that remain to be added after {@code node}. */
    private record Remainder(PlanNode node, List<Segment> segments) {}

    private PlanBuilder(boolean hasOneStream) {
        this.hasOneStream = hasOneStream;
    }

    public static PhysicalPlan buildPlan(List<StreamTable> tables, List<StandingQuery> queries, PlanChoices choices) {
        PlanBuilder builder = new PlanBuilder(tables.size() == 1
                && queries.stream().allMatch(query -> query.plan().getStreams().size() == 1));
        tables.forEach(builder::addScan);
        List<Remainder> remainders = queries.stream()
                .sorted(Comparator.comparingInt(StandingQuery::id))
                .map(query -> new Remainder(
                        builder.addScan(query.plan().findStream()), SegmentCache.getSegments(choices.applyTo(query))))
                .toList();
        while (!remainders.isEmpty()) {
            remainders = builder.addNextSegments(remainders);
        }
        List<PhysicalNode> nodes = new ArrayList<>();
        builder.scansByTable.values().forEach(scan -> scan.collectNodes(nodes));
        builder.combinationsByStateId
                .values()
                .forEach(combination -> combination.getNode().collectNodes(nodes));
        List<PhysicalNode> sliced = SlicePlanner.applySplits(DemandPushdown.insertFilters(nodes), choices.keySplits());
        return new PhysicalPlan(ArrivalOrderPlanner.markOrderedAggregates(TileSortPlanner.insertSorts(sliced)));
    }

    private PlanNode addScan(StreamTable table) {
        return scansByTable.computeIfAbsent(
                table.name(), name -> PlanNode.createScan(hasOneStream ? "scan" : "scan$" + name, table));
    }

    private List<Remainder> addNextSegments(List<Remainder> remainders) {
        List<Remainder> sorted = new ArrayList<>(remainders);
        sorted.sort(Comparator.comparing(remainder -> remainder.segments.getFirst(), PROVIDERS_FIRST));
        List<Remainder> next = new ArrayList<>();
        for (Remainder remainder : sorted) {
            List<Segment> segments = remainder.segments;
            PlanNode node = addSegment(
                    remainder.node,
                    segments.getFirst(),
                    segments.size() > 1 ? segments.get(1).input().pipeline() : RowPipeline.EMPTY);
            if (segments.size() > 1) {
                next.add(new Remainder(node, segments.subList(1, segments.size())));
            }
        }
        return next;
    }

    /** {@code next} is the start of what the query does with the rows of {@code segment}, or empty if that is unknown. */
    private PlanNode addSegment(PlanNode source, Segment segment, RowPipeline next) {
        return switch (segment) {
            case Segment.Over over -> addOver(source, over, next);
            case Segment.Aggregate aggregate -> windowPlanner.addAggregate(source, aggregate);
            case Segment.Rank rank -> addRank(source, rank);
            case Segment.WholeKey wholeKey -> addWholeKey(source, wholeKey);
            case Segment.Combination combination -> addCombination(combination);
            case Segment.Result result -> addResult(source, result);
        };
    }

    private PlanNode addCombination(Segment.Combination segment) {
        // The branches are added even if the combination exists, because they may bring new calls to its inputs.
        List<PlanNode> sources =
                segment.branches().stream().map(this::addBranch).toList();
        SharedCombination combination = combinationsByStateId.computeIfAbsent(segment.stateId(), _ -> {
            List<PlanNode> inputs = new ArrayList<>();
            for (PlanNode source : sources) {
                Segment.Input input = segment.branches().get(inputs.size()).input();
                inputs.add(
                        input.order() == null
                                ? source.addPipeline(input.pipeline())
                                : source.addRoutedPipeline(input.pipeline(), input));
            }
            return new SharedCombination(segment, inputs);
        });
        combination.addConsumer(segment.operator());
        return combination.getNode();
    }

    private PlanNode addBranch(Segment.Branch branch) {
        PlanNode node = addScan(branch.table());
        for (Segment segment : branch.segments()) {
            node = addSegment(node, segment, RowPipeline.EMPTY);
        }
        return node;
    }

    private static PlanNode addResult(PlanNode source, Segment.Result segment) {
        Segment.Input input = segment.input();
        // Only the output of a query without keyed operators requires an order.
        boolean sliced = input.order() != null && segment.output().query().strategy() == Strategy.TIME;
        PlanNode rows = sliced
                ? addSlicedPipeline(source, input)
                : source.addPipeline(input.pipeline()).enforceProperties(input.placement(), input.order());
        return rows.addOperator(segment.output());
    }

    private static PlanNode addSlicedPipeline(PlanNode source, Segment.Input input) {
        return source.addPipeline(input.pipeline()).addExchange(new Exchange(null, input.order(), Slicing.ALL_ROWS));
    }

    private PlanNode addOver(PlanNode source, Segment.Over segment, RowPipeline next) {
        Segment.Input input = segment.input();
        SharedOver over = oversByStateId.computeIfAbsent(
                segment.stateId(),
                _ -> new SharedOver(
                        segment,
                        segment.sliced()
                                ? addSlicedPipeline(source, input)
                                : source.addRoutedPipeline(input.pipeline(), input)));
        over.addCalls(segment.calls(), next);
        return over.getNode();
    }

    private PlanNode addWholeKey(PlanNode source, Segment.WholeKey segment) {
        wholeKeysByStateId.merge(segment.stateId(), segment.operator(), PhysicalOperator.WholeKey::addColumnsOf);
        return wholeKeyNodesByStateId.computeIfAbsent(
                segment.stateId(),
                id -> addWholeKeyInput(source, segment)
                        .addChild(id, () -> Objects.requireNonNull(wholeKeysByStateId.get(id)), segment.provided()));
    }

    private static PlanNode addWholeKeyInput(PlanNode source, Segment.WholeKey segment) {
        Segment.Input input = segment.input();
        return switch (segment.operator()) {
            case TopRows top
            when top.keys().isEmpty()
                    && top.limit() < Integer.MAX_VALUE
                    && top.function() != RankFunction.DENSE_RANK -> {
                long paneNanos = new WindowGrid(top.window()).getPanes().computeAlignmentNanos();
                yield addRankFilter(
                                source.addPipeline(input.pipeline()), top.keys(), top.order(), top.limit(), paneNanos)
                        .enforceProperties(input.placement(), input.order());
            }
            // No snapshot selects a row that another follows in the same interval. So the readers absorb a hot key.
            case LatestRows latest
            when latest.time() == null ->
                addRankFilter(
                                source.addPipeline(input.pipeline()),
                                latest.keys(),
                                List.of(new SortKey(
                                        PhysicalOperator.TIME, /* descending= */ true, /* nullsFirst= */ false)),
                                1,
                                latest.intervalNanos())
                        .enforceProperties(input.placement(), input.order());
            case ResultChanges changes
            when changes.provisional() != null -> source.addRoutedPipeline(input.pipeline(), input);
            case FilledWindows _, ResultChanges _ -> source.addPipeline(input.pipeline());
            // The routing also returns the partial aggregates of split keys to their owners.
            case RunningGroups groups
            when !groups.revised() -> source.addExchange(new Exchange(input.placement(), input.order()));
            default -> source.addRoutedPipeline(input.pipeline(), input);
        };
    }

    /** Numbering needs the rows of a key to be adjacent, which only a merge by exactly that key provides. */
    private static PlanNode addRank(PlanNode source, Segment.Rank segment) {
        Segment.Input input = segment.input();
        boolean grouped = input.placement().equals(source.getProvided().routing());
        List<SortKey> order = Objects.requireNonNull(input.order()).tieBreakers();
        return addRankFilter(source.addPipeline(input.pipeline()), input.keys(), order, segment.limit(), 1)
                .addExchange(new Exchange(grouped ? null : input.placement(), input.order()))
                .addOperator(new PhysicalOperator.RowNumber(input.keys(), segment.sortValues(), segment.rank()));
    }

    private static PlanNode addRankFilter(
            PlanNode rows, List<Expression> keys, List<SortKey> order, int limit, long paneNanos) {
        return limit < 1
                        || order.isEmpty()
                        || order.getFirst().expression().type().kind() == TypeKind.VARCHAR
                ? rows
                : rows.addOperator(new PhysicalOperator.RankFilter(keys, order.getFirst(), limit, paneNanos));
    }

    private static int getFlexibility(Segment segment) {
        if (segment.input().order() != null) {
            return 0;
        }
        return segment instanceof Segment.Aggregate aggregate && aggregate.twoPhase() ? 2 : 1;
    }
}
