package io.bullpen.faults.history;

import io.bullpen.data.ByteSlice;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.reference.store.CommittedRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** A {@code read_committed} consumer that appends what it receives to a history. */
public final class RecordingConsumer implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final KafkaConsumer<byte[], byte[]> consumer;
    private final LogHistory history;
    private final Queue<TopicPartition> addedPartitions = new ConcurrentLinkedQueue<>();
    private final Map<TopicPartition, Long> positions = new ConcurrentHashMap<>();
    private final Map<TopicPartition, byte[]> lastValues = new ConcurrentHashMap<>();
    private final ClientLoop loop;

    public RecordingConsumer(KafkaClients clients, LogHistory history) {
        this.history = history;
        consumer = clients.createConsumer();
        loop = new ClientLoop("consumer", Duration.ofMillis(2), this::pollRecords);
    }

    /** Reads, from offset 0, those of the first {@code partitionCount} partitions that it does not read yet. */
    public void followTopic(String topic, int partitionCount) {
        for (int index = 0; index < partitionCount; index++) {
            TopicPartition partition = new TopicPartition(topic, index);
            if (positions.putIfAbsent(partition, 0L) == null) {
                history.registerPartition(new LogPartition(topic, index));
                addedPartitions.add(partition);
            }
        }
    }

    /** Returns the next offset of every followed partition. */
    public Map<TopicPartition, Long> copyPositions() {
        return Map.copyOf(positions);
    }

    public Optional<ByteSlice> findLastValue(String topic, int partition) {
        return Optional.ofNullable(lastValues.get(new TopicPartition(topic, partition)))
                .map(ByteSlice::of);
    }

    @Override
    public void close() {
        try (consumer) {
            loop.close();
        }
    }

    private void pollRecords() {
        assignAddedPartitions();
        if (consumer.assignment().isEmpty()) {
            return;
        }
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_INTERVAL);
        long arrivalMillis = System.currentTimeMillis();
        for (TopicPartition partition : records.partitions()) {
            PartitionHistory target = getHistory(partition);
            for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                target.appendRecord(
                        new CommittedRecord(
                                record.offset(), record.timestamp(), record.key(), record.value(), Map.of()),
                        arrivalMillis);
            }
            lastValues.put(partition, records.records(partition).getLast().value());
        }
        records.nextOffsets().forEach((partition, next) -> {
            getHistory(partition).advanceEndOffset(next.offset());
            positions.put(partition, next.offset());
        });
    }

    private PartitionHistory getHistory(TopicPartition partition) {
        return history.registerPartition(new LogPartition(partition.topic(), partition.partition()));
    }

    private void assignAddedPartitions() {
        List<TopicPartition> added = new ArrayList<>();
        while (!addedPartitions.isEmpty()) {
            added.add(addedPartitions.remove());
        }
        if (!added.isEmpty()) {
            consumer.assign(Stream.concat(consumer.assignment().stream(), added.stream())
                    .toList());
            added.forEach(partition -> consumer.seek(partition, 0));
        }
    }
}
