package io.bullpen.dataflow.graph.state;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.state.StoredKeys;
import io.bullpen.runtime.window.SharedKeyTable;
import io.bullpen.state.MemoryAccount;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the operators of a graph within their task's reservation. Before any operator takes a batch, the reservation
 * covers all operators and the peak of the largest. If the worker's account cannot grant that, nodes are evicted.
 */
public final class GraphMemory {
    /** An array that grows, or a buffer that takes a snapshot, needs twice the operator's memory beside the operator. */
    private static final int PEAK_FACTOR = 2;

    /** Partial aggregates pass the exchanges all at once, so they may use only this fraction of a thread's share. */
    private static final int PANE_DIVISOR = 4;

    /** Replaces that fraction once state has been evicted, which costs more than emitting partial aggregates early. */
    private static final int PAGING_PANE_DIVISOR = 16;

    /** This fraction of a thread's share stays resident even if the account is overdrawn, so that evictions stay rare. */
    private static final int WORKING_SET_DIVISOR = 8;

    /** One key, which cannot be divided, may store this fraction of the worker's account. */
    private static final int KEY_DIVISOR = 12;

    /** A requirement below this does not stop a query, however small the account. */
    private static final long MIN_HARD_LIMIT_BYTES = 8 << 20;

    private static final long MIN_WORKER_LIMIT_BYTES = 4 * MIN_HARD_LIMIT_BYTES;

    /** Key tables are measured in this unit, so that an empty one costs nothing. */
    private static final long TABLE_UNIT_BYTES = 1 << 10;

    private final PageStore pages;
    private final Runnable exchangeFlusher;
    private final MemoryAccount.Reservation reservation;
    private final List<Charge> charges = new ArrayList<>();
    private final Map<SharedKeyTable, TableCharge> tableCharges = new HashMap<>();
    private final Map<DomainId, KeyDomain> domains = new HashMap<>();

    /** The domain of each table that nodes have brought into this graph, and the copies for other domains. */
    private final Map<StoredKeys, Map<KeyDomain, StoredKeys>> assignedKeys = new HashMap<>();

    private long operatorBytes;
    private long bufferBytes;
    private long largestBytes;
    private long reservedBytes;
    private long evictableBytes;
    private long paneBytes;
    private int paneCount;
    private boolean migrated;
    private boolean evicted;
    private long largestLoadBytes;

    /** {@code pool} stands for a fragment, whose operators run on one thread at a time. */
    private record DomainId(BufferPool pool, int stageIndex, List<Expression> keys) {}

