package io.bullpen.dataflow.sink;

import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.output.PagedChunk;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes the output of all shards of one task. Only that task's protocol thread calls it. */
public interface TaskSink extends ReaderSink {
    /** Adds all of this writer's rows of the step that ends at {@code end}. The future completes when they are committed. */
    CompletableFuture<Void> addStep(Position end, List<PagedChunk> chunks);

    /** Exempts what has been added from the schedule. */
    void expediteCommit();
}
