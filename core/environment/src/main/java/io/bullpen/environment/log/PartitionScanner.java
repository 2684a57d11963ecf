package io.bullpen.environment.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Reads a fixed range of one partition. It waits for open transactions in the range to end. */
public final class PartitionScanner {
    private static final int MAX_FETCH_BYTES = 8 << 20;
    private static final int FRAMING_BYTES = 4 << 10;
    private static final int FETCH_WAIT_MILLIS = 100;

    private final LogReader reader;
    private final LogPartition partition;
    private final long endOffset;
    private final int fetchBytes;
    private final Consumer<RecordCursor> visitor;
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final Executor executor;

    private PartitionScanner(
            LogReader reader,
            Executor executor,
            LogPartition partition,
            long endOffset,
            int fetchBytes,
            Consumer<RecordCursor> visitor) {
        this.reader = reader;
        this.executor = executor;
        this.partition = partition;
        this.endOffset = endOffset;
        this.fetchBytes = fetchBytes;
        this.visitor = visitor;
    }

    /** Calls {@code visitor} on {@code executor} for each committed record in {@code range}. */
    public static CompletableFuture<Void> scanRange(
            LogService log,
            Executor executor,
            LogPartition partition,
            OffsetRange range,
            Consumer<RecordCursor> visitor) {
        LogReader reader = log.openReader();
        return scanRange(reader, executor, partition, range, MAX_FETCH_BYTES, visitor)
                .whenComplete((_, _) -> reader.close());
    }

    /**
     * Scans a range of about {@code expectedBytes}. A fetch has no end offset, so without that size a broker would also
     * send megabytes of the records that follow a short range.
     */
    public static CompletableFuture<Void> scanRange(
            LogReader reader,
            Executor executor,
            LogPartition partition,
            OffsetRange range,
            long expectedBytes,
            Consumer<RecordCursor> visitor) {
        int fetchBytes = Math.clamp(expectedBytes + FRAMING_BYTES, 1, MAX_FETCH_BYTES);
        PartitionScanner scanner = new PartitionScanner(reader, executor, partition, range.end(), fetchBytes, visitor);
        scanner.fetchFrom(range.start());
        return scanner.result;
    }

    /** Scans up to the partition's true end, so it sees every transaction whose commit returned before this call. */
    public static CompletableFuture<Void> scanAll(
            LogService log, Executor executor, LogPartition partition, Consumer<RecordCursor> visitor) {
        return log.listOffsets(partition.topic())
                .thenCompose(offsets -> scanRange(log, executor, partition, offsets.get(partition.index()), visitor));
    }

    private void fetchFrom(long offset) {
        if (offset >= endOffset) {
            result.complete(null);
            return;
        }
        var _ = reader.fetch(List.of(new PartitionFetch(partition, null, offset, fetchBytes)), FETCH_WAIT_MILLIS)
                .thenAcceptAsync(results -> visitRecords(results.getFirst()), executor)
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        result.completeExceptionally(failure);
                    }
                });
    }

    private void visitRecords(FetchedRecords fetched) {
        RecordCursor records = fetched.records();
        while (records.advance() && records.getOffset() < endOffset) {
            visitor.accept(records);
        }
        fetchFrom(fetched.nextOffset());
    }
}
