package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.environment.log.ReadPosition;
import java.util.Map;

/**
 * The state of query {@code queryId} at its suspension. Queries and dataflows share one range of IDs, so the files of
 * {@code checkpoint} are in the checkpoint topic of that ID.
 *
 * @param readPositions by partition ID, positions above all records that the state includes
 */
public record SavedState(
        @Stored("queryId") int queryId,
        @Stored("checkpoint") Checkpoint checkpoint,
        @Stored(value = "readPositions", defaultJson = "{}") Map<Integer, ReadPosition> readPositions) {}
