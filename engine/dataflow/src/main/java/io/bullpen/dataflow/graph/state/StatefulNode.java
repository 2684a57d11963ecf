package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.state.legacy.SnapshotChain;
import io.bullpen.exchange.Router;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.KeyedOperator;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.StateTransfers;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.join.JoinOperator;
import io.bullpen.runtime.keyed.WholeKeyOperator;
import io.bullpen.runtime.over.FrameGroup;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.runtime.window.WindowMergeOperator;
import io.bullpen.state.MemoryExhaustedException;
import io.bullpen.state.StateStore;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link KeyedOperator} and its state. A state that arrives for all keys of the shard is used as it is, with its pages and their
 * stored files. The keys of any other are copied.
 */
public final class StatefulNode implements Operator {
    /** A state below this fraction of a thread's pages is copied if it then shares the key table of other nodes. */
    private static final int COPIED_STATE_DIVISOR = 256;

    /** All queries of a merge wait for the copy, which takes up to 70 ms per MiB before its code is compiled. */
    private static final long MAX_COPIED_STATE_BYTES = 1 << 20;

    private final String id;
    private final KeyedPlan keyedPlan;
    private final KeyedOperator operator;
    private final Supplier<KeyedOperator> factory;
    private final StateStore store;
    private final Map<ColumnReference, ColumnReader> outputs = new LinkedHashMap<>();
    private final Consumer<BitSet> marker = this::markLiveKeys;
    private final GraphMemory memory;
    private final KeyDomain domain;
    private @Nullable StatefulNode predecessor;

    /** Is null until it is restored or first needed. */
    private @Nullable OperatorState state;

    private boolean isNew;
    private boolean stopped;
    private long reservedBytes;

    private StatefulNode(
            String id,
            PhysicalOperator.Stateful plan,
            Supplier<KeyedOperator> factory,
            NodeOutput input,
            GraphMemory memory,
            @Nullable StatefulNode predecessor) {
        this.id = id;
        this.factory = factory;
        this.memory = memory;
        this.predecessor = predecessor;
        operator = factory.get();
        store = memory.getPages().getStateStore();
        keyedPlan = KeyedPlan.of(plan);
        domain = memory.getKeyDomains().getDomain(input, plan);
        isNew = predecessor == null || predecessor.isNew;
        memory.addNode();
    }

    /** Creates an empty operator, to which {@link #migrateState} later moves the state of {@code predecessor}. */
    public static StatefulNode create(
            String id,
            PhysicalOperator.Stateful plan,
            NodeOutput input,
            BatchConsumer downstream,
            WholeKeyOperator.Context context,
            GraphMemory memory,
            @Nullable StatefulNode predecessor) {
        Supplier<KeyedOperator> factory = () -> switch (plan) {
            case PhysicalOperator.WindowMerge merge -> new WindowMergeOperator(merge, input.getScope(), downstream);
            case PhysicalOperator.WholeKey keyed ->
                WholeKeyOperator.create(keyed, input.getScope(), downstream, context);
            case PhysicalOperator.Join join -> new JoinOperator(join, input.getScope(), downstream);
            case PhysicalOperator.Over _ -> throw new IllegalArgumentException("OVER has the node of its group");
        };
        return new StatefulNode(id, plan, factory, input, memory, predecessor);
    }

    /** Is {@link #create} for a group of OVER operators such as {@code plan}, whose keys must not be {@linkplain #exportKeys exported}. */
    public static StatefulNode ofGroup(
            PhysicalOperator.Over plan,
            FrameGroup group,
            NodeOutput input,
            GraphMemory memory,
            @Nullable StatefulNode predecessor) {
        return new StatefulNode(plan.groupId(), plan, () -> group, input, memory, predecessor);
    }

    public String getId() {
        return id;
    }

    public KeyedOperator getInstance() {
        return operator;
    }

    /** Returns the state, which is new if none has been restored. */
    public OperatorState getState() {
        if (state != null) {
            return state;
        }
        OperatorState created = new OperatorState(domain.shareKeys(store), store.createSpace(), ByteSlice.EMPTY);
        if (!tryAdoptState(created)) {
            throw new IllegalStateException("the operator of node %s refuses a new state".formatted(id));
        }
        return created;
    }

