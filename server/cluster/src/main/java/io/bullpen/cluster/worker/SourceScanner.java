package io.bullpen.cluster.worker;

import io.bullpen.catalog.Catalog;
import io.bullpen.environment.WorkQueue;
import java.util.concurrent.CompletableFuture;

/** Reads source records for the statements of the leader. */
@FunctionalInterface
public interface SourceScanner {
    /** Returns the reply to {@code request} without blocking. All computation runs as items of {@code queue}. */
    CompletableFuture<byte[]> scanRecords(byte[] request, Catalog catalog, WorkQueue queue);
}
