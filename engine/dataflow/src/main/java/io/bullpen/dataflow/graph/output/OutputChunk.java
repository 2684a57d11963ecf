package io.bullpen.dataflow.graph.output;

import io.bullpen.data.ByteSlice;

/** Rows for one result partition of a query, or for its error output, in the layout of {@code EncodedRecords}. */
public record OutputChunk(int queryId, int output, int rowCount, ByteSlice records) {}
