package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.kafka.batch.OutgoingBatch;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerCall;
import io.bullpen.kafka.client.BrokerClient;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.LogErrors;
import io.bullpen.kafka.client.PartitionLeader;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * Delivers batches exactly once and in order under one producer epoch.
 *
 * <p>It works in rounds. A round pipelines the next few batches of every partition and waits for all responses. A batch
 * that is not acknowledged is sent again with the same sequence number, together with its successors, and the broker
 * answers a duplicate with the offset of the original.
 */
public final class BatchSender {
    /** A broker recognizes duplicates among this many of a producer's latest batches in a partition. */
    private static final int MAX_BATCHES_IN_FLIGHT = 5;

    /** Each further request of a connection waits for another replication. */
    private static final int MAX_REQUEST_BYTES = 16 << 20;

    /**
     * A broker serves the requests of one connection one at a time, so a cluster with fewer brokers gets several connections to each.
     * More would only cause retries: of two requests of one transaction that wait for its verification, a broker refuses the first.
     */
    private static final int MIN_PARALLEL_REQUESTS = 8;
    /** A broker gets another connection for this much work. */
    private static final int MIN_CONNECTION_BYTES = 512 << 10;
    /** An append costs a broker as much as this many bytes of a batch do. */
    private static final int APPEND_BYTES = 2 << 10;

    private static final short ALL_REPLICAS = -1;

    private final BrokerSession session;
    private final ProducerIdentity producer;
    private final ObjIntConsumer<String> sizeListener;
    private final Map<LogPartition, Integer> nextSequences = new HashMap<>();

    private record Delivery(LogPartition partition, Uuid topicId, OutgoingBatch batch, int sequence) {}

    /** A request holds at most one batch of each partition. */
    private static final class Request {
        final Node broker;
        final int connectionIndex;
        final List<Delivery> deliveries = new ArrayList<>();
        int byteCount;

        Request(Node broker, int connectionIndex) {
            this.connectionIndex = connectionIndex;
            this.broker = broker;
        }
    }

    public BatchSender(BrokerSession session, ProducerIdentity producer) {
        this(session, producer, (_, _) -> {});
    }

    /** When a topic refuses a batch as too large, {@code sizeListener} gets the uncompressed size to try instead. */
    public BatchSender(BrokerSession session, ProducerIdentity producer, ObjIntConsumer<String> sizeListener) {
        this.sizeListener = sizeListener;
        this.session = session;
        this.producer = producer;
    }

    /** Empties {@code pending}, and returns the offsets that each partition's batches span. */
    public Map<LogPartition, OffsetRange> sendBatches(Map<LogPartition, Deque<OutgoingBatch>> pending) {
        Map<LogPartition, OffsetRange> offsets = new LinkedHashMap<>();
        while (!pending.isEmpty()) {
            session.runWithRetries(() -> sendRound(pending, offsets));
        }
        return offsets;
    }

    private void sendRound(Map<LogPartition, Deque<OutgoingBatch>> pending, Map<LogPartition, OffsetRange> offsets) {
        List<Request> requests = planRequests(pending);
        List<BrokerCall> calls = requests.stream().map(this::buildCall).toList();
        session.getClient().executeCalls(calls);
        // Only a partition's first failure has a meaning: it makes the following batches fail as out of order.
        Set<LogPartition> failedPartitions = new HashSet<>();
        List<RetriableException> failures = new ArrayList<>();
        Iterator<BrokerCall> nextCalls = calls.iterator();
        LogException.collectRefusals(requests, request -> {
            BrokerCall call = nextCalls.next();
            LogException.collectRefusals(request.deliveries, delivery -> {
                try {
                    if (!failedPartitions.contains(delivery.partition())
                            && !tryAcknowledge(delivery, findResponse(call, delivery), pending, offsets)) {
                        failedPartitions.add(delivery.partition());
                    }
                } catch (RetriableException e) {
                    failedPartitions.add(delivery.partition());
                    failures.add(e);
                }
            });
        });
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }

    private List<Request> planRequests(Map<LogPartition, Deque<OutgoingBatch>> pending) {
        List<Request> all = new ArrayList<>();
        var partitionsByLeader = session.getMetadata().groupByLeader(pending.keySet());
        int maxConnectionCount = Math.max(1, MIN_PARALLEL_REQUESTS / partitionsByLeader.size());
        for (List<LogPartition> partitions : partitionsByLeader.values()) {
            long[] weights = partitions.stream()
                    .mapToLong(partition -> APPEND_BYTES
                            + Objects.requireNonNull(pending.get(partition)).stream()
                                    .mapToLong(batch -> batch.buffer().limit())
                                    .sum())
                    .toArray();
            long totalWeight = LongStream.of(weights).sum();
            int connectionCount = Math.clamp(totalWeight / MIN_CONNECTION_BYTES, 1, maxConnectionCount);
            Map<Integer, List<Request>> requestsByConnection = new TreeMap<>();
            long precedingWeight = 0;
            for (int index = 0; index < weights.length; index++) {
                int connection = (int) (precedingWeight * connectionCount / totalWeight);
                precedingWeight += weights[index];
                LogPartition partition = partitions.get(index);
                planPartition(
                        partition,
                        Objects.requireNonNull(pending.get(partition)),
                        connection,
                        requestsByConnection.computeIfAbsent(connection, _ -> new ArrayList<>()));
            }
            requestsByConnection.values().forEach(all::addAll);
        }
        return all;
    }

