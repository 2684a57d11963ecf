package io.bullpen.broker;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Loads a broker through Kafka's own clients, and appends each record that was acknowledged or read to a history file.
 * After a crash, it finds those that the broker has lost. The history must be on storage that survives the crash.
 */
record DurabilityProbe(String address, Path historyFile) {
    static final String COMPACTED_TOPIC = "probe.compacted";

    private static final String TRANSACTIONAL_TOPIC = "probe.transactional";
    private static final String ACKS_ONE_TOPIC = "probe.acks-one";
    private static final List<String> TOPICS =
            List.of("probe.acks-all", ACKS_ONE_TOPIC, COMPACTED_TOPIC, TRANSACTIONAL_TOPIC);
    private static final int PARTITION_COUNT = 4;
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
    private static final String VALUE = "v".repeat(10_000);

    /** The key of records that compaction may remove, which moves the others within their segment. */
    private static final String REPEATED_KEY = "repeated";

    private static final String ABORTED_KEY = "aborted";

    /** Takes {@code write|check HOST:PORT HISTORY_FILE}. Writing continues until the process is killed. */
    public static void main(String[] arguments) throws Exception {
        var probe = new DurabilityProbe(arguments[1], Path.of(arguments[2]));
        if (arguments[0].equals("write")) {
            probe.writeAndRead(Integer.MAX_VALUE);
            return;
        }
        Map<String, Long> lostCounts = probe.countLostRecords();
        System.out.printf("checked=%d lost=%s%n", probe.readHistory().size(), lostCounts);
        System.exit(lostCounts.isEmpty() ? 0 : 1);
    }

    /** Writes {@code roundCount} times to every partition, while a consumer reads. */
    void writeAndRead(int roundCount) throws Exception {
        createTopics();
        try (var history = new PrintStream(
                        new FileOutputStream(historyFile.toFile(), true), true, StandardCharsets.UTF_8);
                var threads = Executors.newCachedThreadPool()) {
            List<Future<Integer>> writers = TOPICS.stream()
                    .map(topic -> threads.submit(() -> writeRounds(topic, roundCount, history)))
                    .toList();
            readUntil(() -> writers.stream().allMatch(Future::isDone), history);
            for (Future<Integer> writer : writers) {
                writer.get();
            }
        }
    }

    /** Counts the missing records of the history by topic. Fails if an aborted record is visible. */
    Map<String, Long> countLostRecords() throws IOException {
        Set<String> missing = readHistory();
        try (var producer = openProducer(TRANSACTIONAL_TOPIC);
                var consumer = openConsumer()) {
            // Ends the transaction that the crash interrupted.
            producer.initTransactions();
            Map<TopicPartition, Long> ends = consumer.endOffsets(consumer.assignment());
            while (ends.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                long positionSum = sumPositions(consumer);
                var records = consumer.poll(STALL_TIMEOUT);
                if (sumPositions(consumer) == positionSum) {
                    // No consumer passes a segment that has lost its end, if its successor is empty.
                    break;
                }
                for (var record : records) {
                    String line = formatRecord(record.topic(), record.partition(), record.offset(), record.key());
                    if (record.key().equals(ABORTED_KEY) || !record.value().equals(VALUE)) {
                        throw new AssertionError("unexpected record " + line);
                    }
                    missing.remove(line);
                }
            }
        }
        return missing.stream()
                .collect(Collectors.groupingBy(line -> line.split(" ", 2)[0], TreeMap::new, Collectors.counting()));
    }

    Set<String> readHistory() throws IOException {
        return new HashSet<>(Files.readAllLines(historyFile));
    }

    private void createTopics() throws Exception {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", address))) {
            Set<String> existing = admin.listTopics().names().get();
            List<NewTopic> topics = TOPICS.stream()
                    .filter(topic -> !existing.contains(topic))
                    .map(topic -> new NewTopic(topic, PARTITION_COUNT, (short) 1)
                            .configs(Map.of(
                                    "segment.bytes",
                                    Integer.toString(1 << 20),
                                    "cleanup.policy",
                                    topic.equals(COMPACTED_TOPIC) ? "compact" : "delete")))
                    .toList();
            admin.createTopics(topics).all().get();
        }
    }

    /** Every third round writes records that need not remain readable. */
    private int writeRounds(String topic, int roundCount, PrintStream history) throws Exception {
        boolean transactional = topic.equals(TRANSACTIONAL_TOPIC);
        try (var producer = openProducer(topic)) {
            if (transactional) {
                producer.initTransactions();
            }
            for (int round = 1; round <= roundCount; round++) {
                boolean permanent = round % 3 != 0;
                String temporaryKey = transactional ? ABORTED_KEY : REPEATED_KEY;
                if (transactional) {
                    producer.beginTransaction();
                }
                List<String> lines =
                        sendRound(producer, topic, permanent ? UUID.randomUUID().toString() : temporaryKey);
                if (transactional && permanent) {
                    producer.commitTransaction();
                } else if (transactional) {
                    producer.abortTransaction();
                }
                if (permanent) {
                    lines.forEach(history::println);
                }
            }
        }
        return roundCount;
    }

    private static List<String> sendRound(KafkaProducer<String, String> producer, String topic, String key)
            throws Exception {
        List<Future<RecordMetadata>> results = IntStream.range(0, PARTITION_COUNT)
                .mapToObj(partition -> producer.send(new ProducerRecord<>(topic, partition, key, VALUE)))
                .toList();
        List<String> lines = new ArrayList<>();
        for (Future<RecordMetadata> result : results) {
            lines.add(formatRecord(topic, result.get().partition(), result.get().offset(), key));
        }
        return lines;
    }

    private void readUntil(BooleanSupplier finished, PrintStream history) {
        try (var consumer = openConsumer()) {
            consumer.seekToEnd(consumer.assignment());
            while (!finished.getAsBoolean()) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    if (!record.key().equals(REPEATED_KEY)) {
                        history.println(
                                formatRecord(record.topic(), record.partition(), record.offset(), record.key()));
                    }
                }
            }
        }
    }

    private KafkaProducer<String, String> openProducer(String topic) {
        Map<String, Object> properties = new HashMap<>(Map.of("bootstrap.servers", address));
        properties.put("acks", topic.equals(ACKS_ONE_TOPIC) ? "1" : "all");
        if (topic.equals(TRANSACTIONAL_TOPIC)) {
            properties.put("transactional.id", "probe");
        }
        return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    }

    private KafkaConsumer<String, String> openConsumer() {
        var consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        address,
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(TOPICS.stream()
                .flatMap(topic ->
                        IntStream.range(0, PARTITION_COUNT).mapToObj(index -> new TopicPartition(topic, index)))
                .toList());
        return consumer;
    }

    private static long sumPositions(KafkaConsumer<String, String> consumer) {
        return consumer.assignment().stream().mapToLong(consumer::position).sum();
    }

    private static String formatRecord(String topic, int partition, long offset, String key) {
        return topic + " " + partition + " " + offset + " " + key;
    }
}