    /** Returns true until this node or a predecessor has restored state or begun a step. */
    public boolean isNew() {
        return isNew;
    }

    /** Makes this node ignore all further calls, even in the middle of a step. Its state is neither stored nor inherited. */
    public void stop() {
        stopped = true;
        isNew = true;
    }

    public boolean isStopped() {
        return stopped;
    }

    /** Returns the size of the state, in memory and on disk. */
    @Override
    public long getRetainedBytes() {
        return state == null ? 0 : state.getLiveBytes() + measureHeapBytes() + getKeyShareBytes(state);
    }

    /** Returns the heap that the operator cannot give back. */
    public long getHeapBytes() {
        return state == null ? 0 : measureHeapBytes() - operator.getCacheBytes();
    }

    /** Returns the memory of pages that no eviction can free. */
    public long getPinnedBytes() {
        return state == null
                ? 0
                : state.getPinnedBytes()
                        + state.getStoredKeys().getSpace().getPinnedBytes()
                                / state.getStoredKeys().countMarkers();
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return outputs.computeIfAbsent(column, operator::bindOutput);
    }

    @Override
    public long getIdleEndNanos() {
        return operator.getIdleEndNanos();
    }

    @Override
    public void beginStep(Step step) {
        if (stopped) {
            return;
        }
        OperatorState current = getState();
        isNew = false;
        domain.beginStep(step);
        try {
            operator.beginStep(step);
            current.releaseAddresses();
        } finally {
            current.abandonAddresses();
        }
    }

    @Override
    public void acceptBatch(int rowCount) {
        if (stopped) {
            return;
        }
        OperatorState current = getState();
        try {
            operator.acceptBatch(rowCount);
            limitHeap();
            current.releaseAddresses();
        } finally {
            current.abandonAddresses();
        }
    }

    @Override
    public boolean tryFinishStep(Step step) {
        if (stopped) {
            return true;
        }
        OperatorState current = getState();
        try {
            boolean finished = operator.tryFinishStep(step);
            limitHeap();
            current.releaseAddresses();
            return finished;
        } finally {
            current.abandonAddresses();
        }
    }

    /** Takes over the state of the predecessor, if there is one, once all columns are bound. */
    public void migrateState() {
        OperatorState inherited = predecessor == null ? null : predecessor.takeState();
        predecessor = null;
        if (inherited != null) {
            addCompleteState(inherited);
        }
        reserveHeap();
    }

    public void discardState() {
        if (state != null) {
            detachState(state).close();
        }
    }

    /** Adds the keys of shard {@code shardIndex} of {@code shardCount} from what one earlier shard stored. */
    public void restoreState(NodeState stored, int shardIndex, int shardCount) {
        KeyFilter ownKeys = Router.createKeyFilter(keyedPlan.placement(), keyedPlan.keys(), shardIndex, shardCount);
        isNew = false;
        switch (stored) {
            case NodeState.Paged paged
            when paged.shardIndex() == shardIndex && paged.shardCount() == shardCount ->
                addCompleteState(paged.openState(keyedPlan.listKeyTypes()));
            case NodeState.Paged paged -> copyKeys(paged.openState(keyedPlan.listKeyTypes()), ownKeys);
            case NodeState.Snapshot(SnapshotChain chain) -> {
                chain.importKeys(ownKeys, this::importSnapshot);
                chain.release();
            }
            case NodeState.Discarded(MemoryExhaustedException exhaustion) -> throw exhaustion;
        }
        reserveHeap();
    }

    /** Returns the state of the few keys that {@code filter} selects, or null if there are none. It is called between steps. */
    public @Nullable ByteSlice exportKeys(KeyFilter filter) {
        if (stopped) {
            return null;
        }
        OperatorState current = getState();
        StateTransfers.flushState(operator, current);
        KeyedOperator part = factory.get();
        outputs.keySet().forEach(part::bindOutput);
        try (OperatorState partState = OperatorState.create(store, keyedPlan.listKeyTypes())) {
            StateTransfers.tryOpenState(part, partState);
            StateTransfers.copyKeys(current, part, partState, filter);
            return partState.getKeys().countKeys() == 0 ? null : StateTransfers.serializeState(part, partState);
        } finally {
            part.releaseSharedState();
            current.abandonAddresses();
        }
    }

