package io.bullpen.planner.cost;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.ResultChanges;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.RunningGroups;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.StreamTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Prices a plan in CPU nanoseconds per source event on the busiest task. It adds the busiest share of every operator,
 * because a rescaling may bring those shares together. journal/cost-model.md gives the origin of each constant.
 */
public final class CostModel {
    /** Reading one column of a record, in a binary format and in JSON. */
    private static final double DECODE_NANOS = 10;

    private static final double JSON_DECODE_NANOS = 28;
    private static final double FILTER_NANOS = 1;
    private static final double JOIN_NANOS = 15;
    private static final double TABLE_SEARCH_NANOS = 50;

    /** Storing a row of a stream join and searching it, and listing one result and reading its columns. */
    private static final double STORED_ROW_NANOS = 40;

    private static final double PAIR_NANOS = 6;

    /** Decoding and gathering a column after an exchange, and testing it once for all filters. */
    private static final double FILTERED_COLUMN_NANOS = 12;

    private static final double ENCODE_NANOS = 40;

    private static final double SEND_NANOS = 20;

    /** Listing a row for a further routing, which shares the packed rows and the strings of the first. */
    private static final double ROUTE_NANOS = 14;

    /** Added for each doubling of the destinations, whose buffers and string codes compete for the cache. */
    private static final double FAN_OUT_NANOS = 5;

    private static final double RECEIVE_NANOS = 16;
    private static final double SORT_NANOS = 18;
    /** Sending, receiving and sorting a row. */
    public static final double EXCHANGE_NANOS = SEND_NANOS + RECEIVE_NANOS + SORT_NANOS;

    /** An exchange of all rows for many queries, which repeats a join and the tests of about four columns. */
    public static final double SHARED_EXCHANGE_NANOS = EXCHANGE_NANOS + JOIN_NANOS + 4 * FILTERED_COLUMN_NANOS;
    /** Grouping and copying the rows that another exchange of the same channel has received and sorted. */
    private static final double REGROUP_NANOS = 12;

    /** Updating a group or a frame that is in the cache. */
    private static final double UPDATE_NANOS = 6;

    /** Replaces {@link #UPDATE_NANOS} for a pane whose rows are adjacent by key, and which reduces their runs under a mask. */
    private static final double RUN_UPDATE_NANOS = 2;

    /** Sorting a tile, and copying the columns that its panes read. */
    private static final double TILE_SORT_NANOS = 25;

    private static final double FRAME_RESULT_NANOS = 6;

    /** The cache misses of the first update of a group in a step. */
    private static final double GROUP_LOAD_NANOS = 130;

    /** Emitting a partial aggregate, and equally merging one. */
    private static final double PARTIAL_NANOS = 25;

    /** The width of a partial aggregate in an exchange, relative to a source row. */
    private static final double PARTIAL_WIDTH = 2;

    /** Handing the frame of one key to one slice, and each row of that frame. */
    private static final double BOUNDARY_NANOS = 1400;

    private static final double BOUNDARY_ROW_NANOS = 25;

    /** The additional pass that reduces a slice to its tail. */
    private static final double TAIL_NANOS = 20;

    /** The tasks to which each sender copies the last right row of a slice of a join. */
    private static final double ASSUMED_SLICES_PER_KEY = 16;

    private static final long STEP_NANOS = 100_000_000;

    private final RowEstimator estimator;
    private final int taskCount;
    private final Set<String> slicedNodeIds = new HashSet<>();

    /** The joins and exchanges that reuse the lookups or the channel of an earlier node. */
    private final Set<String> reusingNodeIds = new HashSet<>();
    /** The panes whose rows are adjacent by their keys. */
    private final Set<String> runPaneIds = new HashSet<>();

    /** The exchanges whose input an earlier one has packed. */
    private final Set<String> packedInputNodeIds = new HashSet<>();

    /** For a filter after an exchange, the columns that no earlier filter of that exchange reads. */
    private final Map<String, Long> newColumnCountsByNodeId = new HashMap<>();