    private void planPartition(
            LogPartition partition, Deque<OutgoingBatch> batches, int connectionIndex, List<Request> requests) {
        PartitionLeader leader = session.getMetadata().getLeader(partition);
        // A broker that does not know the producer may accept any sequence number. If it refused the first batch and
        // accepted the second, they would be reordered, so the first one travels alone.
        int batchCount = nextSequences.containsKey(partition) ? Math.min(batches.size(), MAX_BATCHES_IN_FLIGHT) : 1;
        int sequence = nextSequences.getOrDefault(partition, 0);
        Iterator<OutgoingBatch> iterator = batches.iterator();
        for (int index = 0; batchCount > 0; index++) {
            if (index == requests.size()) {
                requests.add(new Request(leader.broker(), connectionIndex));
            }
            Request request = requests.get(index);
            if (request.byteCount < MAX_REQUEST_BYTES) {
                OutgoingBatch batch = iterator.next();
                request.deliveries.add(new Delivery(partition, leader.topicId(), batch, sequence));
                request.byteCount += batch.buffer().limit();
                sequence = DefaultRecordBatch.incrementSequence(sequence, batch.recordCount());
                batchCount--;
            }
        }
    }

    private BrokerCall buildCall(Request request) {
        ProduceRequestData data = new ProduceRequestData()
                .setAcks(ALL_REPLICAS)
                .setTimeoutMs(BrokerClient.REQUEST_TIMEOUT_MILLIS)
                .setTransactionalId(producer.transactionalId());
        for (Delivery delivery : request.deliveries) {
            TopicProduceData topic = data.topicData().find(delivery.partition().topic(), delivery.topicId());
            if (topic == null) {
                topic = new TopicProduceData()
                        .setName(delivery.partition().topic())
                        .setTopicId(delivery.topicId());
                data.topicData().add(topic);
            }
            topic.partitionData()
                    .add(new PartitionProduceData()
                            .setIndex(delivery.partition().index())
                            .setRecords(delivery.batch().sealRecords(producer, delivery.sequence())));
        }
        return new BrokerCall(
                request.broker, ProduceRequest.builder(data, producer.legacyProtocol()), request.connectionIndex);
    }

    private static PartitionProduceResponse findResponse(BrokerCall call, Delivery delivery) {
        var topics = call.getResponse(ProduceResponse.class).data().responses();
        // Brokers before 4.1 answer by topic name, and later ones by topic ID.
        var topic = Objects.requireNonNullElseGet(
                topics.find("", delivery.topicId()),
                () -> topics.find(delivery.partition().topic(), Uuid.ZERO_UUID));
        for (PartitionProduceResponse response : topic.partitionResponses()) {
            if (response.index() == delivery.partition().index()) {
                return response;
            }
        }
        throw new IllegalStateException("the produce response omits partition " + delivery.partition());
    }

    /** Returns false if the batch was too large and has been split, and throws for any other error. */
    private boolean tryAcknowledge(
            Delivery delivery,
            PartitionProduceResponse response,
            Map<LogPartition, Deque<OutgoingBatch>> pending,
            Map<LogPartition, OffsetRange> offsets) {
        LogPartition partition = delivery.partition();
        Deque<OutgoingBatch> batches = Objects.requireNonNull(pending.get(partition));
        Errors error = Errors.forCode(response.errorCode());
        // The limit applies after the broker has converted the batch to the topic's codec, so only it knows the size.
        if ((error == Errors.MESSAGE_TOO_LARGE || error == Errors.RECORD_LIST_TOO_LARGE)
                && delivery.batch().recordCount() > 1) {
            OutgoingBatch.Halves halves = batches.remove().splitRecords();
            halves.batches().reversed().forEach(batches::addFirst);
            sizeListener.accept(partition.topic(), halves.uncompressedBytes() / 2);
            return false;
        }
        if (error != Errors.NONE) {
            throw LogErrors.createTopicError(
                    error,
                    partition.topic(),
                    "partition %s refused a batch of %d bytes: %s"
                            .formatted(
                                    partition,
                                    delivery.batch().buffer().limit(),
                                    Objects.requireNonNullElse(response.errorMessage(), error.message())));
        }
        long baseOffset = response.baseOffset();
        int recordCount = batches.remove().recordCount();
        if (batches.isEmpty()) {
            pending.remove(partition);
        }
        nextSequences.put(partition, DefaultRecordBatch.incrementSequence(delivery.sequence(), recordCount));
        offsets.merge(
                partition,
                new OffsetRange(baseOffset, baseOffset + recordCount),
                (first, last) -> new OffsetRange(first.start(), last.end()));
        return true;
    }
}
