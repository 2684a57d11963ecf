package io.bullpen.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.catalog.CatalogLog;
import io.bullpen.catalog.Namespace;
import io.bullpen.kafka.KafkaLogService;
import io.bullpen.reference.store.CommittedRecord;
import io.bullpen.reference.store.MemoryRecordStore;
import io.bullpen.reference.store.RecordStore;
import io.bullpen.reference.verification.OutputVerifier;
import io.bullpen.reference.verification.VerificationOptions;
import io.bullpen.reference.verification.VerificationReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * psql creates a workload's queries on real processes, and Kafka's own consumer reads input and output for the
 * verifier. By default each workload runs on one worker count; {@code -Dacceptance.all} runs it on all three.
 */
@Timeout(600)
class WorkloadAcceptanceTest {
    private static final List<String> WORKLOADS = List.of("firehose", "standard", "basic");
    private static final List<Integer> WORKER_COUNTS = List.of(1, 2, 5);
    private static final String END_TIME = "2026-01-05 14:35:00";

    private ProcessCluster cluster;

    record Combination(String workload, int workerCount, String layout, String format) {}

    static List<Combination> listCombinations() {
        List<Combination> combinations = new ArrayList<>();
        for (int workload = 0; workload < WORKLOADS.size(); workload++) {
            for (int size = 0; size < WORKER_COUNTS.size(); size++) {
                if (workload == size || Boolean.getBoolean("acceptance.all")) {
                    combinations.add(new Combination(
                            WORKLOADS.get(workload),
                            WORKER_COUNTS.get(size),
                            (workload + size) % 3 == 1 ? "keyed" : "scattered",
                            size == 1 ? "json" : "avro"));
                }
            }
        }
        return combinations;
    }

    @BeforeEach
    void createCluster(@TempDir Path directory) {
        cluster = new ProcessCluster(directory);
    }

    @AfterEach
    void killCluster() throws IOException, InterruptedException {
        cluster.killNodes();
    }

    @ParameterizedTest
    @MethodSource("listCombinations")
    void commitsReferenceOutput(Combination combination) throws IOException, InterruptedException {
        cluster.startNodes(combination.workerCount());
        String kafka = cluster.readStatus().kafka();
        try (KafkaLogService log = new KafkaLogService(kafka, Map.of())) {
            log.createTopic("trades", 8, Map.of("message.timestamp.type", "LogAppendTime"))
                    .join();
            createQueries(combination);
            cluster.runCommand(
                    "generate --preload --start 2026-01-05T14:29:55Z --duration 70s --rate 50 --late-share 0.01 --symbols 50"
                            + " --workload ../../workloads --partitions 8 --layout %s --format %s"
                                    .formatted(combination.layout(), combination.format()));
            runPsql("ALTER TABLE trades ADVANCE WATERMARK TO TIMESTAMP '" + END_TIME + "'");
            while (!runPsql("SHOW QUERIES").lines().allMatch(row -> row.contains("|" + END_TIME + "|"))) {
                Thread.sleep(200);
            }

            VerificationReport report = OutputVerifier.verifyRecords(
                    consumeTopics(kafka),
                    CatalogLog.readCatalog(log, Namespace.DEFAULT).join(),
                    Namespace.DEFAULT,
                    VerificationOptions.of(Duration.ZERO));
            System.out.println(combination + ": " + report.formatText());
            assertThat(report.isSuccess()).as(report.formatText()).isTrue();
            assertThat(report.rowCounts()).hasSize(combination.workload().equals("basic") ? 3 : 300);
            assertThat(report.rejectedCount()).isZero();
        }
    }

    private void createQueries(Combination combination) throws IOException, InterruptedException {
        String options = "'%s'%s"
                .formatted(
                        combination.format(),
                        combination.layout().equals("keyed") ? ", 'partitioned-by' = 'symbol'" : "");
        runPsql(
                Files.readString(Path.of("../../workloads/schema.sql")).replace("'avro'", options),
                "\\copy symbols FROM '../../workloads/symbols.csv' CSV HEADER",
                "\\i ../../workloads/" + combination.workload() + ".sql");
    }

    private String runPsql(String... commands) throws IOException, InterruptedException {
        return cluster.startPsql(commands).awaitResult().assertSuccess();
    }

    /** A commit returns before its markers are written, and until then the end for read_committed precedes its rows. */
    private static Map<TopicPartition, Long> listHighWatermarks(String kafka, List<TopicPartition> partitions) {
        Map<String, Object> settings = Map.of("bootstrap.servers", kafka, "isolation.level", "read_uncommitted");
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            return consumer.endOffsets(partitions);
        }
    }

    private static RecordStore consumeTopics(String kafka) {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                kafka,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                100_000);
        Map<String, List<List<CommittedRecord>>> recordsByTopic = new HashMap<>();
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            List<TopicPartition> partitions = consumer.listTopics().values().stream()
                    .flatMap(List::stream)
                    .filter(partition -> !partition.topic().startsWith("__"))
                    .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                    .toList();
            partitions.forEach(partition -> recordsByTopic
                    .computeIfAbsent(partition.topic(), _ -> new ArrayList<>())
                    .add(new ArrayList<>()));
            consumer.assign(partitions);
            Map<TopicPartition, Long> endOffsets = listHighWatermarks(kafka, partitions);
            while (partitions.stream()
                    .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> recordsByTopic
                                .get(record.topic())
                                .get(record.partition())
                                .add(convertRecord(record)));
            }
        }
        return new MemoryRecordStore(recordsByTopic);
    }

    private static CommittedRecord convertRecord(ConsumerRecord<byte[], byte[]> record) {
        Header heartbeat = record.headers().lastHeader(CommittedRecord.HEARTBEAT_HEADER);
        return new CommittedRecord(
                record.offset(),
                record.timestamp(),
                record.key(),
                record.value(),
                heartbeat == null ? Map.of() : Map.of(heartbeat.key(), heartbeat.value()));
    }
}
