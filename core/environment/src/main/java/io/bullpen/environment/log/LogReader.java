package io.bullpen.environment.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads committed records from explicit offsets. One fetch is in flight at a time. */
public interface LogReader extends AutoCloseable {
    /**
     * Returns one result per request, in order, after waiting up to {@code maxWaitMillis} for a record. The cursors
     * are read one after another by one thread, and are valid until the next fetch. All {@code requests} must agree in
     * {@link PartitionFetch#includesUncommitted}.
     */
    CompletableFuture<List<FetchedRecords>> fetch(List<PartitionFetch> requests, int maxWaitMillis);

    /** Returns the current number of partitions of {@code topic}. It takes the place of a fetch, but keeps the last cursors valid. */
    CompletableFuture<Integer> countPartitions(String topic);

    /** Returns true if the log answers this reader, but a quota delays its fetches. Any thread may call it. */
    boolean isThrottled();

    @Override
    void close();
}
