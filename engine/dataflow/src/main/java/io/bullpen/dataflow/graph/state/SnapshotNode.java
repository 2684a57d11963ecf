package io.bullpen.dataflow.graph.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.exchange.Router;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import io.bullpen.state.StateLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stateful operator, with its evicted keys and the schedule of its snapshots. All survive a plan change that leaves its
 * record equal. An evicted key returns before its next row, for the end of each window, and when a stored row has a result.
 */
public final class SnapshotNode extends ManagedOperator<StatefulOperator> implements StatefulNode {
    /** An operator needs about this many times the bytes of its snapshot while it writes or restores that. */
    private static final int RESTORE_EXPANSION = 6;

    private final String id;
    private final PhysicalOperator.Stateful operator;
    private final KeyedPlan plan;
    private final OperatorLinks links;
    private final BoundColumns keyColumns;
    private final SnapshotSchedule schedule = new SnapshotSchedule();
    private GraphMemory memory;
    private ColdKeys coldKeys;
    private @Nullable SnapshotNode predecessor;

    /** Selects the keys whose state passes between tasks in every step, and which are therefore never evicted. */
    private StatefulOperator.@Nullable KeyFilter slicedKeys;

    private boolean isNew;
    private boolean running;
    private boolean computingSlices;

    private long stepEndNanos = Long.MIN_VALUE;
    private long expiryNanos = Long.MIN_VALUE;

    private long largestPageBytes;
    private long loadedBytes;
    private long bytesAfterEviction;

    /** Creates an empty operator, to which {@link #migrateState} later moves the state of {@code predecessor}. */
    SnapshotNode(
            String id,
            PhysicalOperator.Stateful operator,
            OperatorLinks links,
            GraphMemory memory,
            @Nullable SnapshotNode predecessor) {
        super(() -> createOperator(operator, links), memory);
        this.id = id;
        this.operator = operator;
        this.links = links;
        this.memory = memory;
        this.predecessor = predecessor;
        isNew = predecessor == null || predecessor.isNew;
        plan = KeyedPlan.of(operator);
        keyColumns = new BoundColumns(plan.keys(), links);
        coldKeys = new ColdKeys(memory.getPages());
    }

    @SuppressWarnings({"UnusedVariable", "DoNotCallSuggester"})
    private static StatefulOperator createOperator(PhysicalOperator.Stateful plan, OperatorLinks links) {
        throw new IllegalArgumentException(plan + " keeps its state in pages");
    }

    @Override
    public String getId() {
        return id;
    }

    /** Returns true until this node or a predecessor has restored state or begun a step. */
    @Override
    public boolean isNew() {
        return isNew;
    }

    SnapshotSchedule getSchedule() {
        return schedule;
    }

    ColdKeys getColdKeys() {
        return coldKeys;
    }

    /** Returns the size of the state, in memory and on disk. */
    @Override
    public long getRetainedBytes() {
        return getInstance().getRetainedBytes() + coldKeys.getPageBytes() + countLogBytes();
    }

    /** Returns the memory that no eviction can free: the index, the sliced keys, the peak of the largest key, and what refers to large logs. */
    @Override
    public long getPinnedBytes() {
        return coldKeys.getIndexBytes()
                + (isMostlyInLogs() ? getInstance().getOwnedBytes() : 0)
                + RESTORE_EXPANSION * Math.max(slicedKeys == null ? 0 : charge.getFloorBytes(), largestPageBytes);
    }

    @Override
    public void beginStep(Step step) {
        super.beginStep(step);
        isNew = false;
        computingSlices = slicedKeys != null;
        stepEndNanos = step.end().timeNanos();
    }

    @Override
    public void acceptBatch(int rowCount) {
        running = true;
        if (!coldKeys.isEmpty()) {
            loadKeys(rowCount);
        }
        getInstance().acceptBatch(rowCount);
        memory.checkLargestKey(getInstance());
        running = false;
        charge.reserveMemory();
    }

    @Override
    public boolean tryFinishStep(Step step) {
        running = true;
        for (int number : coldKeys.takePendingPageNumbers(stepEndNanos)) {
            if (!memory.hasRoomFor(coldKeys.getPage(number).getResidentBytes())) {
                limitLoadedKeys(step);
            }
            coldKeys.drainPage(number, this::restorePage);
        }
        finishStep(step);
        expireColdKeys();
        running = false;
        charge.reserveMemory();
        return true;
    }