    /** {@code exchangeFlusher} encodes the rows that the exchanges of the graph have buffered. */
    public GraphMemory(PageStore pages, Runnable exchangeFlusher) {
        this.exchangeFlusher = exchangeFlusher;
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
                _ -> new KeyDomain(this, keys.stream().map(Expression::type).toList()));
    }

    /** Returns true unless {@code keys} belong to another domain than {@code domain}. */
    boolean tryAssignKeys(StoredKeys keys, KeyDomain domain) {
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

    void addHeapBytes(long byteCount) {
        if (byteCount != 0) {
            operatorBytes += byteCount;
            evictWhileOverdrawn();
        }
    }

    Charge addOperator(ManagedOperator<?> operator) {
        paneCount += operator instanceof PaneNode ? 1 : 0;
        charges.add(new Charge(operator, tableCharges.computeIfAbsent(operator.getKeyTable(), TableCharge::new)));
        return charges.getLast();
    }

    /** Sets the memory of the operators that cannot free any, and makes room for other tasks if this one must. */
    public void reserveBuffers(long byteCount) {
        bufferBytes = byteCount;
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
    public long takeLargestLoadBytes() {
        long byteCount = largestLoadBytes;
        largestLoadBytes = 0;
        return byteCount;
    }

    /** Notes that no operator of the previous graph uses the key tables any longer. */
    public void finishMigration() {
        migrated = true;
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
                    double benefit = charge.freeableBytes * node.getColdSeconds();
                    victim = benefit > maxBenefit ? node : victim;
                    maxBenefit = Math.max(maxBenefit, benefit);
                }
            }
            // A large node that is in use frees its memory when it returns, and the small ones need not pay for it.
            if (victim == null || movableBytes <= getWorkingSetBytes()) {
                return;
            }
            evicted = true;
            victim.evictKeys();
        }
    }

    private void updateReservation() {
        long requiredBytes = operatorBytes + bufferBytes;
        reservation.setPeakBytes(PEAK_FACTOR * largestBytes);
        reservation.addBytes(requiredBytes - reservedBytes);
        reservedBytes = requiredBytes;
    }

    /** The memory of a key table. No key can be removed, so the users that free their memory move on to a successor. */
    private final class TableCharge {
        private final SharedKeyTable table;
        private @Nullable TableCharge successor;
        private boolean queued;
        private int userCount;
        private long byteCount;

        TableCharge(SharedKeyTable table) {
            this.table = table;
        }

        /** The consumers of an operator keep its last batch, and with it all strings of its table, unless those are discarded. */
        void clearTable() {
            if (!queued && migrated) {
                exchangeFlusher.run();
                table.discardStrings();
            }
            table.clear();
        }

        void measureTable() {
            long measuredBytes = table.getRetainedBytes() & -TABLE_UNIT_BYTES;
            operatorBytes += measuredBytes - byteCount;
            byteCount = measuredBytes;
        }
    }

    /** The memory of one operator. */
    final class Charge {
        private final ManagedOperator<?> operator;
        private TableCharge keys;
        private long ownedBytes;
        private long extraPeakBytes;
        private boolean queued;

        /** What the instance kept when its memory was last freed. */
        private long floorBytes;

        private long freeableBytes;

        private Charge(ManagedOperator<?> operator, TableCharge keys) {
            this.operator = operator;
            this.keys = keys;
            keys.userCount++;
        }

        /** Returns the memory of the instance, with its part of the key table. */
        long getBytes() {
            return ownedBytes + keys.byteCount / keys.userCount;
        }

        /** Returns what the instance may copy when it grows or writes a snapshot. */
        long getCopiedBytes() {
            return ownedBytes + keys.byteCount + extraPeakBytes;
        }

        /** Throws a {@link QueryException} if one key has become too large to be evicted or stored. */
        void checkLargestKey() {
            long maxBytes = getWorkerLimitBytes() / KEY_DIVISOR;
            if (operator.getInstance().getLargestKeyBytes() > maxBytes) {
                throw new QueryException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "the distinct values of one key have more than %d bytes; add heap, or group by more columns"
                                .formatted(maxBytes));
            }
        }

        /** Notes that the operator's rows wait for a later stage, and need the strings of their keys until then. */
        void markQueued() {
            queued = true;
            keys.queued = true;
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

        /** Returns true if the panes of the task exceed their share and this one is not below their mean, or if it alone has a quarter of that. */
        boolean exceedsPaneShare() {
            long shareBytes = reservation.getThreadShareBytes() / (evicted ? PAGING_PANE_DIVISOR : PANE_DIVISOR);
            return freeableBytes + extraPeakBytes > shareBytes / 4
                    || (paneBytes > shareBytes && freeableBytes >= paneBytes / paneCount);
        }

        /** Discards the contents of the operator, and releases their memory. */
        void replaceInstance() {
            if (keys.userCount == 1) {
                keys.clearTable();
            } else {
                keys.userCount--;
                if (keys.successor == null) {
                    keys.successor = new TableCharge(operator.createKeyTable());
                }
                keys = keys.successor;
                keys.queued |= queued;
                keys.userCount++;
            }
            operator.replaceInstance(keys.table);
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
            keys.measureTable();
            updateFreeableBytes();
        }

        private void updateFreeableBytes() {
            largestBytes = Math.max(largestBytes, getCopiedBytes());
            long change = Math.max(0, getBytes() - floorBytes) - freeableBytes;
            freeableBytes += change;
            if (operator instanceof PaneNode) {
                paneBytes += change;
            } else {
                evictableBytes += change;
            }
        }
    }
}
