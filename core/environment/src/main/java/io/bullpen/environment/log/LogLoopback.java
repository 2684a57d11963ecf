package io.bullpen.environment.log;

import io.bullpen.data.ByteSlice;

/** Runs the code that writes and reads a log's batches, and sends nothing. One thread uses it at a time. */
@FunctionalInterface
public interface LogLoopback {
    /**
     * Returns as many of {@code records} as one batch holds, from offset 0 on.
     *
     * @param records at least one, in the layout of {@link io.bullpen.data.EncodedRecords}
     */
    RecordCursor openRecords(ByteSlice records);
}
