package io.bullpen.dataflow.graph.state;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.state.MemoryAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps the operators of a graph within their task's reservation. Before any operator takes a batch, the reservation
 * covers all operators and the peak of the largest. If the worker's account cannot grant that, nodes are evicted.
 */
public final class GraphMemory {
    /** An array that grows, or a buffer that takes a snapshot, needs twice the operator's memory beside the operator. */
    private static final int PEAK_FACTOR = 2;

    /** This fraction of a thread's share stays resident even if the account is overdrawn, so that evictions stay rare. */
    private static final int WORKING_SET_DIVISOR = 8;

    /** One key, which cannot be divided, may store this fraction of the worker's account. */
    private static final int KEY_DIVISOR = 12;

    /** A requirement below this does not stop a query, however small the account. */
    private static final long MIN_HARD_LIMIT_BYTES = 8 << 20;

    private static final long MIN_WORKER_LIMIT_BYTES = 4 * MIN_HARD_LIMIT_BYTES;

    /** An empty operator has nearly this size. */
    private static final long MIN_CACHE_BYTES = 1 << 14;

    private final PageStore pages;
    private final MemoryAccount.Reservation reservation;
    private final List<Charge> charges = new ArrayList<>();
    private final Map<DomainId, KeyDomain> domains = new HashMap<>();

    /** The domain of each table that nodes have brought into this graph, and the copies for other domains. */
    private final Map<StoredKeys, Map<KeyDomain, StoredKeys>> assignedKeys = new HashMap<>();

    private long operatorBytes;
    private long bufferBytes;
    private long largestBytes;
    private long reservedBytes;
    private long evictableBytes;
    private long largestLoadBytes;
    private int keyedNodeCount;

    /** {@code pool} stands for a fragment, whose operators run on one thread at a time. */
    private record DomainId(BufferPool pool, int stageIndex, List<Expression> keys) {}

    public GraphMemory(PageStore pages) {
        this.pages = pages;
        reservation = pages.getReservation();
    }

    public PageStore getPages() {
        return pages;
    }

    public long getWorkingSetBytes() {
        return reservation.getThreadShareBytes() / WORKING_SET_DIVISOR;
    }

    /** Returns the most memory that a query may need at one time, which no eviction can reduce. */
    long getHardLimitBytes() {
        return Math.max(MIN_HARD_LIMIT_BYTES, reservation.getThreadShareBytes());
    }

    public long getWorkerLimitBytes() {
        return Math.max(MIN_WORKER_LIMIT_BYTES, reservation.getLimitBytes());
    }

    /** Returns true if one operator can grow by {@code byteCount} without causing an eviction soon. */
    boolean hasRoomFor(long byteCount) {
        return (PEAK_FACTOR + 2) * byteCount <= reservation.getFreeBytes();
    }

    /** Returns the domain of the nodes with {@code keys} that never run at the same time as a consumer of {@code input}. */
    KeyDomain getKeyDomain(NodeOutput input, List<Expression> keys) {
        return domains.computeIfAbsent(
                new DomainId(input.getScope().getPool(), input.getStageIndex(), keys),
                _ -> new KeyDomain(keys.stream().map(Expression::type).toList()));
    }

    /** Returns true unless {@code keys} belong to another domain than {@code domain}. */
    private boolean tryAssignKeys(StoredKeys keys, KeyDomain domain) {
        return assignedKeys
                        .computeIfAbsent(keys, _ -> new HashMap<>(Map.of(domain, keys)))
                        .get(domain)
                == keys;
    }

    /** Returns a reference to {@code keys}, or to a copy if they belong to another domain. */
    StoredKeys assignKeys(StoredKeys keys, KeyDomain domain) {
        if (tryAssignKeys(keys, domain)) {
            return keys.retain();
        }
        return Objects.requireNonNull(assignedKeys.get(keys))
                .compute(
                        domain,
                        (_, copy) -> copy == null || copy.countMarkers() == 0 ? keys.copyKeys() : copy.retain());
    }

