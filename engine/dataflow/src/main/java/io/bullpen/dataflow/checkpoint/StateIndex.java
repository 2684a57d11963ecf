package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Json;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Stored;
import java.util.List;

/** The contents of a {@link Checkpoint.IndexFile}: the state files of consecutive tasks, oldest first. */
record StateIndex(@Stored("taskStates") List<List<Checkpoint.StateFile>> taskStates) {
    private static final Json JSON = Json.forStoredData();

    static StateIndex decodeIndex(ByteSlice bytes) {
        return JSON.decodeValue(bytes, StateIndex.class);
    }

    ByteSlice encodeIndex() {
        return JSON.encodeValue(this);
    }
}
