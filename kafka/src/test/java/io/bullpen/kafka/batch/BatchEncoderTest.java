package io.bullpen.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchEncoderTest {
    private static final LogPartition PARTITION = new LogPartition("results", 0);
    private static final int DEFAULT_MAX_MESSAGE_BYTES = 1 << 20;
    private static final int VALUE_BYTES = 64;

    @ParameterizedTest
    @ValueSource(ints = {VALUE_BYTES / 2, VALUE_BYTES})
    void fillsCompressedBatchesToNearlyTheDefaultLimit(int randomByteCount) {
        Random random = new Random(1);
        List<ByteBuffer> expected = new ArrayList<>();
        ByteWriter records = new ByteWriter();
        for (int index = 0; index < 80_000; index++) {
            byte[] prefix = new byte[randomByteCount];
            random.nextBytes(prefix);
            byte[] value = Arrays.copyOf(prefix, VALUE_BYTES);
            EncodedRecords.appendRecord(records, null, ByteSlice.of(value));
            expected.add(ByteBuffer.wrap(value));
        }

        List<ByteBuffer> decoded = new ArrayList<>();
        try (BatchSet encoded = new BatchEncoder(new PagePool(), CompressionType.LZ4, 1000 << 10)
                .encodeChunks(List.of(new RecordChunk(PARTITION, records.toSlice())))) {
            Deque<OutgoingBatch> batches =
                    Objects.requireNonNull(encoded.getBatches().get(PARTITION));
            assertThat(batches.getFirst().buffer().limit()).isGreaterThan(900 << 10);
            for (OutgoingBatch batch : batches) {
                assertThat(batch.buffer().limit()).isLessThan(DEFAULT_MAX_MESSAGE_BYTES);
                batch.sealRecords(new ProducerIdentity(null, 1, (short) 0), 0)
                        .records()
                        .forEach(record -> decoded.add(record.value()));
            }
        }
        assertThat(decoded).isEqualTo(expected);
    }
}
