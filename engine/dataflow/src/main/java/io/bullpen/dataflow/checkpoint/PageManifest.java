package io.bullpen.dataflow.checkpoint;

import io.bullpen.catalog.Checkpoint;
import io.bullpen.catalog.Json;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Stored;
import java.util.SortedMap;

/** The contents of a {@link Checkpoint.StateFile#manifest}: the page files that a state file names, by their numbers in it. */
record PageManifest(@Stored("files") SortedMap<Integer, Checkpoint.StateFile> files) {
    private static final Json JSON = Json.forStoredData();

    static PageManifest decodeManifest(ByteSlice bytes) {
        return JSON.decodeValue(bytes, PageManifest.class);
    }

    ByteSlice encodeManifest() {
        return JSON.encodeValue(this);
    }
}
