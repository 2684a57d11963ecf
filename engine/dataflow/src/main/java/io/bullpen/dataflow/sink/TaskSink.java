package io.bullpen.dataflow.sink;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.output.PagedChunk;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes the output of one task. Only that task's thread calls it, and the futures complete on that thread. */
public interface TaskSink {
    /** Adds all of this writer's rows of the step that ends at {@code end}. The future completes when they are committed. */
    CompletableFuture<Void> addStep(Position end, List<PagedChunk> chunks);

    /** Adds a late or rejected record. The offsets of one source partition increase. */
    void addSideOutput(SourcePoint source, RecordChunk record);

    void setReadPosition(int sourcePartition, ReadPosition readPosition);

    /** Makes the next flush commit the read positions, even without rows. */
    CompletableFuture<Void> requireReadPositions();

    /** Exempts what has been added from the schedule. */
    void expediteCommit();

    /** Commits what has been added, as soon as it is due and no commit is in flight. */
    void flush();

    /** Returns true while the task must neither return step credits nor fetch. */
    boolean isFull();
}
