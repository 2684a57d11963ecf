package io.bullpen.dataflow.task;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.OutputPositions;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.TaskGraph;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Collects the encoded rows of each step by writer, and drops those that an earlier generation committed. */
final class OutputRouter {
    private final TaskContext context;
    private final OutputPositions committed;
    private final Map<Long, Map<Integer, List<TaskGraph.OutputChunk>>> chunksByStep = new HashMap<>();

    OutputRouter(TaskContext context) {
        this.context = context;
        committed = new OutputPositions(context.generation().recovery().outputs());
    }

    void addChunks(long step, Position end, List<TaskGraph.OutputChunk> chunks, Catalog catalog) {
        Map<Integer, List<TaskGraph.OutputChunk>> chunksByWriter =
                chunksByStep.computeIfAbsent(step, _ -> new HashMap<>());
        for (TaskGraph.OutputChunk chunk : chunks) {
            QueryEntry entry = Objects.requireNonNull(catalog.queries().get(chunk.queryId()));
            // No step spans a committed position or an output start, so a step is written whole or not at all.
            if (end.isAbove(committed.getPosition(chunk.queryId(), chunk.output()))
                    && end.isAbove(Position.atTime(entry.outputStartNanos()))) {
                int writer = entry.query().getWriterTask(chunk.output(), context.getTaskCount());
                chunksByWriter.computeIfAbsent(writer, _ -> new ArrayList<>()).add(chunk);
            }
        }
    }

    /** Returns the chunks of all stages of {@code step}, by writer. */
    Map<Integer, List<TaskGraph.OutputChunk>> takeChunks(long step) {
        return Objects.requireNonNull(chunksByStep.remove(step));
    }
}