    /** Keeps the keys that {@code filter} selects in memory, and all keys from each step's start to {@link #finishSlices}. */
    @Override
    public void setSlicedKeys(StatefulOperator.KeyFilter filter) {
        slicedKeys = filter;
    }

    @Override
    public void finishSlices() {
        computingSlices = false;
        charge.reserveMemory();
    }

    boolean canEvict() {
        return !running && !computingSlices && !getInstance().holdsRows() && !isMostlyInLogs();
    }

    /** Evicting the keys would then read and copy logs that can exceed the memory, and whose pages leave it by themselves. */
    private boolean isMostlyInLogs() {
        return countLogBytes() > Math.max(getInstance().getOwnedBytes(), memory.getWorkingSetBytes());
    }

    private long countLogBytes() {
        return getInstance().listLogs().stream()
                .mapToLong(StateLog::getLiveBytes)
                .sum();
    }

    /** Moves all keys to disk. The frequent ones return with their next rows, so no order of use is tracked. */
    void evictKeys() {

        StatefulOperator.KeyList keys = getInstance().listKeys();
        BitSet sliced = selectSlicedKeys(keys);
        int[] evicted = IntStream.range(0, keys.size())
                .filter(index -> !sliced.get(index))
                .toArray();
        largestPageBytes = coldKeys.addKeys(keys, evicted, charge.getBytes(), stepEndNanos);
        List<ByteSlice> slicedStates = new ArrayList<>();
        for (int[] indexes : splitIntoBatches(sliced.stream().toArray())) {
            ByteWriter snapshot = new ByteWriter();
            keys.writeSnapshot(snapshot, indexes);
            slicedStates.add(snapshot.toSlice());
        }
        charge.replaceInstance();
        if (!slicedStates.isEmpty()) {
            slicedStates.forEach(snapshot -> getInstance().restoreState(List.of(snapshot), ColdKeys.ALL_KEYS));
            charge.markFloor();
        }
        bytesAfterEviction = charge.getBytes();
        schedule.invalidateDeltas();
    }

    /** Moves this node into a new graph and returns true, if it can serve there as {@code newPlan}. */
    @Override
    public boolean tryReattach(
            PhysicalOperator newPlan, NodeOutput input, BatchConsumer downstream, GraphMemory newMemory) {
        if (!newPlan.equals(operator) || !links.tryReattach(input, downstream)) {
            return false;
        }
        memory = newMemory;
        moveToGraph(memory);
        slicedKeys = null;
        return true;
    }

    /** Takes over the state of the predecessor, if there is one, once all columns are bound. */
    @Override
    public void migrateState() {
        if (predecessor != null) {
            SnapshotNode source = predecessor;
            predecessor = null;
            ByteSlice snapshot = source.tryWriteState(StatefulOperator::writeSnapshot);
            if (snapshot == null) {
                StatefulOperator.KeyList keys = source.getInstance().listKeys();
                source.coldKeys.addKeys(keys, IntStream.range(0, keys.size()).toArray(), 0, 0);
            }
            List<StateLog> logs = snapshot == null
                    ? List.of()
                    : source.getInstance().listLogs().stream()
                            .map(StateLog::retain)
                            .toList();
            source.replaceInstance();
            if (snapshot != null) {
                restoreChain(List.of(snapshot), logs, ColdKeys.ALL_KEYS);
            }
            source.coldKeys.drainPages(this::restorePage);
        } else if (slicedKeys != null) {
            takeColdKeys().drainPages(this::restorePage);
        }
        charge.reserveMemory();
    }

    @Override
    public void discardState() {
        coldKeys.dropPagesUntil(Long.MAX_VALUE);
        replaceInstance();
    }

    @Override
    public @Nullable ByteSlice exportKeys(KeyFilter filter) {
        StatefulOperator.KeyList keys = getInstance().listKeys();
        int[] selected = filter.selectKeys(
                keys.gatherKeys(IntStream.range(0, keys.size()).toArray()), keys.size());
        if (selected.length == 0) {
            return null;
        }
        ByteWriter snapshot = new ByteWriter();
        keys.writeSnapshot(snapshot, selected);
        return snapshot.toSlice();
    }

