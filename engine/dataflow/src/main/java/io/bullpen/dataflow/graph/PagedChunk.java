package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.memory.Page;

/** An {@link TaskGraph.OutputChunk} while it waits in a task, in memory or on disk. */
public record PagedChunk(int queryId, int output, int rowCount, Page records) {
    /** Returns the chunk in memory, and releases its page. */
    public TaskGraph.OutputChunk takeChunk() {
        return new TaskGraph.OutputChunk(queryId, output, rowCount, records.takeBytes());
    }
}