    public CostModel(PhysicalPlan plan, StreamStatistics statistics) {
        this(plan, statistics, new RowEstimator(plan, statistics));
    }

    CostModel(PhysicalPlan plan, StreamStatistics statistics, RowEstimator estimator) {
        this.estimator = estimator;
        taskCount = statistics.taskCount();
        plan.nodes().forEach(this::collectSlicedNode);
        collectSharedWork(plan);
        collectRunPanes(plan);
    }

    public static double estimateNanosPerEvent(PhysicalPlan plan, StreamStatistics statistics) {
        CostModel model = new CostModel(plan, statistics);
        return plan.nodes().stream()
                .mapToDouble(node -> model.estimateNodeNanos(node, RowEstimate::busiestShare))
                .sum();
    }

    /** Returns the nanoseconds per event of {@code node} in all tasks together. */
    public double estimateTotalNanos(PhysicalNode node) {
        return estimateNodeNanos(node, _ -> 1);
    }

    /** Returns the part of {@link #estimateTotalNanos} that a task bears in proportion to the source rows that it gets. */
    public double estimateSourceRowNanos(PhysicalNode node) {
        RowEstimate input = getInput(node);
        return input.groups() == null ? input.rowsPerEvent() * estimateRowNanos(node) : 0;
    }

    /** Returns the nanoseconds per event that {@code node} needs for one slice per step of a value of {@code routing}. */
    public double estimateSliceNanos(PhysicalNode node, Routing routing) {
        if (node.operator() instanceof PhysicalOperator.Join) {
            return taskCount
                    * Math.min(taskCount, ASSUMED_SLICES_PER_KEY)
                    * EXCHANGE_NANOS
                    / estimator.countEvents(STEP_NANOS);
        }
        if (!(node.operator() instanceof PhysicalOperator.Over over)) {
            return 0;
        }
        RowEstimate input = getInput(node);
        List<Expression> finerKeys = over.keys().stream()
                .filter(key -> !routing.keys().contains(key))
                .toList();
        // A typical slice has a quarter of a task's rows.
        double keyCount =
                finerKeys.isEmpty() ? 1 : estimator.countGroups(input, finerKeys, STEP_NANOS / (4L * taskCount));
        return (BOUNDARY_NANOS + keyCount * countFrameRows(over, 0) * BOUNDARY_ROW_NANOS)
                / estimator.countEvents(STEP_NANOS);
    }

    private void collectSharedWork(PhysicalPlan plan) {
        Map<String, String> originIdsByNodeId = new HashMap<>();
        Set<String> exchangeIds = new HashSet<>();
        Set<Object> sharedWork = new HashSet<>();
        for (PhysicalNode node : plan.nodes()) {
            if (node.operator() instanceof PhysicalOperator.RowWise) {
                String originId = originIdsByNodeId.getOrDefault(node.getOnlyInputId(), node.getOnlyInputId());
                originIdsByNodeId.put(node.id(), originId);
                if (node.operator() instanceof PhysicalOperator.Filter filter && exchangeIds.contains(originId)) {
                    newColumnCountsByNodeId.put(
                            node.id(),
                            Expressions.collectColumns(filter.predicate()).stream()
                                    .filter(column -> sharedWork.add(List.of(originId, column)))
                                    .count());
                }
                if (node.operator() instanceof PhysicalOperator.LookupJoin join
                        && !sharedWork.add(List.of(originId, join.columnNames()))) {
                    reusingNodeIds.add(node.id());
                }
            } else if (node.operator() instanceof PhysicalOperator.Exchange exchange) {
                exchangeIds.add(node.id());
                if (!sharedWork.add(node.getOnlyInputId())) {
                    packedInputNodeIds.add(node.id());
                }
                if (!sharedWork.add(exchange.createChannelKey(node.getOnlyInputId()))) {
                    reusingNodeIds.add(node.id());
                }
            }
        }
    }