    @Override
    public void importKeys(ByteSlice exported) {
        getInstance().restoreState(List.of(exported), ColdKeys.ALL_KEYS);
    }

    /** Returns a snapshot or delta of the resident keys, or null if it would exceed the reserved peak. */
    @Nullable
    ByteSlice tryWriteState(BiConsumer<StatefulOperator, ByteWriter> stateWriter) {
        long maxBytes = charge.getCopiedBytes() + memory.getHardLimitBytes() / 16;
        int maxCapacity = (int) Math.min(maxBytes, ByteWriter.MAX_CAPACITY);
        ByteWriter state = new ByteWriter(1 << 10, maxCapacity);
        try {
            stateWriter.accept(getInstance(), state);
        } catch (ByteWriter.CapacityException _) {
            return null;
        }
        return state.toSlice();
    }

    /** Adds this task's keys from what one earlier task stored. */
    @Override
    public void restoreState(StateFileReader.NodeState state, int taskIndex, int taskCount) {
        StatefulOperator.KeyFilter ownKeys =
                Router.createKeyFilter(plan.placement(), plan.keys(), taskIndex, taskCount);
        isNew = false;
        memory.makeRoomFor(RESTORE_EXPANSION * state.getLargestPartBytes());
        restoreChain(state.listChain(), state.getLogs(), ownKeys);
        state.drainPages((page, removedHashes) -> restorePage(page, ColdPage.excludeHashes(ownKeys, removedHashes)));
    }

    private void restorePage(ByteSlice snapshot, StatefulOperator.KeyFilter filter) {
        restoreChain(List.of(snapshot), List.of(), filter);
    }

    private void restoreChain(
            List<ByteSlice> snapshotAndDeltas, List<StateLog> logs, StatefulOperator.KeyFilter filter) {
        getInstance().restoreState(snapshotAndDeltas, logs, filter);
        schedule.invalidateDeltas();
        charge.reserveMemory();
    }

    /** The keys of a batch, or of a step that the operator buffers, must be resident together. */
    private void loadKeys(int rowCount) {
        long heldBytes = getInstance().holdsRows() ? loadedBytes : 0;
        Consumer<LongSummaryStatistics> reserver = keyBytes -> {
            loadedBytes = heldBytes + keyBytes.getSum();
            memory.reserveLoad(loadedBytes, Math.max(0, keyBytes.getMax()));
        };
        coldKeys.loadKeys(keyColumns.readVectors(), rowCount, reserver, this::restorePage);
    }

    /** Finishes {@code step} for the resident keys and evicts them, if they exceed the working set. */
    private void limitLoadedKeys(Step step) {
        if (charge.getBytes() - bytesAfterEviction > memory.getWorkingSetBytes()) {
            getInstance().finishStep(step);
            evictKeys();
        }
    }

    /** Once per retention period, drops the pages that were evicted before that period. */
    private void expireColdKeys() {
        if (plan.retentionNanos() == Long.MAX_VALUE) {
            return;
        }
        if (expiryNanos == Long.MIN_VALUE) {
            expiryNanos = stepEndNanos;
        } else if (Long.compareUnsigned(stepEndNanos - expiryNanos, plan.retentionNanos()) > 0) {
            coldKeys.dropPagesUntil(expiryNanos);
            expiryNanos = stepEndNanos;
        }
    }

    private ColdKeys takeColdKeys() {
        ColdKeys taken = coldKeys;

        coldKeys = new ColdKeys(memory.getPages());
        return taken;
    }

    private BitSet selectSlicedKeys(StatefulOperator.KeyList keys) {
        BitSet selected = new BitSet();
        if (slicedKeys != null) {
            for (int[] indexes :
                    splitIntoBatches(IntStream.range(0, keys.size()).toArray())) {
                for (int row : slicedKeys.selectKeys(keys.gatherKeys(indexes), indexes.length)) {
                    selected.set(indexes[row]);
                }
            }
        }
        return selected;
    }

    private static List<int[]> splitIntoBatches(int[] indexes) {
        return IntStream.iterate(0, start -> start < indexes.length, start -> start + Vector.BATCH_CAPACITY)
                .mapToObj(start ->
                        Arrays.copyOfRange(indexes, start, Math.min(start + Vector.BATCH_CAPACITY, indexes.length)))
                .toList();
    }
}
