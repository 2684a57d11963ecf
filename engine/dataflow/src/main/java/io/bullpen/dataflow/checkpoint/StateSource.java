package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import java.util.Map;

/**
 * The state files that hold the state of one query.
 *
 * @param ownerId the dataflow or query in whose checkpoint topic the files are
 * @param savedNamesByName for each node of the query, its name in the saved state, by its name in the files
 */
public record StateSource(int ownerId, Checkpoint checkpoint, Map<String, String> savedNamesByName) {}