    private void collectRunPanes(PhysicalPlan plan) {
        Map<String, List<Expression>> runColumnsByNodeId = new HashMap<>();
        for (PhysicalNode node : plan.nodes()) {
            List<Expression> runColumns = node.inputIds().size() == 1
                    ? runColumnsByNodeId.getOrDefault(node.getOnlyInputId(), List.of())
                    : List.of();
            switch (node.operator()) {
                case PhysicalOperator.Exchange exchange
                when exchange.order() != null ->
                    runColumnsByNodeId.put(node.id(), exchange.order().listRunColumns());
                case PhysicalOperator.TileSort sort ->
                    runColumnsByNodeId.put(node.id(), sort.keys().columns());
                case PhysicalOperator.RowWise _ -> runColumnsByNodeId.put(node.id(), runColumns);
                case PhysicalOperator.PaneAggregate pane
                when !pane.keys().isEmpty()
                        && pane.keys().stream().allMatch(key -> runColumns.contains(key.expression())) ->
                    runPaneIds.add(node.id());
                default -> {}
            }
        }
    }

    private void collectSlicedNode(PhysicalNode node) {
        if (node.operator() instanceof PhysicalOperator.Exchange exchange
                ? Slicing.ALL_ROWS.equals(exchange.slicing())
                : node.inputIds().stream().anyMatch(slicedNodeIds::contains)) {
            slicedNodeIds.add(node.id());
        }
    }

    private RowEstimate getInput(PhysicalNode node) {
        return node.inputIds().isEmpty() ? estimator.getOutput(node) : estimator.getInput(node);
    }

    /** Returns the cost of a row for the task that consumes it, or that receives it from an exchange. */
    private double estimateRowNanos(PhysicalNode node) {
        boolean reusing = reusingNodeIds.contains(node.id());
        return switch (node.operator()) {
            case PhysicalOperator.Scan(StreamTable table) ->
                table.columns().size() * (table.format() == DataFormat.JSON ? JSON_DECODE_NANOS : DECODE_NANOS);
            case PhysicalOperator.LookupJoin _ when !reusing -> JOIN_NANOS;
            case PhysicalOperator.TileSort _ -> TILE_SORT_NANOS;
            case PhysicalOperator.RowWise _, PhysicalOperator.RowNumber _ ->
                FILTER_NANOS + newColumnCountsByNodeId.getOrDefault(node.id(), 0L) * FILTERED_COLUMN_NANOS;
            case PhysicalOperator.Exchange exchange ->
                reusing ? REGROUP_NANOS : RECEIVE_NANOS + (exchange.order() == null ? 0 : SORT_NANOS);
            case PhysicalOperator.Over over -> UPDATE_NANOS + over.calls().size() * FRAME_RESULT_NANOS;
            case PhysicalOperator.PaneAggregate _ when runPaneIds.contains(node.id()) -> RUN_UPDATE_NANOS;
            case PhysicalOperator.PaneAggregate pane -> pane.combining() ? PARTIAL_NANOS : UPDATE_NANOS;
            case PhysicalOperator.WindowMerge _ -> PARTIAL_NANOS;
            case LatestRows _ -> STORED_ROW_NANOS;
            case RunningGroups groups ->
                PARTIAL_NANOS * (groups.revised() ? Math.max(1, groups.calls().size()) : 1);
            case ResultChanges _ -> STORED_ROW_NANOS;
            case PhysicalOperator.WholeKey _ -> UPDATE_NANOS;
            case PhysicalOperator.Join _ -> STORED_ROW_NANOS;
            case PhysicalOperator.TableJoin _ -> TABLE_SEARCH_NANOS;
            case PhysicalOperator.Union _ -> 0;
            case PhysicalOperator.Output _ -> ENCODE_NANOS;
        };
    }

