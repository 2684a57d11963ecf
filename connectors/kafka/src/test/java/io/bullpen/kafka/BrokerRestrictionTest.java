package io.bullpen.kafka;

import static io.bullpen.kafka.BrokerCluster.assertFails;
import static io.bullpen.kafka.TestRecord.encodeValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.broker.BrokerSettings;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogWriter;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.expectation.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.CreateTopicPolicy;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The broker stores records uncompressed, and limits topic settings as managed services do. */
@Timeout(120)
public class BrokerRestrictionTest {
    private static BrokerCluster cluster;

    /** Kafka creates it by its name. */
    public static final class TopicPolicy implements CreateTopicPolicy {
        @Override
        public void validate(RequestMetadata request) {
            Map<String, String> settings = request.configs();
            if (!request.topic().startsWith("__")
                    && (settings.containsKey("unclean.leader.election.enable")
                            || Long.parseLong(settings.getOrDefault("segment.bytes", "1073741824")) < 50 << 20
                            || Long.parseLong(settings.getOrDefault("max.message.bytes", "0")) > 2_097_164
                            || "1".equals(settings.get("retention.ms")))) {
                throw new PolicyViolationException("this service does not allow " + settings);
            }
        }

        @Override
        public void configure(Map<String, ?> properties) {}

        @Override
        public void close() {}
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = new BrokerCluster(List.of(BrokerSettings.forLoopback(directory, 1)
                .getFirst()
                .withProperties(Map.of(
                        "compression.type",
                        "uncompressed",
                        "create.topic.policy.class.name",
                        TopicPolicy.class.getName()))));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void createsATopicWithTheNearestPermittedSettings() throws Exception {
        cluster.log
                .createTopic("positions", 1, Map.of("segment.bytes", "4194304", "retention.ms", "-1"))
                .join();
        assertThat(cluster.readSettings("positions"))
                .containsEntry("segment.bytes", "67108864")
                .containsEntry("max.message.bytes", "2097152")
                .containsEntry("retention.ms", "-1");
    }

    @Test
    void refusesATopicOnlyIfThePolicyLeavesAnUnsafeDefault(@TempDir Path directory) {
        try (KafkaLogService log = cluster.openService(Map.of())) {
            log.requireSafeTopics();
            log.createTopic("safe-default", 1, Map.of()).join();
        }
        Map<String, String> properties = Map.of(
                "unclean.leader.election.enable",
                "true",
                "create.topic.policy.class.name",
                TopicPolicy.class.getName());
        try (var unsafe = new BrokerCluster(List.of(
                        BrokerSettings.forLoopback(directory, 1).getFirst().withProperties(properties)));
                KafkaLogService log = unsafe.openService(Map.of())) {
            log.requireSafeTopics();
            assertFails(
                    log.createTopic("unsafe", 1, Map.of()),
                    Reason.REFUSED,
                    "unclean.leader.election.enable=false",
                    "--unsafe-topics keep");
            unsafe.createPartition("kept");
            log.createTopic("kept", 1, Map.of()).join();
            assertThat(log.describeTopic("unsafe").join()).isEmpty();
        }
    }

    @Test
    void namesEveryTopicThatRefusesACommit() {
        List<String> topics = List.of("refusing-a", "refusing-b", "refusing-c");
        var chunks = topics.stream()
                .map(topic -> encodeValues(cluster.createPartition(topic), List.of("x".repeat(3 << 20))))
                .toList();
        assertThatThrownBy(cluster.log.openWriter("refused").join().commit(chunks)::join)
                .cause()
                .isInstanceOfSatisfying(
                        LogException.class,
                        failure -> assertThat(failure.collectMessagesByTopic()).containsOnlyKeys(topics));
    }

    @Test
    @ExpectedFailure(bug = "F52a", message = "fencing beside a topic that is too small for a marker")
    void fencesAWriterWhoseTopicIsTooSmallForAMarker() {
        LogPartition healthy = cluster.createPartition("healthy");
        LogPartition small = cluster.createPartition("small");
        var chunks = List.of(encodeValues(healthy, List.of("row")), encodeValues(small, List.of("row")));
        try (KafkaLogService log = cluster.openService(Map.of())) {
            log.openWriter("small").join().append(chunks).join();
            log.configureTopics("small"::equals, Map.of("max.message.bytes", "10"))
                    .join();
            cluster.awaitMetadata();
            assertThat(log.fenceWriters(List.of("small"), List.of("healthy", "small")))
                    .as("fencing beside a topic that is too small for a marker")
                    .succeedsWithin(Duration.ofSeconds(15));
        }
    }

    @Test
    void writesAndFencesWithinALowTransactionTimeout(@TempDir Path directory) {
        try (BrokerCluster limited = startWithTransactionTimeout(directory, 20_000)) {
            LogPartition partition = limited.createPartition("results");
            LogWriter first = limited.log.openWriter("writer").join();
            first.commit(List.of(encodeValues(partition, List.of("first")))).join();
            first.append(List.of(encodeValues(partition, List.of("aborted")))).join();

            limited.log.fenceWriters(List.of("writer"), List.of("results")).join();

            assertFails(first.commit(List.of()), Reason.FENCED, "writer");
            limited.log
                    .openWriter("writer")
                    .join()
                    .commit(List.of(encodeValues(partition, List.of("second"))))
                    .join();
            assertThat(limited.readValues(partition)).containsExactly("first", "second");
        }
    }

    @Test
    void namesATransactionTimeoutThatIsTooLow(@TempDir Path directory) {
        try (BrokerCluster limited = startWithTransactionTimeout(directory, 1000)) {
            assertFails(
                    limited.log.openWriter("writer"), Reason.REFUSED, "transaction.max.timeout.ms to at least 5000");
        }
    }

    private static BrokerCluster startWithTransactionTimeout(Path directory, int maxMillis) {
        return new BrokerCluster(List.of(BrokerSettings.forLoopback(directory, 1)
                .getFirst()
                .withProperties(Map.of("transaction.max.timeout.ms", Integer.toString(maxMillis)))));
    }

    @Test
    void neverChangesARequestedRetention() {
        assertFails(
                cluster.log.createTopic("brief", 1, Map.of("retention.ms", "1")),
                Reason.REFUSED,
                "brief",
                "retention.ms=1");
    }

    @Test
    void splitsBatchesThatAreTooLargeOnceUncompressed() {
        LogPartition partition = cluster.createPartition("results");
        List<String> values = IntStream.range(0, 30_000)
                .mapToObj(index -> index + "x".repeat(500))
                .toList();
        LogWriter writer = cluster.log.openWriter("results").join();
        for (long start : List.of(0L, 30_001L)) {
            assertThat(writer.commit(List.of(encodeValues(partition, values))).join())
                    .containsEntry(partition, new OffsetRange(start, start + values.size()));
        }
        assertThat(cluster.readValues(partition))
                .isEqualTo(Collections.nCopies(2, values).stream()
                        .flatMap(List::stream)
                        .toList());
        assertThatThrownBy(writer.commit(List.of(encodeValues(partition, List.of("small", "x".repeat(3 << 20)))))::join)
                .cause()
                .hasFieldOrPropertyWithValue("reason", Reason.REFUSED)
                .hasFieldOrPropertyWithValue("topic", "results");
    }
}