    /** Throws a {@link QueryException} if one key of {@code operator} has become too large to be stored. */
    void checkLargestKey(Operator operator) {
        long maxBytes = getWorkerLimitBytes() / KEY_DIVISOR;
        if (operator.getLargestKeyBytes() > maxBytes) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the distinct values of one key have more than %d bytes; add heap, or group by more columns"
                            .formatted(maxBytes));
        }
    }

    void addKeyedNode() {
        keyedNodeCount++;
    }

    /** Returns true if the heap is short, and a keyed node with caches of {@code byteCount} has more than its part of the working set. */
    boolean exceedsCacheShare(long byteCount) {
        return byteCount > Math.max(MIN_CACHE_BYTES, getWorkingSetBytes() / Math.max(1, keyedNodeCount))
                && reservation.isOverdrawn();
    }

    void addHeapBytes(long byteCount) {
        if (byteCount != 0) {
            synchronized (this) {
                operatorBytes += byteCount;
            }
            evictWhileOverdrawn();
        }
    }

    Charge addOperator(ManagedOperator<?> operator) {
        charges.add(new Charge(operator));
        return charges.getLast();
    }

    /** Sets the memory of the operators that cannot free any, and makes room for other tasks if this one must. */
    public void reserveBuffers(long byteCount) {
        synchronized (this) {
            bufferBytes = byteCount;
        }
        evictWhileOverdrawn();
    }

    /** Evicts nodes until {@code byteCount} more bytes could be reserved. */
    void makeRoomFor(long byteCount) {
        reservation.addBytes(byteCount);
        evictWhileOverdrawn();
        reservation.addBytes(-byteCount);
    }

    /**
     * Makes room for {@code byteCount} bytes of evicted keys that an operator needs together, of which the largest has {@code keyBytes}.
     *
     * @throws QueryException if they exceed the hard limit
     */
    void reserveLoad(long byteCount, long keyBytes) {
        if (byteCount - keyBytes > getHardLimitBytes() || (PEAK_FACTOR + 1) * keyBytes > getWorkerLimitBytes()) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the keys of one step have about %d bytes of state, %d of them in one key, which is more than a task can load; add workers or heap"
                            .formatted(byteCount, keyBytes));
        }
        largestLoadBytes = Math.max(largestLoadBytes, byteCount - keyBytes);
        makeRoomFor(byteCount);
    }

    /** Returns the largest load since the previous call, without its largest key. */
    public synchronized long takeLargestLoadBytes() {
        long byteCount = largestLoadBytes;
        largestLoadBytes = 0;
        return byteCount;
    }

    /** Releases the reservation, because another graph takes over. */
    public void releaseAll() {
        reservation.addBytes(-reservedBytes);
    }

    private void evictWhileOverdrawn() {
        reservation.checkHeap();
        updateReservation();
        pages.getStateStore().evictPages();
        while (evictableBytes > getWorkingSetBytes() && reservation.isOverdrawn()) {
            SnapshotNode victim = null;
            double maxBenefit = 0;
            long movableBytes = 0;
            for (Charge charge : charges) {
                charge.updateFreeableBytes();
                if (charge.operator instanceof SnapshotNode node && node.canEvict()) {
                    movableBytes += charge.freeableBytes;
                    double benefit = charge.freeableBytes;
                    victim = benefit > maxBenefit ? node : victim;
                    maxBenefit = Math.max(maxBenefit, benefit);
                }
            }
            // A large node that is in use frees its memory when it returns, and the small ones need not pay for it.
            if (victim == null || movableBytes <= getWorkingSetBytes()) {
                return;
            }
            victim.evictKeys();
        }
    }

    private synchronized void updateReservation() {
        long requiredBytes = operatorBytes + bufferBytes;
        reservation.setPeakBytes(PEAK_FACTOR * largestBytes);
        reservation.addBytes(requiredBytes - reservedBytes);
        reservedBytes = requiredBytes;
    }

    /** The memory of one operator. */
    final class Charge {
        private final ManagedOperator<?> operator;
        private long ownedBytes;
        private long extraPeakBytes;

        /** What the instance kept when its memory was last freed. */
        private long floorBytes;

        private long freeableBytes;

        private Charge(ManagedOperator<?> operator) {
            this.operator = operator;
        }

        /** Returns the memory of the instance. */
        long getBytes() {
            return ownedBytes;
        }

        /** Returns what the instance may copy when it grows or writes a snapshot. */
        long getCopiedBytes() {
            return ownedBytes + extraPeakBytes;
        }

        long getFloorBytes() {
            return floorBytes;
        }

        /** Measures the operator after it has run, and reserves what its next batch may need. It may be evicted. */
        void reserveMemory() {
            long previousBytes = operatorBytes;
            measureOperator();
            if (operatorBytes != previousBytes || (freeableBytes > 0 && reservation.isOverdrawn())) {
                evictWhileOverdrawn();
            }
        }

        /** Discards the contents of the operator, and releases their memory. */
        void replaceInstance() {
            operator.replaceInstance();
            markFloor();
        }

        /** Records that the present contents of the operator cannot be freed. */
        void markFloor() {
            measureOperator();
            floorBytes = ownedBytes;
            largestBytes = 0;
            charges.forEach(Charge::updateFreeableBytes);
            updateReservation();
        }

        private void measureOperator() {
            long measuredBytes = operator.getInstance().getOwnedBytes();
            operatorBytes += measuredBytes - ownedBytes;
            ownedBytes = measuredBytes;
            extraPeakBytes = operator.getInstance().getExtraPeakBytes();
            updateFreeableBytes();
        }

        private void updateFreeableBytes() {
            largestBytes = Math.max(largestBytes, getCopiedBytes());
            long change = Math.max(0, getBytes() - floorBytes) - freeableBytes;
            freeableBytes += change;
            evictableBytes += change;
        }
    }
}