    /** Returns the nanoseconds per event of a task that has the given {@code share} of any rows. */
    private double estimateNodeNanos(PhysicalNode node, ToDoubleFunction<RowEstimate> share) {
        RowEstimate input = getInput(node);
        RowEstimate output = estimator.getOutput(node);
        double inputShare = share.applyAsDouble(input);
        double inputRows = input.rowsPerEvent() * inputShare;
        double outputRows = output.rowsPerEvent() * share.applyAsDouble(output);
        double rowNanos = estimateRowNanos(node);
        return switch (node.operator()) {
            case PhysicalOperator.Exchange exchange ->
                (input.groups() == null ? 1 : PARTIAL_WIDTH)
                        * (inputRows * estimateSendNanos(node, exchange) + outputRows * rowNanos);
            case PhysicalOperator.Over over
            when slicedNodeIds.contains(node.id()) ->
                inputRows * (rowNanos + TAIL_NANOS) + inputShare * estimateBoundaryNanos(over, input);
            case PhysicalOperator.Over over -> inputRows * rowNanos + estimateGroupLoadNanos(over.keys(), input, share);
            case PhysicalOperator.WholeKey keyed ->
                inputRows * rowNanos + estimateGroupLoadNanos(keyed.keys(), input, share);
            case PhysicalOperator.PaneAggregate pane
            when !pane.combining() ->
                inputRows * rowNanos
                        + outputRows * PARTIAL_NANOS
                        + estimateGroupLoadNanos(
                                Objects.requireNonNull(output.groups()).keys(), input, share);
            case PhysicalOperator.PaneAggregate _, PhysicalOperator.WindowMerge _ ->
                (inputRows + outputRows) * rowNanos;
            case PhysicalOperator.Join _, PhysicalOperator.TableJoin _ ->
                inputRows * rowNanos + outputRows * PAIR_NANOS;
            case PhysicalOperator.Scan _,
                    PhysicalOperator.Union _,
                    PhysicalOperator.RowWise _,
                    PhysicalOperator.RowNumber _,
                    PhysicalOperator.Output _ -> inputRows * rowNanos;
        };
    }

    private double estimateSendNanos(PhysicalNode node, PhysicalOperator.Exchange exchange) {
        if (packedInputNodeIds.contains(node.id())) {
            return reusingNodeIds.contains(node.id()) ? 0 : ROUTE_NANOS;
        }
        Routing routing = exchange.routing();
        int destinationCount = exchange.slicing() != null
                ? taskCount
                : Math.min(taskCount, routing == null ? 1 : routing.getMaxParallelism());
        return SEND_NANOS + FAN_OUT_NANOS * Math.log(destinationCount) / Math.log(2);
    }

    private double estimateGroupLoadNanos(
            List<Expression> keys, RowEstimate input, ToDoubleFunction<RowEstimate> share) {
        double groupCount = estimator.countGroups(input, keys, STEP_NANOS);
        return share.applyAsDouble(input.weighByGroups(groupCount))
                * groupCount
                * GROUP_LOAD_NANOS
                / estimator.countEvents(STEP_NANOS);
    }

    private double estimateBoundaryNanos(PhysicalOperator.Over over, RowEstimate input) {
        double keyCount = estimator.countGroups(input, over.keys(), STEP_NANOS);
        double stepRowCount = input.rowsPerEvent() * estimator.countEvents(STEP_NANOS);
        double frameRowCount = countFrameRows(over, stepRowCount / Math.max(1, keyCount) / STEP_NANOS);
        double sliceCount = Math.min(keyCount * taskCount, stepRowCount);
        return sliceCount * (BOUNDARY_NANOS + frameRowCount * BOUNDARY_ROW_NANOS) / estimator.countEvents(STEP_NANOS);
    }

    private static double countFrameRows(PhysicalOperator.Over over, double keyRowsPerNano) {
        return over.calls().stream()
                .map(started -> started.call().frame())
                .filter(frame -> frame.preceding() != Frame.UNBOUNDED)
                .mapToDouble(
                        frame -> (double) frame.preceding() * (frame.unit() == Frame.Unit.ROWS ? 1 : keyRowsPerNano))
                .reduce(0, Math::max);
    }
}
