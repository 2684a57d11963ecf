package io.bullpen.dataflow.graph.output;

import io.bullpen.dataflow.memory.Page;

/** An {@link OutputChunk} while it waits in a task, in memory or on disk. */
public record PagedChunk(int queryId, int output, int rowCount, Page records) {
    /** Returns the chunk in memory, and releases its page. */
    public OutputChunk takeChunk() {
        return new OutputChunk(queryId, output, rowCount, records.takeBytes());
    }
}
