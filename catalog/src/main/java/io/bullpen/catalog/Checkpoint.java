package io.bullpen.catalog;

import io.bullpen.data.Position;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;

/**
 * A complete checkpoint: the state after exactly the rows below {@code position}, all of whose output is committed.
 *
 * @param replayPoints for each source partition, a point no later than its first accepted row at {@code position}
 * @param taskStates by the index of the writing task, its state files, oldest first
 */
public record Checkpoint(Position position, List<SourcePoint> replayPoints, List<List<StateFile>> taskStates) {
    /** The records with key {@code name} within {@code offsets} of one partition of the checkpoint topic. */
    public record StateFile(String name, int partition, OffsetRange offsets, long byteCount) {}
}
