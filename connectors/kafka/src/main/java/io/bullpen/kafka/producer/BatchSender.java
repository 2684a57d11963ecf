package io.bullpen.kafka.producer;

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
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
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

    private static final int MAX_REQUEST_BYTES = 4 << 20;
    private static final short ALL_REPLICAS = -1;

    private final BrokerSession session;
    private final ProducerIdentity producer;
    private final Map<LogPartition, Integer> nextSequences = new HashMap<>();

    private record Delivery(LogPartition partition, Uuid topicId, OutgoingBatch batch, int sequence) {}

    /** A request holds at most one batch of each partition. */
    private static final class Request {
        final Node broker;
        final List<Delivery> deliveries = new ArrayList<>();
        int byteCount;

        Request(Node broker) {
            this.broker = broker;
        }
    }

    public BatchSender(BrokerSession session, ProducerIdentity producer) {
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
        Map<LogPartition, ApiException> failures = new LinkedHashMap<>();
        for (int index = 0; index < calls.size(); index++) {
            for (Delivery delivery : requests.get(index).deliveries) {
                if (!failures.containsKey(delivery.partition())) {
                    try {
                        acknowledgeDelivery(delivery, readBaseOffset(calls.get(index), delivery), pending, offsets);
                    } catch (RetriableException e) {
                        failures.put(delivery.partition(), e);
                    }
                }
            }
        }
        if (!failures.isEmpty()) {
            throw failures.values().iterator().next();
        }
    }

    private List<Request> planRequests(Map<LogPartition, Deque<OutgoingBatch>> pending) {
        session.getMetadata().loadLeaders(pending.keySet());
        Map<Node, List<Request>> requestsByBroker = new LinkedHashMap<>();
        pending.forEach((partition, batches) -> {
            PartitionLeader leader = session.getMetadata().getLeader(partition);
            planPartition(
                    partition,
                    batches,
                    leader,
                    requestsByBroker.computeIfAbsent(leader.broker(), _ -> new ArrayList<>()));
        });
        return requestsByBroker.values().stream().flatMap(List::stream).toList();
    }

    private void planPartition(
            LogPartition partition, Deque<OutgoingBatch> batches, PartitionLeader leader, List<Request> requests) {
        // A broker that does not know the producer may accept any sequence number. If it refused the first batch and
        // accepted the second, they would be reordered, so the first one travels alone.
        int batchCount = nextSequences.containsKey(partition) ? Math.min(batches.size(), MAX_BATCHES_IN_FLIGHT) : 1;
        int sequence = nextSequences.getOrDefault(partition, 0);
        Iterator<OutgoingBatch> iterator = batches.iterator();
        for (int index = 0; batchCount > 0; index++) {
            if (index == requests.size()) {
                requests.add(new Request(leader.broker()));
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
        return new BrokerCall(request.broker, ProduceRequest.builder(data, producer.legacyProtocol()));
    }

    private static long readBaseOffset(BrokerCall call, Delivery delivery) {
        var topics = call.getResponse(ProduceResponse.class).data().responses();
        // Brokers before 4.1 answer by topic name, and later ones by topic ID.
        var topic = Objects.requireNonNullElseGet(
                topics.find("", delivery.topicId()),
                () -> topics.find(delivery.partition().topic(), Uuid.ZERO_UUID));
        for (PartitionProduceResponse response : topic.partitionResponses()) {
            if (response.index() == delivery.partition().index()) {
                Errors error = Errors.forCode(response.errorCode());
                if (error != Errors.NONE) {
                    throw LogErrors.createTopicError(
                            error,
                            delivery.partition().topic(),
                            "partition %s refused a batch of %d bytes: %s"
                                    .formatted(
                                            delivery.partition(),
                                            delivery.batch().buffer().limit(),
                                            Objects.requireNonNullElse(response.errorMessage(), error.message())));
                }
                return response.baseOffset();
            }
        }
        throw new IllegalStateException("the produce response omits partition " + delivery.partition());
    }

    private void acknowledgeDelivery(
            Delivery delivery,
            long baseOffset,
            Map<LogPartition, Deque<OutgoingBatch>> pending,
            Map<LogPartition, OffsetRange> offsets) {
        LogPartition partition = delivery.partition();
        Deque<OutgoingBatch> batches = Objects.requireNonNull(pending.get(partition));
        int recordCount = batches.remove().recordCount();
        if (batches.isEmpty()) {
            pending.remove(partition);
        }
        nextSequences.put(partition, DefaultRecordBatch.incrementSequence(delivery.sequence(), recordCount));
        offsets.merge(
                partition,
                new OffsetRange(baseOffset, baseOffset + recordCount),
                (first, last) -> new OffsetRange(first.start(), last.end()));
    }
}
