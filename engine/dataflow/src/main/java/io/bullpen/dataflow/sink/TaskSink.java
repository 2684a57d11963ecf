package io.bullpen.dataflow.sink;

import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.output.PagedChunk;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes the output of all shards of one task. Only that task's protocol thread calls it. */
public interface TaskSink extends ReaderSink {
    /** Adds the remaining rows of the step that ends at {@code end}. The future completes when they are committed. */
    CompletableFuture<Void> addStep(Position end, List<PagedChunk> chunks);

    /**
     * Adds all of this writer's results of some queries in a step that is still running, and ends at {@code end}. Their earlier results
     * must have been added. Returns false if they have to wait for {@link #addStep}.
     */
    boolean tryAddResults(Position end, List<PagedChunk> chunks);

    /** Exempts what has been added from the schedule. */
    void expediteCommit();
}
