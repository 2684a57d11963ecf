package io.bullpen.kafka.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.data.Hashing;
import io.bullpen.data.lz4.CompressionPolicy;
import io.bullpen.data.lz4.RecordsCompressor;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.RecordChunk;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.kafka.ThreadPerItemQueue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BatchEncoderTest {
    private static final LogPartition PARTITION = new LogPartition("results", 0);
    private static final int DEFAULT_MAX_MESSAGE_BYTES = 1 << 20;
    private static final int VALUE_BYTES = 64;

    @ParameterizedTest
    @ValueSource(ints = {VALUE_BYTES / 2, VALUE_BYTES})
    void fillsCompressedBatchesToNearlyTheDefaultLimit(int randomByteCount) {
        Random random = new Random(1);
        List<ByteBuffer> values = createValues(80_000, _ -> {
            byte[] prefix = new byte[randomByteCount];
            random.nextBytes(prefix);
            return ByteBuffer.allocate(VALUE_BYTES).put(prefix);
        });

        assertThat(encodeAndVerify(values, values.size()).getFirst()).isGreaterThan(900 << 10);
    }

    @ParameterizedTest
    @CsvSource({"1, 5000", "50, 5000", "50, 150", "50, 3"})
    void compressesAsWellAsTheStockClient(int runLength, int recordsPerChunk) {
        Random random = new Random(1);
        List<ByteBuffer> values = createValues(20_000, index -> {
            long key = Hashing.mixWord(1 + index / runLength % 20);
            return ByteBuffer.allocate(28)
                    .putLong(key)
                    .putLong(~key)
                    .putInt(random.nextInt())
                    .putLong(index);
        });
        SimpleRecord[] records = values.stream()
                .map(value -> new SimpleRecord(0, Utils.toArray(value)))
                .toArray(SimpleRecord[]::new);
        int stockBytes =
                MemoryRecords.withRecords(Compression.lz4().build(), records).sizeInBytes();

        List<Integer> batchSizes = encodeAndVerify(values, recordsPerChunk);

        assertThat(batchSizes).hasSize(1);
        assertThat(batchSizes.getFirst()).isLessThan(stockBytes + stockBytes / 50);
    }

    @Test
    void writesRecordsThatEndNearTheEndOfABlock() {
        Random random = new Random(1);
        List<ByteBuffer> values = createValues(120, index -> {
            byte[] value = new byte[((1 + index / 40) << 16) - index % 40];
            random.nextBytes(value);
            return ByteBuffer.wrap(value);
        });

        assertThat(encodeAndVerify(values, 7)).hasSizeGreaterThan(10);
    }

    @Test
    void keepsTheOrderOfShortAndLongRecords() {
        Random random = new Random(1);
        List<ByteBuffer> values = createValues(
                200_000,
                index -> ByteBuffer.allocate(random.nextInt(3000) == 0 ? random.nextInt(60, 200_000) : 20)
                        .putInt(index));

        assertThat(encodeAndVerify(values, 1000)).hasSizeGreaterThan(2);
    }

    /** Covers each size of the offset delta and of the length, records at the ends of arrays and blocks, and chunks from other workers. */
    @ParameterizedTest
    @CsvSource({"0, 300000", "20, 300000", "70, 100000", "300, 30000", "9000, 1000"})
    void buildsBatchesOfSimilarRecordsInParallel(int maxLength, int count) {
        Random random = new Random(maxLength);
        List<ByteBuffer> values = createValues(count, _ -> {
            byte[] value = new byte[maxLength - random.nextInt(maxLength / 4 + 1)];
            for (int index = 0; index < value.length; index++) {
                value[index] = (byte) (random.nextInt(12) == 0 ? random.nextInt() : index);
            }
            return ByteBuffer.wrap(value);
        });
        BatchEncoder encoder = new BatchEncoder(new PagePool(), CompressionType.LZ4, 200 << 10, CompressionPolicy::new);

        RecordsCompressor compressor = new RecordsCompressor();
        CompressionPolicy policy = new CompressionPolicy();
        List<RecordChunk> chunks = createChunks(values, 777).stream()
                .map(chunk -> random.nextBoolean()
                        ? chunk
                        : new RecordChunk(PARTITION, compressor.compressRecords(chunk.records(), policy)))
                .toList();

        BatchSet batches =
                encoder.encodeChunks(chunks, new ThreadPerItemQueue()).join();

        assertThat(verifyBatches(batches, values)).hasSizeGreaterThan(1).allMatch(size -> size < 201 << 10);
    }

    @Test
    void writesBatchesThatACursorSkipsOrReadsSeparately() {
        int batchRecordCount = 600;
        RecordChunk chunk = createChunk(
                createValues(batchRecordCount, index -> ByteBuffer.allocate(4).putInt(index)));
        ByteBuffer log = ByteBuffer.allocate(1 << 16);
        for (long baseOffset = 0; baseOffset < 3L * batchRecordCount; baseOffset += batchRecordCount) {
            try (BatchSet encoded =
                    new BatchEncoder(new PagePool(), CompressionType.LZ4, 1 << 20).encodeChunks(List.of(chunk))) {
                log.put(encoded.getBatches()
                        .get(PARTITION)
                        .getFirst()
                        .sealRecords(new ProducerIdentity(null, 1, (short) 0, false), 0)
                        .buffer()
                        .putLong(0, baseOffset));
            }
        }
        var response = new FetchResponseData.PartitionData().setRecords(MemoryRecords.readableRecords(log.flip()));
        RecordCursor cursor =
                new BatchCursor(CommittedBatches.parseResponse(response, 0).batches(), 0, new BatchDecompressor());

        assertThat(cursor.listBatches()).map(RecordCursor.Batch::firstOffset).containsExactly(0L, 600L, 1200L);
        RecordCursor middle = cursor.listBatches().get(1).opener().get();
        assertThat(middle.advanceTo(1199)).isTrue();
        assertThat(middle.advance()).isFalse();
        for (int offset : List.of(3, 4, 300, 1500)) {
            assertThat(cursor.advanceTo(offset)).isTrue();
            assertThat(cursor.getOffset()).isEqualTo(offset);
            assertThat(ByteBuffer.wrap(cursor.getValue().copyBytes()).getInt()).isEqualTo(offset % batchRecordCount);
        }
        assertThat(cursor.advanceTo(1800)).isFalse();
    }

    private static List<ByteBuffer> createValues(int count, IntFunction<ByteBuffer> factory) {
        return IntStream.range(0, count)
                .mapToObj(factory)
                .map(ByteBuffer::clear)
                .toList();
    }

    private static List<Integer> encodeAndVerify(List<ByteBuffer> values, int recordsPerChunk) {
        BatchEncoder encoder = new BatchEncoder(new PagePool(), CompressionType.LZ4, 1000 << 10);
        return verifyBatches(encoder.encodeChunks(createChunks(values, recordsPerChunk)), values);
    }

    /** Checks that Kafka's decoder returns {@code values} at consecutive offsets, and returns the size of each batch. */
    private static List<Integer> verifyBatches(BatchSet encoded, List<ByteBuffer> values) {
        List<ByteBuffer> decoded = new ArrayList<>();
        List<Integer> batchSizes = new ArrayList<>();
        try (encoded) {
            for (OutgoingBatch batch :
                    Objects.requireNonNull(encoded.getBatches().get(PARTITION))) {
                batchSizes.add(batch.buffer().limit());
                int firstIndex = decoded.size();
                for (var record : batch.sealRecords(new ProducerIdentity(null, 1, (short) 0, false), 0)
                        .records()) {
                    assertThat(record.offset()).isEqualTo(decoded.size() - firstIndex);
                    decoded.add(record.value());
                }
            }
        }
        assertThat(decoded).isEqualTo(values);
        assertThat(batchSizes).allMatch(size -> size < DEFAULT_MAX_MESSAGE_BYTES);
        return batchSizes;
    }

    private static List<RecordChunk> createChunks(List<ByteBuffer> values, int recordsPerChunk) {
        return values.stream()
                .gather(Gatherers.windowFixed(recordsPerChunk))
                .map(BatchEncoderTest::createChunk)
                .toList();
    }

    private static RecordChunk createChunk(List<ByteBuffer> values) {
        ByteWriter records = new ByteWriter();
        values.forEach(value -> EncodedRecords.appendRecord(records, null, ByteSlice.of(Utils.toArray(value))));
        return new RecordChunk(PARTITION, records.toSlice());
    }
}
