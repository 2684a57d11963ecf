package io.bullpen.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.bullpen.broker.Broker;
import io.bullpen.broker.BrokerSettings;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.PartitionScanner;
import io.bullpen.kafka.client.BrokerHealth;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Real brokers in this process, with the service under test and the stock clients that it is compared with. */
final class BrokerCluster implements AutoCloseable {
    final KafkaLogService log;
    private final List<BrokerSettings> settings;
    private final Map<Integer, Broker> brokers = new ConcurrentHashMap<>();

    BrokerCluster(List<BrokerSettings> settings) {
        this(settings, settings.size());
    }

    /** Starts only the first {@code startedCount} brokers. */
    BrokerCluster(List<BrokerSettings> settings, int startedCount) {
        this.settings = settings;
        runForEachBroker(id -> {
            if (id < startedCount) {
                startBroker(id);
            }
        });
        log = openService(Map.of());
    }

    static void assertFails(CompletableFuture<?> future, LogException.Reason reason, String... messageParts) {
        assertThatThrownBy(future::join)
                .cause()
                .hasMessageContainingAll(messageParts)
                .isInstanceOfSatisfying(
                        LogException.class,
                        failure -> assertThat(failure.getReason()).isEqualTo(reason));
    }

    void startBroker(int id) {
        brokers.put(id, Broker.start(settings.get(id)));
    }

    void stopBroker(int id) {
        Optional.ofNullable(brokers.remove(id)).ifPresent(Broker::close);
    }

    KafkaLogService openService(Map<String, String> properties) {
        return new KafkaLogService(
                getAddresses(), properties, new RetryPolicy(Duration.ofSeconds(60), Duration.ofMillis(300)));
    }

    /** Returns a session that the calling thread uses directly. */
    BrokerSession openSession() {
        return openSession(MemoryPool.NONE);
    }

    BrokerSession openSession(MemoryPool responseMemory) {
        var configuration = new AdminClientConfig(addAddresses(Map.of()));
        return new BrokerSession(
                configuration,
                new RetryPolicy(Duration.ofSeconds(60), Duration.ofSeconds(5)),
                new BrokerHealth(configuration),
                responseMemory,
                _ -> {});
    }

    /** Returns when every broker has applied the changes that the controller has acknowledged. */
    void awaitMetadata() {
        // A broker applies metadata in order, so it has those changes once it has a later topic.
        createPartition("later-" + Uuid.randomUuid());
    }

    Admin openAdmin() {
        return Admin.create(addAddresses(Map.of()));
    }

    KafkaProducer<String, String> openStockProducer(Map<String, Object> properties) {
        return new KafkaProducer<>(addAddresses(properties), new StringSerializer(), new StringSerializer());
    }

    Map<String, Object> addAddresses(Map<String, Object> properties) {
        Map<String, Object> result = new HashMap<>(properties);
        result.put("bootstrap.servers", getAddresses());
        return result;
    }

    Map<String, String> readSettings(String topic) throws Exception {
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (var admin = openAdmin()) {
            return admin.describeConfigs(List.of(resource)).all().get().get(resource).entries().stream()
                    .collect(Collectors.toMap(ConfigEntry::name, entry -> String.valueOf(entry.value())));
        }
    }

    List<LogPartition> createPartitions(String topic, int partitionCount) {
        log.createTopic(topic, partitionCount, Map.of()).join();
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> new LogPartition(topic, index))
                .toList();
    }

    LogPartition createPartition(String topic) {
        return createPartitions(topic, 1).getFirst();
    }

    /** Returns the committed records, after asserting that the stock consumer reads the same. */
    List<TestRecord> readAndCompare(LogPartition partition) {
        List<TestRecord> records = new ArrayList<>();
        PartitionScanner.scanAll(log, Runnable::run, partition, cursor -> records.add(TestRecord.copyOf(cursor)))
                .join();
        assertThat(records).isEqualTo(readWithStockConsumer(partition));
        return records;
    }

    List<String> readValues(LogPartition partition) {
        return readAndCompare(partition).stream().map(TestRecord::value).toList();
    }

    @Override
    public void close() {
        log.close();
        runForEachBroker(this::stopBroker);
    }

    private List<TestRecord> readWithStockConsumer(LogPartition partition) {
        long endOffset =
                log.listOffsets(partition.topic()).join().get(partition.index()).end();
        var properties = addAddresses(
                Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest", "fetch.max.wait.ms", 10));
        List<TestRecord> records = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            TopicPartition assigned = new TopicPartition(partition.topic(), partition.index());
            consumer.assign(List.of(assigned));
            while (consumer.position(assigned) < endOffset) {
                consumer.poll(Duration.ofMillis(20)).forEach(record -> records.add(TestRecord.copyOf(record)));
            }
        }
        return records;
    }

    private String getAddresses() {
        return settings.stream().map(BrokerSettings::getAddress).collect(Collectors.joining(","));
    }

    private void runForEachBroker(IntConsumer action) {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            settings.stream()
                    .map(broker -> CompletableFuture.runAsync(() -> action.accept(broker.id()), executor))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}
