package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.cluster.worker.SourceScanner;
import io.bullpen.environment.WorkQueue;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogService;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Runs the {@link SegmentScan}s of one worker. Each fetch is decoded by one work item, so a scan holds no thread while it waits. */
public final class SegmentScanner implements SourceScanner {
    /** One scan fetches while another decodes. */
    static final int SCANS_PER_THREAD = 2;

    /** A scan that has lasted this long returns its partial result, long before the coordinator's timeout. */
    private static final int MAX_SCAN_MILLIS = 2000;

    private static final int FETCH_WAIT_MILLIS = 200;

    /** The outputs of all scans take at most the heap divided by this. */
    private static final int HEAP_DIVISOR = 16;

    private final LogService log;
    private final InstantSource clock;
    private final int maxScanCount;

    // This object's monitor guards the remaining fields.
    private final Queue<CompletableFuture<LogReader>> waitingScans = new ArrayDeque<>();
    private final Queue<LogReader> idleReaders = new ArrayDeque<>();
    private int scanCount;

    public SegmentScanner(LogService log, int threadCount, InstantSource clock) {
        this.log = log;
        this.clock = clock;
        maxScanCount = SCANS_PER_THREAD * threadCount;
    }

    @Override
    public CompletableFuture<byte[]> scanRecords(byte[] request, Catalog catalog, WorkQueue queue) {
        long deadlineMillis = clock.millis() + MAX_SCAN_MILLIS;
        // The oldest scan runs first, because its statement waits for it.
        Executor executor = item -> queue.executeItem(deadlineMillis, item);
        long maxBytes = Runtime.getRuntime().maxMemory() / HEAP_DIVISOR / maxScanCount;
        return acquireReader()
                .thenCompose(reader -> CompletableFuture.supplyAsync(
                                () -> new SegmentScan(RangeSegment.decodeSegment(request), log, catalog, maxBytes),
                                executor)
                        .thenCompose(scan -> continueScan(scan, reader, executor, deadlineMillis))
                        .whenComplete((_, _) -> releaseReader(reader)));
    }

    /** The coordinator repeats a failed fetch itself, and reports its error. */
    private CompletableFuture<byte[]> continueScan(
            SegmentScan scan, LogReader reader, Executor executor, long deadlineMillis) {
        return reader.fetch(List.of(scan.createFetch()), FETCH_WAIT_MILLIS)
                .handleAsync((fetched, failure) -> failure == null && scan.consumeRecords(fetched.getFirst()), executor)
                .thenCompose(continues -> continues && clock.millis() < deadlineMillis && !log.isFetchQuotaExceeded()
                        ? continueScan(scan, reader, executor, deadlineMillis)
                        : CompletableFuture.supplyAsync(() -> scan.finishScan().encodeResult(), executor));
    }

    private synchronized CompletableFuture<LogReader> acquireReader() {
        if (scanCount == maxScanCount) {
            CompletableFuture<LogReader> granted = new CompletableFuture<>();
            waitingScans.add(granted);
            return granted;
        }
        LogReader reader = idleReaders.isEmpty() ? log.openReader() : idleReaders.remove();
        scanCount++;
        return CompletableFuture.completedFuture(reader);
    }

    private synchronized void releaseReader(LogReader reader) {
        if (!waitingScans.isEmpty()) {
            waitingScans.remove().complete(reader);
            return;
        }
        idleReaders.add(reader);
        if (--scanCount == 0) {
            idleReaders.forEach(LogReader::close);
            idleReaders.clear();
        }
    }
}
