package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.exchange.Router;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.over.OverOperator;
import io.bullpen.runtime.window.SharedKeyTable;
import io.bullpen.runtime.window.WindowMergeOperator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A stateful operator, with the schedule of its snapshots. Both survive a plan change that leaves its record equal. */
final class StatefulNode {
    private final PhysicalNode node;
    private final OperatorLinks links;
    private final StatefulOperator operator;
    private final List<Expression> keys;
    private final Routing placement;
    private @Nullable StatefulNode predecessor;
    private boolean hasSnapshot;
    private int remainingDeltaCount;

    /** Creates an empty operator, to which {@link #migrateState} later copies the state of {@code predecessor}. */
    StatefulNode(
            PhysicalNode node,
            NodeOutput input,
            BatchConsumer downstream,
            Function<List<NamedExpression>, SharedKeyTable> keyTables,
            @Nullable StatefulNode predecessor) {
        this.node = node;
        this.predecessor = predecessor;
        links = new OperatorLinks(input, downstream);
        switch (node.operator()) {
            case PhysicalOperator.WindowMerge merge -> {
                operator = new WindowMergeOperator(merge, keyTables.apply(merge.keys()), links, links);
                keys = merge.keys().stream().map(NamedExpression::expression).toList();
                placement = merge.placement();
            }
            case PhysicalOperator.Over over -> {
                operator = new OverOperator(over, links, links);
                keys = over.keys();
                placement = over.placement();
            }
            case PhysicalOperator.Scan _,
                    PhysicalOperator.RowWise _,
                    PhysicalOperator.Exchange _,
                    PhysicalOperator.PaneAggregate _,
                    PhysicalOperator.RowNumber _,
                    PhysicalOperator.Output _ ->
                throw new IllegalArgumentException("node " + node.id() + " has no state");
        }
    }

    String getId() {
        return node.id();
    }

    StatefulOperator getOperator() {
        return operator;
    }

    boolean hasSnapshot() {
        return hasSnapshot;
    }

    long getRetainedBytes() {
        return operator.getRetainedBytes();
    }

    /** Moves this node into a new graph and returns true, if it can serve there as {@code newPlan}. */
    boolean tryReattach(PhysicalOperator newPlan, NodeOutput input, BatchConsumer downstream) {
        return newPlan.equals(node.operator()) && links.tryReattach(input, downstream);
    }

    /** Copies the state of the predecessor, if there is one, once all columns are bound. */
    void migrateState() {
        if (predecessor != null) {
            ByteWriter snapshot = new ByteWriter();
            predecessor.operator.writeSnapshot(snapshot);
            predecessor = null;
            operator.restoreState(
                    List.of(snapshot.toSlice()),
                    (_, keyCount) -> IntStream.range(0, keyCount).toArray());
        }
    }

    /** The operator's next delta would refer to this snapshot, so the next checkpoint takes a snapshot too. */
    void writeUnscheduledSnapshot(ByteWriter target) {
        operator.writeSnapshot(target);
        remainingDeltaCount = 0;
    }

    void restoreState(List<ByteSlice> snapshotAndDeltas, int taskIndex, int taskCount) {
        operator.restoreState(snapshotAndDeltas, Router.createKeyFilter(placement, keys, taskIndex, taskCount));
    }

    /**
     * Advances to the next checkpoint, and returns true if it takes a snapshot. The first interval is shortened by
     * {@code phase}, so that nodes which started together take their later snapshots in different checkpoints.
     */
    boolean advanceSchedule(int chainLength, int phase) {
        if (remainingDeltaCount > 0) {
            remainingDeltaCount--;
            return false;
        }
        remainingDeltaCount = chainLength - 1 - (hasSnapshot ? 0 : phase % chainLength);
        hasSnapshot = true;
        return true;
    }
}
