package io.bullpen.planner.normalization;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.MergeOrder;
import io.bullpen.plan.physical.PhysicalOperator.StartedCall;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A part of one query: stateless operators, then an operator that has requirements on its input. */
public sealed interface Segment {
    Input input();

    /**
     * The rows that an operator consumes, and its requirements on them.
     *
     * @param keys rows with equal keys must meet in one task
     * @param placement the routing that decides which task that is
     * @param order null if the operator accepts any order
     */
    record Input(
            RowPipeline pipeline,
            List<Expression> keys,
            Routing placement,
            @Nullable MergeOrder order) {
        /** Returns true if the exchange of source rows for these requirements precedes {@code operators}, and so serves all filters. */
        public boolean canPrecede(RowPipeline operators) {
            return !(placement instanceof Routing.ToSingle)
                    && operators.canEvaluateOnInput(order == null ? placement.keys() : keys);
        }
    }

    /** Ends in an OVER operator with the ID {@code stateId}, of the group {@code groupId}. If {@code sliced}, all its rows are routed by time. */
    record Over(
            Input input, String stateId, String groupId, List<StartedCall> calls, boolean sliced, long keyTimeoutNanos)
            implements Segment {}

    /**
     * Ends in a window aggregation with the state {@code stateId}.
     *
     * @param bounds null if it ends in the partial aggregates of panes that divide the windows, and so has no state
     * @param twoPhase true if rows may be aggregated in any task, so that only partial aggregates need the placement
     */
    record Aggregate(
            Input input,
            String stateId,
            Window window,
            GroupKeys keys,
            @Nullable WindowBounds bounds,
            List<AggregateCall> calls,
            boolean twoPhase)
            implements Segment {}

    /** The columns that hold the bounds of a window. */
    record WindowBounds(ColumnReference start, ColumnReference end) {}

    /** Ends in the numbering of window results, of which the next segment needs only the first {@code limit} and their peers, or all if it is 0. */
    record Rank(Input input, List<Expression> sortValues, ColumnReference rank, int limit) implements Segment {}

    /** Is the first segment of a query or a branch, and ends in a join or a union with one input per branch. */
    record Combination(
            List<Branch> branches, String stateId, PhysicalOperator.Combining operator, StreamProperties provided)
            implements Segment {
        @Override
        public Input input() {
            return branches.getFirst().input();
        }
    }

    /** The {@code segments} from a scan of {@code table} to an {@code input}, of which a union uses only the pipeline. */
    record Branch(StreamTable table, List<Segment> segments, Input input) {}

    /** Ends in {@code operator}, which has the state {@code stateId} and whose output has the properties {@code provided}. */
    record WholeKey(Input input, String stateId, PhysicalOperator.WholeKey operator, StreamProperties provided)
            implements Segment {}

    /** Ends in the query's output. */
    record Result(Input input, PhysicalOperator.Output output) implements Segment {}
}
