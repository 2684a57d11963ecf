package io.bullpen.catalog;

import io.bullpen.data.Stored;

/** A worker that a leader saw fail. A later leader never hears from it, and lists it from this entry. */
public record FailedWorker(
        @Stored("id") String id,
        @Stored("address") String address,
        @Stored("threadCount") int threadCount,
        @Stored("heartbeatEpochMillis") long heartbeatEpochMillis) {}
