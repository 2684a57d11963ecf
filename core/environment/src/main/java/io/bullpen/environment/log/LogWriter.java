package io.bullpen.environment.log;

import io.bullpen.environment.WorkQueue;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Writes transactions, one at a time. Only {@link #startWrite} reads its chunks after it has returned. */
public interface LogWriter extends AutoCloseable {
    /** The bytes of the chunks must not change until {@code copied} completes. It fails before {@code written} does. */
    record Write(CompletableFuture<Void> copied, CompletableFuture<?> written) {}

    /** Appends {@code chunks} to a transaction that is too large for one call. The next {@link #commit} ends it. */
    CompletableFuture<?> append(List<RecordChunk> chunks);

    /**
     * Appends {@code chunks} in order and commits the transaction atomically. Readers may see the records only some time after
     * the future completes. After a failure the outcome is unknown, and the writer can only be closed.
     *
     * @return for each partition, a range that contains the records of {@code chunks}
     */
    CompletableFuture<Map<LogPartition, OffsetRange>> commit(List<RecordChunk> chunks);

    /**
     * Is {@link #commit} if {@code commits}, and otherwise {@link #append}, but copies and compresses in items of {@code queue}. No
     * other call may follow before the write has ended.
     */
    Write startWrite(List<RecordChunk> chunks, boolean commits, WorkQueue queue);

    /**
     * Closes the writer and returns true, unless it has asked the log to commit the transaction of the last {@link #startWrite}.
     * After a result of true, that transaction is never committed. Any thread may call it.
     */
    boolean tryAbandon();

    /** Commits a transaction without records, which extends {@code partition} by one offset. No byte quota delays it. */
    CompletableFuture<Void> commitMarker(LogPartition partition);

    /** Returns the time for which a quota would delay the next {@link #commit}. Any thread may call it. */
    long getThrottleMillis();

    /** Releases the writer without blocking, and without aborting a transaction. */
    @Override
    void close();
}
