package io.bullpen.catalog;

import io.bullpen.data.Stored;

/**
 * The state of query {@code queryId} at its suspension. Queries and dataflows share one range of IDs, so the files of
 * {@code checkpoint} are in the checkpoint topic of that ID.
 */
public record SavedState(
        @Stored("queryId") int queryId,
        @Stored("checkpoint") Checkpoint checkpoint) {}