    /** Adds what {@link #exportKeys} returned in another shard. */
    public void importKeys(ByteSlice exported) {
        if (!stopped) {
            copyKeys(StateTransfers.deserializeState(exported, keyedPlan.listKeyTypes(), store), KeyFilter.ALL);
        }
    }

    /** Returns the state with everything that the operator has, so that it can be frozen. */
    OperatorState flushState() {
        OperatorState current = getState();
        StateTransfers.flushState(operator, current);
        return current;
    }

    /** Takes over {@code source}, all of whose keys belong to this shard. */
    private void addCompleteState(OperatorState source) {
        boolean worthCopying = !domain.prefersKeys(source.getStoredKeys())
                && source.getLiveBytes()
                        < Math.min(MAX_COPIED_STATE_BYTES, store.getPageShareBytes() / COPIED_STATE_DIVISOR);
        if (state == null && !worthCopying) {
            StoredKeys keys = memory.getKeyDomains().assignKeys(source.getStoredKeys(), domain);
            source.replaceKeys(keys);
            if (tryAdoptState(source)) {
                return;
            }
            if (domain.prefersKeys(keys)) {
                // The operator's layout differs, but its keys need not be added to another table.
                tryAdoptState(new OperatorState(keys.retain(), store.createSpace(), ByteSlice.EMPTY));
            }
        }
        copyKeys(source, KeyFilter.ALL);
    }

    private boolean tryAdoptState(OperatorState candidate) {
        try {
            if (!StateTransfers.tryOpenState(operator, candidate)) {
                return false;
            }
        } finally {
            candidate.abandonAddresses();
        }
        state = candidate;
        candidate.getStoredKeys().addMarker(marker);
        domain.addUser(candidate.getStoredKeys());
        return true;
    }

    private void copyKeys(OperatorState source, KeyFilter filter) {
        OperatorState target = getState();
        try (source) {
            StateTransfers.copyKeys(source, operator, target, filter);
        } finally {
            target.abandonAddresses();
        }
    }

    private void importSnapshot(List<ByteSlice> snapshotAndDeltas, KeyFilter filter) {
        OperatorState target = getState();
        try {
            operator.importSnapshot(snapshotAndDeltas, filter);
            target.releaseAddresses();
        } finally {
            target.abandonAddresses();
        }
    }

    /** Returns the state for a successor, or null if there is none yet. */
    private @Nullable OperatorState takeState() {
        if (stopped) {
            discardState();
        }
        if (state == null) {
            return null;
        }
        StateTransfers.flushState(operator, state);
        return detachState(state);
    }

    private OperatorState detachState(OperatorState current) {
        operator.releaseSharedState();
        current.abandonAddresses();
        current.getStoredKeys().removeMarker(marker);
        state = null;
        return current;
    }

    private void markLiveKeys(BitSet keyIds) {
        if (stopped) {
            return;
        }
        OperatorState current = getState();
        try {
            operator.markLiveKeys(keyIds);
        } finally {
            current.abandonAddresses();
        }
    }

    private void limitHeap() {
        memory.checkLargestKey(operator);
        reserveHeap();
        if (memory.exceedsCacheShare(reservedBytes) && memory.exceedsCacheShare(operator.getCacheBytes())) {
            operator.clearCaches();
            reserveHeap();
        }
    }

    private void reserveHeap() {
        long byteCount = measureHeapBytes();
        memory.addHeapBytes(byteCount - reservedBytes);
        reservedBytes = byteCount;
    }

    private long measureHeapBytes() {
        return state == null ? 0 : operator.getRetainedBytes() + state.getHeapBytes();
    }

    private static long getKeyShareBytes(OperatorState state) {
        return state.getStoredKeys().getRetainedBytes() / state.getStoredKeys().countMarkers();
    }
}
