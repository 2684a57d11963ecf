package io.bullpen.dataflow.graph.output;

import io.bullpen.dataflow.memory.Page;

/** An {@link OutputChunk} while it waits in a task, in memory or on disk. */
public record PagedChunk(int queryId, int output, int rowCount, Page records) {
    /** The output of a chunk without rows, which tells a task that the query is stopped. Its records are the reason in UTF-8. */
    public static final int STOP_OUTPUT = -2;

    /** Returns the chunk in memory, and releases its page. */
    public OutputChunk takeChunk() {
        return new OutputChunk(queryId, output, rowCount, records.takeBytes());
    }
}
