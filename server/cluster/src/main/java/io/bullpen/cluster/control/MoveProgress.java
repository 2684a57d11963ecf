package io.bullpen.cluster.control;

import io.bullpen.catalog.Checkpoint;
import org.jspecify.annotations.Nullable;

/**
 * A planned move of some shards of one dataflow.
 *
 * @param start the checkpoint from which their followers have started, or null
 * @param switchNanos during the change of the generation, while no task reports, the event time that was committed before it
 */
public record MoveProgress(
        @Nullable Checkpoint start, @Nullable Long switchNanos) {
    public static final MoveProgress NONE = new MoveProgress(null, null);
}
