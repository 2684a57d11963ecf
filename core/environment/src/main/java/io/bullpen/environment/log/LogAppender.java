package io.bullpen.environment.log;

import io.bullpen.data.ByteSlice;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Appends records outside transactions, without duplicates and in call order within each partition. Calls come from one
 * thread at a time, and copy their arguments before they return. The caller bounds memory by limiting its incomplete
 * futures. After a failure the appender can only be closed.
 */
public interface LogAppender extends AutoCloseable {
    /** Completes when every in-sync replica has the records. */
    CompletableFuture<Void> append(List<RecordChunk> chunks);

    /** Appends to each of {@code partitions} a record with a null key, a null value and one header. */
    CompletableFuture<Void> appendHeaderRecord(List<LogPartition> partitions, String headerName, ByteSlice headerValue);

    /** Releases the appender without blocking. Incomplete appends fail. */
    @Override
    void close();
}
