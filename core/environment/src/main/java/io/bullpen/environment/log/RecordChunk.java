package io.bullpen.environment.log;

import io.bullpen.data.ByteSlice;

/** Any number of records for one partition, in the layout of {@link io.bullpen.data.EncodedRecords} or as a {@link io.bullpen.data.lz4.RecordsCompressor} returns them. */
public record RecordChunk(LogPartition partition, ByteSlice records) {}
