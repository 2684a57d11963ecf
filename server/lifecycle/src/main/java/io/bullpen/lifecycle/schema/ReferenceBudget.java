package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that one edit may add to the reference tables, which every node holds in its heap. */
final class ReferenceBudget {
    private static final int HEAP_PERCENT = 60;
    private static final int MAX_DISCOUNT_PERCENT = 25;
    private static final long MIN_WORKER_LIMIT_BYTES = 32 << 20;

    /** The reservations of all edits in this process. Edits of different tables run concurrently. */
    private static final AtomicLong TOTAL_RESERVED_BYTES = new AtomicLong();

    private static final AtomicLong TOTAL_RELEASED_BYTES = new AtomicLong();

    /** An edit that ends later is missing from {@link #storedBytes}, so its reservation counts until this one ends. */
    private final long previouslyReleasedBytes = TOTAL_RELEASED_BYTES.get();

    private long storedBytes;
    private long limitBytes = Runtime.getRuntime().maxMemory() / 100 * HEAP_PERCENT;
    private String limitingNode = "the coordinator";
    private long reservedBytes;

    ReferenceBudget(Catalog catalog, ClusterStatus status) {
        storedBytes = catalog.references().values().stream()
                .mapToLong(entry -> entry.estimateTextBytes() + entry.estimateVersionBytes())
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
    }

    /** Deducts {@code byteCount} that the edit will free. They stay in the heap until it is recorded, so the deduction is limited. */
    void discountBytes(long byteCount) {
        storedBytes -= Math.min(byteCount, limitBytes / 100 * MAX_DISCOUNT_PERCENT);
    }

    /** Raises the edit's reservation to {@code byteCount}, or throws a {@link QueryException} if that exceeds the limit. */
    void reserveBytes(long byteCount) {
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
    }

    /** Must be called once, when the edit has been recorded or has failed. */
    void releaseBytes() {
        TOTAL_RELEASED_BYTES.addAndGet(reservedBytes);
    }
}
