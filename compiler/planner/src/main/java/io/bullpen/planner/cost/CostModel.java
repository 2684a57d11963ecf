package io.bullpen.planner.cost;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.Slicing;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Prices a plan in CPU nanoseconds per source event on the busiest task. It adds the busiest share of every operator,
 * because a rescaling may bring those shares together. journal/cost-model.md gives the origin of each constant.
 */
public final class CostModel {
    private static final double DECODE_NANOS = 70;
    private static final double FILTER_NANOS = 3;
    private static final double JOIN_NANOS = 7;
    private static final double ENCODE_NANOS = 40;

    private static final double SEND_NANOS = 20;

    /** Added for each doubling of the destinations, whose buffers and string codes compete for the cache. */
    private static final double FAN_OUT_NANOS = 5;

    private static final double RECEIVE_NANOS = 16;
    private static final double SORT_NANOS = 18;

    /** Updating a group or a frame that is in the cache. */
    private static final double UPDATE_NANOS = 6;

    private static final double FRAME_RESULT_NANOS = 12;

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

    private static final long STEP_NANOS = 100_000_000;

    private final RowEstimator estimator;
    private final int taskCount;
    private final Set<String> slicedNodeIds = new HashSet<>();

    private CostModel(PhysicalPlan plan, StreamStatistics statistics) {
        estimator = new RowEstimator(plan, statistics);
        taskCount = statistics.taskCount();
    }

    public static double estimateNanosPerEvent(PhysicalPlan plan, StreamStatistics statistics) {
        CostModel model = new CostModel(plan, statistics);
        plan.nodes().forEach(model::collectSlicedNode);
        return plan.nodes().stream().mapToDouble(model::estimateNodeNanos).sum();
    }

    private void collectSlicedNode(PhysicalNode node) {
        if (node.operator() instanceof PhysicalOperator.Exchange exchange
                ? Slicing.ALL_ROWS.equals(exchange.slicing())
                : node.inputIds().stream().anyMatch(slicedNodeIds::contains)) {
            slicedNodeIds.add(node.id());
        }
    }

    private double estimateNodeNanos(PhysicalNode node) {
        RowEstimate output = estimator.getOutput(node);
        RowEstimate input = node.inputIds().isEmpty() ? output : estimator.getInput(node);
        double inputRows = input.getBusiestRowsPerEvent();
        double outputRows = output.getBusiestRowsPerEvent();
        return switch (node.operator()) {
            case PhysicalOperator.Scan _ -> outputRows * DECODE_NANOS;
            case PhysicalOperator.Filter _,
                    PhysicalOperator.ErrorFilter _,
                    PhysicalOperator.RankFilter _,
                    PhysicalOperator.RowNumber _ -> inputRows * FILTER_NANOS;
            case PhysicalOperator.LookupJoin _ -> inputRows * JOIN_NANOS;
            case PhysicalOperator.Exchange exchange -> estimateExchangeNanos(exchange, input, output);
            case PhysicalOperator.Over over ->
                inputRows * (UPDATE_NANOS + over.calls().size() * FRAME_RESULT_NANOS)
                        + (slicedNodeIds.contains(node.id())
                                ? estimateBoundaryNanos(over, input)
                                : estimateGroupLoadNanos(over.keys(), input));
            case PhysicalOperator.PaneAggregate pane
            when !pane.combining() ->
                inputRows * UPDATE_NANOS
                        + outputRows * PARTIAL_NANOS
                        + estimateGroupLoadNanos(
                                Objects.requireNonNull(output.groups()).keys(), input);
            case PhysicalOperator.PaneAggregate _, PhysicalOperator.WindowMerge _ ->
                (inputRows + outputRows) * PARTIAL_NANOS;
            case PhysicalOperator.Output _ -> inputRows * ENCODE_NANOS;
        };
    }

    private double estimateExchangeNanos(PhysicalOperator.Exchange exchange, RowEstimate input, RowEstimate output) {
        Routing routing = exchange.routing();
        int destinationCount = exchange.slicing() != null
                ? taskCount
                : Math.min(taskCount, routing == null ? 1 : routing.getMaxParallelism());
        double sendNanos = SEND_NANOS + FAN_OUT_NANOS * Math.log(destinationCount) / Math.log(2);
        double receiveNanos = RECEIVE_NANOS + (exchange.order() == null ? 0 : SORT_NANOS);
        double width = input.groups() == null ? 1 : PARTIAL_WIDTH;
        return width * (input.getBusiestRowsPerEvent() * sendNanos + output.getBusiestRowsPerEvent() * receiveNanos);
    }

    private double estimateGroupLoadNanos(List<Expression> keys, RowEstimate input) {
        return spreadOverStep(estimator.countGroups(input, keys, STEP_NANOS) * GROUP_LOAD_NANOS, input);
    }

    private double estimateBoundaryNanos(PhysicalOperator.Over over, RowEstimate input) {
        double keyCount = estimator.countGroups(input, over.keys(), STEP_NANOS);
        double stepRowCount = input.rowsPerEvent() * estimator.countEvents(STEP_NANOS);
        double keyRowsPerNano = stepRowCount / Math.max(1, keyCount) / STEP_NANOS;
        double frameRowCount = over.calls().stream()
                .map(started -> started.call().frame())
                .filter(frame -> frame.preceding() != Frame.UNBOUNDED)
                .mapToDouble(
                        frame -> (double) frame.preceding() * (frame.unit() == Frame.Unit.ROWS ? 1 : keyRowsPerNano))
                .reduce(0, Math::max);
        double sliceCount = Math.min(keyCount * taskCount, stepRowCount);
        return input.getBusiestRowsPerEvent() * TAIL_NANOS
                + spreadOverStep(sliceCount * (BOUNDARY_NANOS + frameRowCount * BOUNDARY_ROW_NANOS), input);
    }

    private double spreadOverStep(double stepNanos, RowEstimate rows) {
        return stepNanos * rows.busiestShare() / estimator.countEvents(STEP_NANOS);
    }
}
