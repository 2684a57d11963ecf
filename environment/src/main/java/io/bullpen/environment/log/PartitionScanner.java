package io.bullpen.environment.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Reads a fixed range of one partition. It waits for open transactions in the range to end. */
public final class PartitionScanner {
    private static final int FETCH_BYTES = 8 << 20;
    private static final int FETCH_WAIT_MILLIS = 100;

    private final LogReader reader;
    private final LogPartition partition;
    private final long endOffset;
    private final Consumer<RecordCursor> visitor;
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final Executor executor;

    private PartitionScanner(
            LogReader reader,
            Executor executor,
            LogPartition partition,
            long endOffset,
            Consumer<RecordCursor> visitor) {
        this.reader = reader;
        this.executor = executor;
        this.partition = partition;
        this.endOffset = endOffset;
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
        PartitionScanner scanner = new PartitionScanner(reader, executor, partition, range.end(), visitor);
        scanner.fetchFrom(range.start());
        return scanner.result.whenComplete((_, _) -> reader.close());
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
        var _ = reader.fetch(List.of(new PartitionFetch(partition, null, offset, FETCH_BYTES)), FETCH_WAIT_MILLIS)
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
