package io.bullpen.kafka;

import static io.bullpen.kafka.BrokerCluster.assertFails;
import static io.bullpen.kafka.TestRecord.encodeText;
import static io.bullpen.kafka.TestRecord.encodeValues;
import static io.bullpen.kafka.TestRecord.generateText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.broker.BrokerSettings;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EncodedRecords;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogAppender;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.environment.log.RecordChunk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class KafkaLogServiceTest {
    private static BrokerCluster cluster;
    private static KafkaLogService log;

    private final Random random = new Random(1);

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = new BrokerCluster(BrokerSettings.forLoopback(directory, 1));
        log = cluster.log;
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "none,CreateTime",
        "gzip,CreateTime",
        "snappy,CreateTime",
        "zstd,CreateTime",
        "lz4,CreateTime",
        "lz4,LogAppendTime"
    })
    void readsWhatTheStockProducerWrote(String codec, String timestampType) {
        String topic = codec + timestampType;
        // The random timestamps are older than the default retention.
        log.createTopic(topic, 1, Map.of("message.timestamp.type", timestampType, "retention.ms", "-1"))
                .join();
        try (var producer =
                cluster.openStockProducer(Map.of("compression.type", codec, "batch.size", 200_000, "linger.ms", 500))) {
            for (int index = 0; index < 4000; index++) {
                var record = new ProducerRecord<>(
                        topic, 0, random.nextLong(1L << 40), generateText(random), generateText(random));
                for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
                    record.headers()
                            .add(
                                    random.nextBoolean() ? TestRecord.HEADER_NAME : "other",
                                    encodeText("h" + remaining).array())
                            .add("null", null);
                }
                var _ = producer.send(record);
            }
        }
        assertThat(cluster.readAndCompare(new LogPartition(topic, 0))).hasSize(4000);
        assertThat(log.describeTopic(topic).join().orElseThrow().logAppendTime())
                .isEqualTo(timestampType.equals("LogAppendTime"));
    }

    @Test
    void listsTheTopicsWithAPrefix() {
        List.of("listed.2", "listed.10", "listed", "unlisted.1").forEach(cluster::createPartition);

        assertThat(cluster.log.listTopics("listed.").join()).containsExactly("listed.10", "listed.2");
    }

    @Test
    void refusesAPositionWhoseBatchDiffersInTheSameLeaderEpoch() {
        LogPartition original = cluster.createPartition("before-restore");
        LogPartition restored = cluster.createPartition("after-restore");
        try (var producer = cluster.openStockProducer(Map.of())) {
            var _ = producer.send(new ProducerRecord<>(original.topic(), "first"));
            var _ = producer.send(new ProducerRecord<>(restored.topic(), "a longer replacement"));
        }
        FetchedRecords fetched = fetchFrom(original, null, 0).join();
        var position = new ReadPosition(1, fetched.lastLeaderEpoch(), fetched.findFingerprint(1), Long.MIN_VALUE);
        PartitionFetch intact = PartitionFetch.createProbe(original, null, position);
        PartitionFetch replaced = PartitionFetch.createProbe(restored, null, position);

        try (var reader = log.openReader()) {
            assertThat(reader.fetch(List.of(intact), 0).join()).hasSize(1);
            assertThatThrownBy(() -> reader.fetch(List.of(intact, replaced), 0).join())
                    .hasMessageContainingAll("truncation has replaced records below offset 1", restored.topic());
            log.deleteRecords(original, 1).join();
            assertThat(reader.fetch(List.of(intact), 0).join()).hasSize(1);
        }
    }

    @Test
    void findsTheFirstOffsetOfEachPartitionAtATimestamp() {
        log.createTopic("timestamps", 3, Map.of("retention.ms", "-1")).join();
        try (var producer = cluster.openStockProducer(Map.of())) {
            for (long timestampMillis : new long[] {10, 30, 20, 40}) {
                for (int partition = 0; partition < 3; partition++) {
                    var _ = producer.send(
                            new ProducerRecord<>("timestamps", partition, timestampMillis, "key", "value"));
                }
            }
        }
        assertThat(log.findOffsets("timestamps", List.of(-1L, 20L, 41L)).join())
                .containsExactly(0L, 1L, Long.MAX_VALUE);
    }

    @ParameterizedTest
    @CsvSource({"delete,false", "compact,true", "'delete,compact',true"})
    void describesCompaction(String cleanupPolicy, boolean expected) {
        String topic = "cleanup-" + cleanupPolicy.replace(',', '-');
        log.createTopic(topic, 1, Map.of("cleanup.policy", cleanupPolicy)).join();
        assertThat(log.describeTopic(topic).join().orElseThrow().compacted()).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "lz4"})
    void writesWhatTheStockConsumerReads(String codec) {
        LogPartition partition = cluster.createPartition("written-" + codec);
        List<String> expected = new ArrayList<>();
        List<OffsetRange> ranges = new ArrayList<>();
        try (var service = cluster.openService(Map.of("compression.type", codec))) {
            LogWriter writer = service.openWriter("writer-" + codec).join();
            for (int recordCount : new int[] {1, 30_000, 65}) {
                ByteWriter records = new ByteWriter();
                for (int index = 0; index < recordCount; index++) {
                    // Short records reach three-byte offset deltas within one batch.
                    String key = index < 9000 ? null : generateText(random);
                    String value = index < 9000 ? "v" + index : generateText(random);
                    EncodedRecords.appendRecord(records, encodeText(key), encodeText(value));
                    expected.add(key + "=" + value);
                }
                ranges.add(writer.commit(List.of(new RecordChunk(partition, records.toSlice())))
                        .join()
                        .get(partition));
                assertThat(writer.commit(List.of(new RecordChunk(partition, ByteSlice.EMPTY)))
                                .join())
                        .isEmpty();
            }
        }
        assertThat(cluster.readAndCompare(partition))
                .map(record -> record.key() + "=" + record.value())
                .isEqualTo(expected);
        assertThat(ranges)
                .containsExactly(new OffsetRange(0, 1), new OffsetRange(2, 30_002), new OffsetRange(30_003, 30_068));
    }

    @Test
    void readsNoChunkOfABackgroundWriteAfterItIsCopied() {
        LogPartition partition = cluster.createPartition("background");
        LogWriter writer = log.openWriter("background").join();
        List<String> values = List.of("first".repeat(400_000), "second".repeat(400_000));

        for (String value : values) {
            RecordChunk chunk = encodeValues(partition, List.of(value));
            LogWriter.Write write =
                    writer.startWrite(List.of(chunk), value.equals(values.getLast()), new ThreadPerItemQueue());
            write.copied().join();
            Arrays.fill(chunk.records().array(), (byte) 0);
            write.written().join();
        }

        assertThat(cluster.readValues(partition)).isEqualTo(values);
    }

    @Test
    void writesEightMegabyteRecordAndRefusesLargerOne() {
        LogPartition partition = cluster.createPartition("large");
        List<String> values = List.of("before", "x".repeat(8 << 20), "after");
        LogWriter writer = log.openWriter("large").join();
        writer.commit(List.of(encodeValues(partition, values))).join();
        assertThat(cluster.readValues(partition)).isEqualTo(values);
        byte[] incompressible = new byte[7 << 20];
        new Random(1).nextBytes(incompressible);
        assertFails(
                commitValue(writer, partition, Base64.getEncoder().encodeToString(incompressible)),
                Reason.REFUSED,
                "large-0");
        assertFails(commitValue(writer, partition, "next"), Reason.UNAVAILABLE, "closed");
    }

    @Test
    void skipsInterleavedAbortedTransactions() {
        LogPartition partition = cluster.createPartition("aborts");
        List<String> expected = new ArrayList<>();
        try (var producer = cluster.openStockProducer(Map.of("transactional.id", "stock", "retry.backoff.ms", 2));
                LogWriter writer = log.openWriter("interleaved").join()) {
            producer.initTransactions();
            for (int index = 0; index < 20; index++) {
                producer.beginTransaction();
                var _ = producer.send(new ProducerRecord<>("aborts", "stock" + index));
                producer.flush();
                commitValue(writer, partition, "own" + index).join();
                if (random.nextBoolean()) {
                    producer.commitTransaction();
                    expected.add("stock" + index);
                } else {
                    producer.abortTransaction();
                }
                expected.add("own" + index);
            }
        }
        assertThat(cluster.readValues(partition)).isEqualTo(expected);
        List<String> readBatchByBatch = new ArrayList<>();
        try (LogReader reader = log.openReader()) {
            for (long offset = 0; offset < 80; offset++) {
                readBatchByBatch.addAll(
                        readValues(reader.fetch(List.of(new PartitionFetch(partition, null, offset, 1)), 0)
                                .join()
                                .getFirst()));
            }
        }
        assertThat(readBatchByBatch).isEqualTo(expected);
    }

    @Test
    void stopsAtOpenTransactionUntilItIsFenced() {
        LogPartition partition = cluster.createPartition("open");
        try (var producer = cluster.openStockProducer(Map.of("transactional.id", "open"))) {
            producer.initTransactions();
            producer.beginTransaction();
            var _ = producer.send(new ProducerRecord<>("open", "uncommitted"));
            producer.flush();
            FetchedRecords fetched = fetchFrom(partition, null, 0).join();
            assertThat(fetched.nextOffset()).isZero();
            assertThat(fetched.endOffset()).isOne();
            assertThat(log.listOffsets("open").join()).containsExactly(new OffsetRange(0, 1));
            commitValue(log.openWriter("open").join(), partition, "committed").join();
            producer.close(Duration.ZERO);
        }
        assertThat(cluster.readValues(partition)).containsExactly("committed");
    }

    @Test
    void commitsOrAbortsAllPartsOfATransaction() {
        LogPartition partition = cluster.createPartition("parts");
        LogWriter writer = log.openWriter("parts").join();
        commitValue(writer, partition, "whole").join();
        appendPart(writer, partition, "first");
        appendPart(writer, partition, "second");
        commitValue(writer, partition, "third").join();
        appendPart(writer, partition, "only");
        writer.commit(List.of()).join();
        appendPart(writer, partition, "aborted");
        commitValue(log.openWriter("parts").join(), partition, "successor").join();
        assertThat(cluster.readValues(partition))
                .containsExactly("whole", "first", "second", "third", "only", "successor");
    }

    @Test
    void failsFencedWriters() {
        LogPartition partition = cluster.createPartition("fencing");
        LogWriter first = log.openWriter("fenced").join();
        commitValue(first, partition, "first").join();
        LogWriter second = log.openWriter("fenced").join();
        assertFails(commitValue(first, partition, "stale"), Reason.FENCED, "\"fenced\"");
        commitValue(second, partition, "second").join();
        log.fenceWriters(List.of("fenced", "never-used"), List.of("fencing")).join();
        log.fenceWriters(List.of(), List.of()).join();
        assertFails(commitValue(second, partition, "stale"), Reason.FENCED, "\"fenced\"");
        assertThat(cluster.readValues(partition)).containsExactly("first", "second");
    }

    @Test
    void appendsRecordsAndHeadersInCallOrder() {
        LogPartition partition = cluster.createPartition("appends");
        try (LogAppender appender = log.openAppender().join()) {
            var _ = appender.append(
                    List.of(encodeValues(partition, List.of("a")), encodeValues(partition, List.of("b"))));
            var _ = appender.appendHeaderRecord(List.of(partition), TestRecord.HEADER_NAME, encodeText("h"));
            appender.append(List.of(encodeValues(partition, List.of("c")))).join();
        }
        assertThat(cluster.readAndCompare(partition))
                .map(record -> record.value() + "/" + record.header())
                .containsExactly("a/null", "b/null", "null/h", "c/null");
    }

    @Test
    void copiesQueuedAppendsBeforeReturning() {
        LogPartition partition = cluster.createPartition("queued");
        List<String> values =
                IntStream.range(0, 2000).mapToObj(Integer::toString).toList();
        List<CompletableFuture<Void>> appends = new ArrayList<>();
        ByteWriter records = new ByteWriter();
        try (LogAppender appender = log.openAppender().join()) {
            for (String value : values) {
                records.setLength(0);
                EncodedRecords.appendRecord(records, null, encodeText(value));
                appends.add(appender.append(List.of(new RecordChunk(partition, records.toSlice()))));
            }
            appends.forEach(CompletableFuture::join);
        }
        assertThat(cluster.readValues(partition)).isEqualTo(values);
    }

    @Test
    void returnsBatchAboveByteLimitBehindBusyPartition() {
        List<LogPartition> partitions = cluster.createPartitions("limits", 2);
        List<String> values = List.of("x".repeat(3000));
        log.openAppender()
                .join()
                .append(partitions.stream()
                        .map(partition -> encodeValues(partition, values))
                        .toList())
                .join();
        var requests = partitions.stream()
                .map(partition -> new PartitionFetch(partition, null, 0, 2000))
                .toList();
        try (LogReader reader = log.openReader()) {
            reader.fetch(requests, 0).join();
            assertThat(readValues(reader.fetch(requests, 0).join().getLast())).isEqualTo(values);
        }
    }

    @Test
    void reportsDeletedRecordsAndRecreatedTopic() {
        LogPartition partition = cluster.createPartition("lost");
        String topicId = log.describeTopic("lost").join().orElseThrow().id();
        log.openAppender()
                .join()
                .append(List.of(encodeValues(partition, List.of("a", "b", "c"))))
                .join();
        log.deleteRecords(partition, 2).join();
        assertThat(readValues(fetchFrom(partition, topicId, 2).join())).containsExactly("c");
        assertFails(fetchFrom(partition, topicId, 1), Reason.DATA_MISSING, "offset 1 in partition 0 of topic \"lost\"");
        assertFails(fetchFrom(partition, topicId, 4), Reason.DATA_MISSING, "offset 4");

        log.deleteTopic("lost").join();
        log.deleteTopic("lost").join();
        assertFails(fetchFrom(partition, topicId, 2), Reason.DATA_MISSING, "offset 2", "does not exist");
        assertFails(log.listOffsets("lost"), Reason.DATA_MISSING, "\"lost\"");
        assertThat(log.describeTopic("lost").join()).isEmpty();

        cluster.createPartition("lost");
        assertFails(fetchFrom(partition, topicId, 0), Reason.DATA_MISSING, "offset 0", "created again", topicId);
    }

    @Test
    void createsTopicsConcurrentlyAndFailsOnlyTheInvalidOne() {
        var creations = IntStream.range(0, 80)
                .mapToObj(index -> log.createTopic("many-" + index / 2, 2, Map.of()))
                .toList();
        assertFails(log.createTopic("no spaces", 1, Map.of()), Reason.REFUSED, "no spaces");
        creations.forEach(CompletableFuture::join);
        assertThat(log.listOffsets("many-39").join()).containsExactly(new OffsetRange(0, 0), new OffsetRange(0, 0));
    }

    @Test
    void failsWaitingFetchOnClose() {
        LogReader reader = log.openReader();
        var fetch = reader.fetch(List.of(new PartitionFetch(cluster.createPartition("idle"), null, 0, 1000)), 600_000);
        reader.close();
        assertFails(fetch, Reason.UNAVAILABLE, "closed");
    }

    @Test
    void refusesInvalidSettings() {
        assertThatThrownBy(() -> cluster.openService(Map.of("compression.type", "gzip")))
                .hasMessageContaining("use none or lz4");
        assertThatThrownBy(() -> cluster.openService(Map.of("security.protocol", "TLS")))
                .isInstanceOf(LogException.class)
                .hasMessageContaining("SASL_SSL");
    }

    private static CompletableFuture<?> commitValue(LogWriter writer, LogPartition partition, String value) {
        return writer.commit(List.of(encodeValues(partition, List.of(value))));
    }

    private static CompletableFuture<FetchedRecords> fetchFrom(LogPartition partition, String topicId, long offset) {
        return log.openReader()
                .fetch(List.of(new PartitionFetch(partition, topicId, offset, 1 << 20)), 0)
                .thenApply(List::getFirst);
    }

    private static List<String> readValues(FetchedRecords fetched) {
        List<String> values = new ArrayList<>();
        while (fetched.records().advance()) {
            values.add(fetched.records().getValue().decodeUtf8());
        }
        return values;
    }

    private static void appendPart(LogWriter writer, LogPartition partition, String value) {
        ByteWriter records = new ByteWriter();
        EncodedRecords.appendRecord(records, null, ByteSlice.ofUtf8(value));
        writer.append(List.of(new RecordChunk(partition, records.toSlice()))).join();
    }
}
