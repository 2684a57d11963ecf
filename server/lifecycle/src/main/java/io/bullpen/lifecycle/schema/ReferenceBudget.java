package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that one edit may add to the reference tables, which every node holds in its heap. */
public final class ReferenceBudget implements AutoCloseable {
    private static final int HEAP_PERCENT = 60;
    private static final int MAX_DISCOUNT_PERCENT = 25;
    private static final long MIN_WORKER_LIMIT_BYTES = 32 << 20;

    /** The heap per used byte. Arrays have spare capacity, and are copied when they grow or lose old versions. */
    public static final int HEAP_FACTOR = 3;

    /** The strings of a column must fit in one array. */
    private static final long MAX_TABLE_BYTES = 2000L << 20;

    /** The reservations of all edits in this process. Edits of different tables run concurrently. */
    private static final AtomicLong TOTAL_RESERVED_BYTES = new AtomicLong();

    private static final AtomicLong TOTAL_RELEASED_BYTES = new AtomicLong();

    /** An edit that ends later is missing from {@link #storedBytes}, so its reservation counts until this one ends. */
    private final long previouslyReleasedBytes = TOTAL_RELEASED_BYTES.get();

    private final ReferenceEntry entry;
    private long storedBytes;
    private long limitBytes = Runtime.getRuntime().maxMemory() / 100 * HEAP_PERCENT;
    private String limitingNode = "the coordinator";
    private long reservedBytes;

    /** Opens the budget of an edit of {@code entry}. */
    public ReferenceBudget(Catalog catalog, ClusterStatus status, ReferenceEntry entry) {
        this.entry = entry;
        storedBytes = HEAP_FACTOR
                * catalog.references().values().stream()
                        .mapToLong(ReferenceEntry::getUsedBytes)
                        .sum();
        for (ClusterStatus.WorkerStatus worker : status.workers()) {
            long workerBytes = Math.max(MIN_WORKER_LIMIT_BYTES, worker.stateMemoryBytes());
            if (worker.stateMemoryBytes() > 0
                    && worker.state() != ClusterStatus.State.FAILED
                    && workerBytes < limitBytes) {
                limitBytes = workerBytes;
                limitingNode = "worker " + worker.id();
            }
        }
        // An edit of a table without readers frees its old versions. They stay until it is recorded, so the deduction
        // is limited.
        if (ReferenceChanges.listReaders(catalog, entry.table().name()).isEmpty()) {
            storedBytes -= Math.min(
                    HEAP_FACTOR * entry.estimateBytesBefore(Long.MAX_VALUE), limitBytes / 100 * MAX_DISCOUNT_PERCENT);
        }
    }

    /** Returns the {@linkplain ReferenceEntry#getUsedBytes used bytes} that can still be added to the table. */
    public long getFreeBytes() {
        return Math.min((limitBytes - storedBytes) / HEAP_FACTOR, MAX_TABLE_BYTES - entry.getUsedBytes());
    }

    /** Raises the reservation to that of an edit with {@code usedBytes}, or throws a {@link QueryException} if that exceeds a limit. */
    public synchronized void reserveBytes(long usedBytes) {
        long byteCount = HEAP_FACTOR * usedBytes;
        if (byteCount <= reservedBytes) {
            return;
        }
        long pendingBytes = TOTAL_RESERVED_BYTES.addAndGet(byteCount - reservedBytes) - previouslyReleasedBytes;
        reservedBytes = byteCount;
        if (storedBytes + pendingBytes > limitBytes) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    ("reference tables and their earlier versions take about %d MiB, and the changes in progress would exceed the %d MiB"
                                    + " that the heap of %s allows; change fewer rows, drop a reference table, or add heap")
                            .formatted(storedBytes >> 20, limitBytes >> 20, limitingNode));
        }
        if (entry.getUsedBytes() + usedBytes > MAX_TABLE_BYTES) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the rows of all versions of table \"%s\" would exceed %d MiB; divide its rows or columns among several tables"
                            .formatted(entry.table().name(), MAX_TABLE_BYTES >> 20));
        }
    }

    /** Releases the reservation, when the edit has been recorded or has failed. It may be called repeatedly. */
    @Override
    public synchronized void close() {
        TOTAL_RELEASED_BYTES.addAndGet(reservedBytes);
        reservedBytes = 0;
    }
}
