package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.KeyedOperator;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.join.JoinOperator;
import io.bullpen.runtime.keyed.WholeKeyOperator;
import io.bullpen.runtime.window.WindowMergeOperator;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A stateful operator with its state. Both survive a plan change that leaves its record equal. */
public sealed interface StatefulNode extends Operator permits KeyedNode, SnapshotNode {
    /** Creates an empty operator, to which {@link #migrateState} later moves the state of {@code predecessor}. */
    static StatefulNode create(
            String id,
            PhysicalOperator.Stateful operator,
            OperatorLinks links,
            GraphMemory memory,
            @Nullable StatefulNode predecessor) {
        KeyedOperator keyed = createKeyedOperator(operator, links);
        return keyed == null
                ? new SnapshotNode(id, operator, links, memory, (SnapshotNode) predecessor)
                : new KeyedNode(
                        id,
                        operator,
                        keyed,
                        () -> Objects.requireNonNull(createKeyedOperator(operator, links)),
                        links,
                        memory,
                        (KeyedNode) predecessor);
    }

    /** Returns null for an operator that keeps its state on the heap. */
    @SuppressWarnings("UnusedVariable")
    private static @Nullable KeyedOperator createKeyedOperator(PhysicalOperator.Stateful plan, OperatorLinks links) {
        return switch (plan) {
            case PhysicalOperator.WindowMerge merge -> new WindowMergeOperator(merge, links, links);

            case PhysicalOperator.WholeKey keyed -> WholeKeyOperator.create(keyed, links, links);

            case PhysicalOperator.Join join -> new JoinOperator(join, links, links);

            case PhysicalOperator.Over _ -> throw new IllegalArgumentException("OVER has the node of its group");
        };
    }

    /** Returns true if {@code plan} has a {@link SnapshotNode}. Those share memory, so their graph runs on one thread at a time. */
    static boolean hasSnapshotNodes(PhysicalPlan plan) {
        return plan.nodes().stream()
                .map(PhysicalNode::operator)
                .anyMatch(operator -> operator instanceof PhysicalOperator.Join);
    }

    String getId();

    Operator getInstance();

    /** Returns true until this node or a predecessor has restored state or begun a step. */
    boolean isNew();

    /** Returns the size of the state, in memory and on disk. */
    @Override
    long getRetainedBytes();

    /** Returns the memory that no eviction can free. */
    long getPinnedBytes();

    /** Keeps the keys that {@code filter} selects in memory, and all keys from each step's start to {@link #finishSlices}. */
    default void setSlicedKeys(StatefulOperator.KeyFilter filter) {}

    /** Follows the calls that the slices of split keys make to the operator. */
    void finishSlices();

    /** Moves this node into a new graph and returns true, if it can serve there as {@code newPlan}. */
    default boolean tryReattach(
            PhysicalOperator newPlan, NodeOutput input, BatchConsumer downstream, GraphMemory newMemory) {
        return false;
    }

    /** Takes over the state of the predecessor, if there is one, once all columns are bound. */
    void migrateState();

    void discardState();

    /** Returns the state of the few keys that {@code filter} selects, or null if there are none. It is called between steps. */
    @Nullable
    ByteSlice exportKeys(KeyFilter filter);

    /** Adds what {@link #exportKeys} returned in another shard. */
    void importKeys(ByteSlice exported);

    /** Adds this shard's keys from what one earlier shard stored. */
    void restoreState(StateFileReader.NodeState state, int shardIndex, int shardCount);
}
