package io.bullpen.kafka;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.RecordChunk;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Prints the process CPU time per record of this module and of the stock clients. The arguments are the address of a
 * broker in another process, {@code own} or {@code stock}, and {@code none} or {@code lz4}.
 */
final class ClientCostBenchmark {
    private static final int WRITTEN_PARTITION_COUNT = 100;
    private static final int READ_PARTITION_COUNT = 16;
    private static final int BATCH_RECORD_COUNT = 1200;
    private static final int ROUND_COUNT = 6;
    private static final int COMMITS_PER_ROUND = 40;
    private static final int SCANS_PER_ROUND = 4;
    private static final int RECORDS_PER_SCAN =
            READ_PARTITION_COUNT * ROUND_COUNT * COMMITS_PER_ROUND * BATCH_RECORD_COUNT;

    private final String topic = "cost-" + UUID.randomUUID();
    private final byte[][] keys = new byte[BATCH_RECORD_COUNT][5];
    private final byte[][] values = new byte[BATCH_RECORD_COUNT][36];

    private ClientCostBenchmark() {
        Random random = new Random(1);
        for (int index = 0; index < BATCH_RECORD_COUNT; index++) {
            random.nextBytes(keys[index]);
            ByteBuffer.wrap(values[index]).put(keys[index]).putLong(index).putLong(random.nextInt(1 << 24));
        }
    }

    public static void main(String[] arguments) {
        ClientCostBenchmark benchmark = new ClientCostBenchmark();
        try (var log = new KafkaLogService(arguments[0], Map.of("compression.type", arguments[2]))) {
            log.createTopic(benchmark.topic, WRITTEN_PARTITION_COUNT, Map.of()).join();
            if (arguments[1].equals("own")) {
                benchmark.measureWriter(log.openWriter(benchmark.topic).join());
                benchmark.measureReader(log.openReader());
            } else {
                benchmark.measureStockProducer(arguments[0], arguments[2]);
                benchmark.measureStockConsumer(arguments[0]);
            }
            log.deleteTopic(benchmark.topic).join();
        }
    }

    private void measureWriter(LogWriter writer) {
        List<RecordChunk> chunks = new ArrayList<>();
        for (int partition = 0; partition < WRITTEN_PARTITION_COUNT; partition++) {
            ByteWriter records = new ByteWriter();
            for (int index = 0; index < BATCH_RECORD_COUNT; index++) {
                EncodedRecords.appendRecord(records, ByteSlice.of(keys[index]), ByteSlice.of(values[index]));
            }
            chunks.add(new RecordChunk(new LogPartition(topic, partition), records.toSlice()));
        }
        printCost(
                "write",
                COMMITS_PER_ROUND,
                WRITTEN_PARTITION_COUNT * BATCH_RECORD_COUNT,
                () -> writer.commit(chunks).join());
    }

    private void measureReader(LogReader reader) {
        printCost("read", SCANS_PER_ROUND, RECORDS_PER_SCAN, () -> {
            long[] offsets = new long[READ_PARTITION_COUNT];
            for (long byteCount = 0; byteCount < (long) RECORDS_PER_SCAN * values[0].length; ) {
                var requests = IntStream.range(0, offsets.length)
                        .mapToObj(index ->
                                new PartitionFetch(new LogPartition(topic, index), null, offsets[index], 256 << 10))
                        .toList();
                int index = 0;
                for (FetchedRecords fetched : reader.fetch(requests, 100).join()) {
                    offsets[index++] = fetched.nextOffset();
                    while (fetched.records().advance()) {
                        byteCount += fetched.records().getValueLength();
                    }
                }
            }
        });
    }

    private void measureStockProducer(String address, String codec) {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                address,
                "transactional.id",
                topic,
                "compression.type",
                codec,
                "batch.size",
                128 << 10,
                "linger.ms",
                100,
                "send.buffer.bytes",
                -1);
        try (var producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer())) {
            producer.initTransactions();
            printCost("write", COMMITS_PER_ROUND, WRITTEN_PARTITION_COUNT * BATCH_RECORD_COUNT, () -> {
                producer.beginTransaction();
                for (int partition = 0; partition < WRITTEN_PARTITION_COUNT; partition++) {
                    for (int index = 0; index < BATCH_RECORD_COUNT; index++) {
                        var _ = producer.send(new ProducerRecord<>(topic, partition, keys[index], values[index]));
                    }
                }
                producer.commitTransaction();
            });
        }
    }

    private void measureStockConsumer(String address) {
        Map<String, Object> properties = Map.of(
                "bootstrap.servers",
                address,
                "isolation.level",
                "read_committed",
                "max.poll.records",
                10_000,
                "max.partition.fetch.bytes",
                256 << 10,
                "receive.buffer.bytes",
                -1);
        try (var consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(IntStream.range(0, READ_PARTITION_COUNT)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList());
            printCost("read", SCANS_PER_ROUND, RECORDS_PER_SCAN, () -> {
                consumer.seekToBeginning(List.of());
                for (int recordCount = 0; recordCount < RECORDS_PER_SCAN; ) {
                    recordCount += consumer.poll(Duration.ofMillis(100)).count();
                }
            });
        }
    }

    private static void printCost(String label, int repeatCount, int recordCount, Runnable operation) {
        StringJoiner line = new StringJoiner(" ", label + ", ns per record in each round: ", "");
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startNanos = readCpuNanos();
            IntStream.range(0, repeatCount).forEach(_ -> operation.run());
            line.add(Long.toString((readCpuNanos() - startNanos) / repeatCount / recordCount));
        }
        System.out.println(line);
    }

    private static long readCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
