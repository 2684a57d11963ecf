package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlType;
import io.bullpen.exchange.Router;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.KeyedOperator;
import io.bullpen.runtime.StateTransfers;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.over.FrameGroup;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.state.StateFreezer;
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
public final class KeyedNode implements StatefulNode {
    /** A state below this fraction of a thread's pages is copied if it then shares the key table of other nodes. */
    private static final int COPIED_STATE_DIVISOR = 256;

    private final String id;
    private final KeyedPlan keyedPlan;
    private final KeyedOperator operator;
    private final Supplier<KeyedOperator> factory;
    private final OperatorLinks links;
    private final Map<ColumnReference, ColumnReader> outputs = new LinkedHashMap<>();
    private final Consumer<BitSet> marker = this::markLiveKeys;
    private final GraphMemory memory;
    private final KeyDomain domain;
    private @Nullable KeyedNode predecessor;

    /** Is null until it is restored or first needed. */
    private @Nullable OperatorState state;

    private boolean isNew;
    private long reservedBytes;

    KeyedNode(
            String id,
            PhysicalOperator.Stateful plan,
            KeyedOperator operator,
            Supplier<KeyedOperator> factory,
            OperatorLinks links,
            GraphMemory memory,
            @Nullable KeyedNode predecessor) {
        this.id = id;
        this.operator = operator;
        this.factory = factory;
        this.links = links;
        this.memory = memory;
        this.predecessor = predecessor;
        keyedPlan = KeyedPlan.of(plan);
        domain = memory.getKeyDomain(links.getInput(), keyedPlan.keys());
        isNew = predecessor == null || predecessor.isNew;
        memory.addKeyedNode();
    }

    /** Returns the node of a group of OVER operators such as {@code plan}. It is never reattached, and exports no keys. */
    public static KeyedNode ofGroup(
            PhysicalOperator.Over plan,
            FrameGroup group,
            OperatorLinks links,
            GraphMemory memory,
            @Nullable KeyedNode predecessor) {
        Supplier<KeyedOperator> factory = () -> {
            throw new UnsupportedOperationException("group " + plan.groupId() + " exports no keys");
        };
        return new KeyedNode(plan.groupId(), plan, group, factory, links, memory, predecessor);
    }

    @Override
    public String getId() {
        return id;
    }

    @Override
    public KeyedOperator getInstance() {
        return operator;
    }

    /** Returns the state, which is new if none has been restored. */
    public OperatorState getState() {
        if (state != null) {
            return state;
        }
        StateStore store = links.getStore();
        OperatorState created = new OperatorState(domain.shareKeys(store), store.createSpace(), ByteSlice.EMPTY);
        if (!tryAdoptState(created)) {
            throw new IllegalStateException("the operator of node %s refuses a new state".formatted(id));
        }
        return created;
    }

    @Override
    public boolean isNew() {
        return isNew;
    }

    @Override
    public long getRetainedBytes() {
        return state == null ? 0 : state.getLiveBytes() + measureHeapBytes() + getKeyShareBytes(state);
    }

    @Override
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

    @Override
    public void finishSlices() {
        getState().releaseAddresses();
    }

    @Override
    public void migrateState() {
        OperatorState inherited = predecessor == null ? null : predecessor.takeState();
        predecessor = null;
        if (inherited != null) {
            addCompleteState(inherited);
        }
        reserveHeap();
    }

    @Override
    public void discardState() {
        if (state != null) {
            detachState(state).close();
        }
    }

    @Override
    public void restoreState(StateFileReader.NodeState stored, int shardIndex, int shardCount) {
        StatefulOperator.KeyFilter ownKeys =
                Router.createKeyFilter(keyedPlan.placement(), keyedPlan.keys(), shardIndex, shardCount);
        isNew = false;
        OperatorState source = stored.takeState(listKeyTypes());
        if (source == null) {
            importSnapshot(stored.listChain(), ownKeys);
            stored.drainPages((page, removedHashes) ->
                    importSnapshot(List.of(page), ColdPage.excludeHashes(ownKeys, removedHashes)));
        } else if (stored.isOfShard(shardIndex, shardCount)) {
            addCompleteState(source);
        } else {
            copyKeys(source, ownKeys);
        }
        reserveHeap();
    }

    @Override
    public @Nullable ByteSlice exportKeys(KeyFilter filter) {
        OperatorState current = getState();
        StateTransfers.flushState(operator, current);
        KeyedOperator part = factory.get();
        outputs.keySet().forEach(part::bindOutput);
        try (OperatorState partState = OperatorState.create(links.getStore(), listKeyTypes())) {
            StateTransfers.tryOpenState(part, partState);
            StateTransfers.copyKeys(current, part, partState, filter);
            return partState.getKeys().countKeys() == 0 ? null : StateTransfers.serializeState(part, partState);
        } finally {
            part.releaseSharedState();
            current.abandonAddresses();
        }
    }

    @Override
    public void importKeys(ByteSlice exported) {
        copyKeys(StateTransfers.deserializeState(exported, listKeyTypes(), links.getStore()), KeyFilter.ALL);
    }

    private List<SqlType> listKeyTypes() {
        return keyedPlan.keys().stream().map(Expression::type).toList();
    }

    /** Returns the header, and then the directory of the spaces. */
    List<ByteSlice> freezeState(StateFreezer freezer) {
        OperatorState current = getState();
        StateTransfers.flushState(operator, current);
        return List.of(current.getHeader(), current.freezeSpaces(freezer));
    }

    /** Takes over {@code source}, all of whose keys belong to this shard. */
    private void addCompleteState(OperatorState source) {
        boolean worthCopying = !domain.prefersKeys(source.getStoredKeys())
                && source.getLiveBytes() < links.getStore().getPageShareBytes() / COPIED_STATE_DIVISOR;
        if (state == null && !worthCopying) {
            StoredKeys keys = memory.assignKeys(source.getStoredKeys(), domain);
            source.replaceKeys(keys);
            if (tryAdoptState(source)) {
                return;
            }
            if (domain.prefersKeys(keys)) {
                // The operator's layout differs, but its keys need not be added to another table.
                tryAdoptState(new OperatorState(keys.retain(), links.getStore().createSpace(), ByteSlice.EMPTY));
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
