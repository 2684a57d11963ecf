package io.bullpen.dataflow.graph.state;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.memory.PageStore;
import io.bullpen.runtime.Operator;
import io.bullpen.state.MemoryAccount;
import java.util.concurrent.atomic.AtomicLong;

/** Reserves the heap of a graph's operators and buffers. Any thread may call it. The store counts pages and key tables itself. */
public final class GraphMemory {
    /** While the heap is short, the caches of all stateful nodes may keep this fraction of a thread's share. */
    private static final int CACHE_DIVISOR = 8;

    /** An empty operator has nearly this size. */
    private static final long MIN_CACHE_BYTES = 1 << 14;

    /** One key, which cannot be divided, may store this fraction of the worker's account. */
    private static final int KEY_DIVISOR = 12;

    /** The limits that stop a query assume at least this account. */
    private static final long MIN_WORKER_LIMIT_BYTES = 32 << 20;

    private final PageStore pages;
    private final MemoryAccount.Reservation reservation;
    private final AtomicLong reservedBytes = new AtomicLong();
    private final AtomicLong bufferBytes = new AtomicLong();
    private final KeyDomains keyDomains = new KeyDomains();
    private int nodeCount;

    public GraphMemory(PageStore pages) {
        this.pages = pages;
        reservation = pages.getReservation();
    }

    public PageStore getPages() {
        return pages;
    }

    public long getWorkerLimitBytes() {
        return Math.max(MIN_WORKER_LIMIT_BYTES, reservation.getLimitBytes());
    }

    /** Sets the memory of the stateless operators and the exchanges. */
    public void reserveBuffers(long byteCount) {
        long addedBytes = byteCount - bufferBytes.getAndSet(byteCount);
        reservedBytes.addAndGet(addedBytes);
        reservation.addBytes(addedBytes);
    }

    /** Releases the reservation, because another graph takes over. */
    public void releaseAll() {
        reservation.addBytes(-reservedBytes.getAndSet(0));
    }

    KeyDomains getKeyDomains() {
        return keyDomains;
    }

    /** Counts a stateful node, while the graph is built. */
    void addNode() {
        nodeCount++;
    }

    void addHeapBytes(long byteCount) {
        if (byteCount != 0) {
            reservedBytes.addAndGet(byteCount);
            reservation.addBytes(byteCount);
            reservation.checkHeap();
        }
    }

    /** Returns true if the heap is short, and a node with caches of {@code byteCount} has more than its part. */
    boolean exceedsCacheShare(long byteCount) {
        return byteCount > Math.max(MIN_CACHE_BYTES, reservation.getThreadShareBytes() / CACHE_DIVISOR / nodeCount)
                && reservation.isOverdrawn();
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
}
