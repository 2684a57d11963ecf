package io.bullpen.kafka.batch;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.lz4.CompressionPolicy;
import io.bullpen.environment.log.LogLoopback;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.record.internal.CompressionType;

/** Frames, compresses and seals a batch as a writer does, and opens it as a reader does. */
public final class BatchLoopback implements LogLoopback {
    private static final LogPartition PARTITION = new LogPartition("loopback", 0);
    private static final ProducerIdentity PRODUCER = new ProducerIdentity(null, 0, (short) 0, false);
    private static final int MAX_BATCH_BYTES = 1000 << 10;

    private final BatchEncoder encoder;

    public BatchLoopback(PagePool pool, CompressionType compression) {
        encoder = new BatchEncoder(pool, compression, MAX_BATCH_BYTES, CompressionPolicy::new);
    }

    @Override
    public RecordCursor openRecords(ByteSlice records) {
        try (BatchSet batches = encoder.encodeChunks(List.of(new RecordChunk(PARTITION, records)))) {
            ByteBuffer sealed = Objects.requireNonNull(batches.getBatches().get(PARTITION))
                    .getFirst()
                    .sealRecords(PRODUCER, 0)
                    .buffer();
            byte[] bytes = new byte[sealed.remaining()];
            sealed.get(bytes);
            return BatchCursor.openEncodedBatch(ByteSlice.of(bytes));
        }
    }
}
