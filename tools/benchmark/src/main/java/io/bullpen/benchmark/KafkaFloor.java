package io.bullpen.benchmark;

import io.bullpen.environment.log.LogService;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Measures the least latency that the brokers allow under their current load. Kafka's own producer commits one record to
 * a partition of every broker, and the time ends when a {@code read_committed} consumer has received all of them.
 */
final class KafkaFloor implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(200);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final KafkaTarget kafka;
    private final LogService log;

    /** The name of the topic, and the transactional ID. */
    private final String name;

    private final Histogram latenciesMillis = new Histogram(3);
    private final CompletableFuture<Void> measurement;
    private volatile boolean recording;
    private volatile boolean closed;

    /** Starts the clients, whose transactions are not recorded yet. */
    KafkaFloor(KafkaTarget kafka, LogService log) {
        this.kafka = kafka;
        this.log = log;
        name = kafka.namespace().prefix() + ".latency-floor";
        int brokerCount;
        try (Admin admin = Admin.create(buildProperties(Map.of()))) {
            brokerCount = admin.describeCluster()
                    .nodes()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .size();
        }
        log.createTopic(name, brokerCount, Map.of()).join();
        List<TopicPartition> partitions = IntStream.range(0, brokerCount)
                .mapToObj(partition -> new TopicPartition(name, partition))
                .toList();
        measurement = CompletableFuture.runAsync(
                () -> runTransactions(partitions),
                Thread.ofPlatform().name("latency-floor").daemon()::start);
    }

    void setRecording(boolean recording) {
        this.recording = recording;
    }

    /** The result may be read only after {@link #close}. */
    Histogram getLatenciesMillis() {
        return latenciesMillis;
    }

    @Override
    public void close() {
        closed = true;
        measurement.join();
        log.deleteTopic(name).join();
    }

    private void runTransactions(List<TopicPartition> partitions) {
        try (var producer = new KafkaProducer<>(
                        buildProperties(Map.of(
                                ProducerConfig.TRANSACTIONAL_ID_CONFIG, name, ProducerConfig.LINGER_MS_CONFIG, 0)),
                        new ByteArraySerializer(),
                        new ByteArraySerializer());
                var consumer = new KafkaConsumer<>(
                        buildProperties(Map.of(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed")),
                        new ByteArrayDeserializer(),
                        new ByteArrayDeserializer())) {
            producer.initTransactions();
            consumer.assign(partitions);
            // Resolves the positions before the first record is written.
            partitions.forEach(consumer::position);
            while (!closed) {
                long startNanos = System.nanoTime();
                producer.beginTransaction();
                for (TopicPartition partition : partitions) {
                    var _ = producer.send(new ProducerRecord<>(name, partition.partition(), null, new byte[0]));
                }
                producer.commitTransaction();
                int receivedCount = 0;
                while (receivedCount < partitions.size() && !closed) {
                    receivedCount += consumer.poll(POLL_TIMEOUT).count();
                }
                if (recording && !closed) {
                    latenciesMillis.recordValue(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
                }
                LockSupport.parkNanos(INTERVAL.toNanos());
            }
        }
    }

    private Map<String, Object> buildProperties(Map<String, Object> specific) {
        Map<String, Object> properties = new HashMap<>(kafka.clientProperties());
        properties.put(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG, kafka.addresses());
        properties.putAll(specific);
        return properties;
    }
}
