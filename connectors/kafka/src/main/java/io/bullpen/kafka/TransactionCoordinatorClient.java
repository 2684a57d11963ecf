package io.bullpen.kafka;

import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerSession;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.jspecify.annotations.Nullable;

/**
 * Obtains producer identities, with version 2 of Kafka's transaction protocol. In that version brokers add partitions
 * to a transaction by themselves, and each transaction has its own epoch, so a delayed request cannot enter a later one.
 */
final class TransactionCoordinatorClient {
    /** Recovery fences a failed writer and does not wait for this, so it can be long enough for a slow commit. */
    private static final int TRANSACTION_TIMEOUT_MILLIS = 60_000;

    private static final int REQUIRED_TRANSACTION_VERSION = 2;

    /** About half a second of retries. A deposed coordinator that is cut off reports a busy transaction forever. */
    private static final int MAX_BUSY_RESPONSE_COUNT = 13;

    /** After these errors no partition has been added. The produce request then reports which one is the cause. */
    private static final Set<Errors> PARTITION_ERRORS = Set.of(
            Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.TOPIC_AUTHORIZATION_FAILED, Errors.OPERATION_NOT_ATTEMPTED);

    private final BrokerSession session;
    private final @Nullable String transactionalId;
    private @Nullable Node coordinator;

    TransactionCoordinatorClient(BrokerSession session, @Nullable String transactionalId) {
        this.session = session;
        this.transactionalId = transactionalId;
    }

    static InitProducerIdRequest.Builder buildInitRequest(@Nullable String transactionalId) {
        return new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(TRANSACTION_TIMEOUT_MILLIS));
    }

    static Map<String, Node> findCoordinators(BrokerSession session, List<String> transactionalIds) {
        var request = new FindCoordinatorRequestData()
                .setKeyType(CoordinatorType.TRANSACTION.id())
                .setCoordinatorKeys(transactionalIds);
        Map<String, Node> coordinators = new HashMap<>();
        for (var found : session.callAnyBroker(
                        new FindCoordinatorRequest.Builder(request), FindCoordinatorResponse.class)
                .coordinators()) {
            Errors.forCode(found.errorCode()).maybeThrow();
            coordinators.put(found.key(), new Node(found.nodeId(), found.host(), found.port()));
        }
        return coordinators;
    }

    /** Returns a new identity, after ending the open transaction of any earlier one. */
    ProducerIdentity initializeProducer() {
        var response = callCoordinator(buildInitRequest(transactionalId), InitProducerIdResponse.class)
                .data();
        int version = session.getClient().getFeatureLevel("transaction.version");
        if (transactionalId != null && version < REQUIRED_TRANSACTION_VERSION) {
            throw new LogException(
                    Reason.REFUSED,
                    "the Kafka cluster has transaction.version=" + version
                            + ", but exactly-once output needs 2; on Kafka 4.0 or later, run kafka-features.sh upgrade --feature transaction.version=2",
                    null);
        }
        return new ProducerIdentity(transactionalId, response.producerId(), response.producerEpoch());
    }

    /**
     * Begins a transaction with all of its {@code partitions}, in one replicated write. Without this, each leader adds its
     * own partitions, and the coordinator writes those additions one after another.
     */
    void addPartitions(ProducerIdentity producer, Collection<LogPartition> partitions) {
        List<TopicPartition> added = partitions.stream()
                .map(partition -> new TopicPartition(partition.topic(), partition.index()))
                .toList();
        var _ = callCoordinator(
                AddPartitionsToTxnRequest.Builder.forClient(transactionalId, producer.id(), producer.epoch(), added),
                AddPartitionsToTxnResponse.class);
    }

    /**
     * Returns the identity for the next transaction: the next epoch or, when the 16-bit epoch is exhausted, a new
     * producer ID. The coordinator answers a repeated request with the outcome of the first.
     */
    ProducerIdentity commitTransaction(ProducerIdentity producer) {
        var request = new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producer.id())
                .setProducerEpoch(producer.epoch())
                .setCommitted(true);
        var response = callCoordinator(
                        new EndTxnRequest.Builder(request, /* isTransactionV2Enabled= */ true), EndTxnResponse.class)
                .data();
        return new ProducerIdentity(transactionalId, response.producerId(), response.producerEpoch());
    }

    private <R extends AbstractResponse> R callCoordinator(AbstractRequest.Builder<?> request, Class<R> responseType) {
        AtomicInteger busyResponseCount = new AtomicInteger();
        return session.callWithRetries(() -> {
            boolean cached = coordinator != null;
            Node broker = coordinator == null ? findCoordinator() : coordinator;
            // Any other failure than a briefly busy transaction makes the next attempt look the coordinator up again.
            coordinator = null;
            R response = session.getClient().executeCall(broker, request, responseType);
            if (cached && response.errorCounts().containsKey(Errors.INVALID_TXN_STATE)) {
                // A deposed coordinator that is cut off from its successor has not seen the transaction begin.
                throw Errors.NOT_COORDINATOR.exception();
            }
            if (response.errorCounts().containsKey(Errors.CONCURRENT_TRANSACTIONS)) {
                if (busyResponseCount.incrementAndGet() > MAX_BUSY_RESPONSE_COUNT) {
                    // Unlike a busy transaction, this failure makes the next lookup ask another broker.
                    throw Errors.NOT_COORDINATOR.exception(
                            "broker " + broker.id() + " keeps reporting a busy transaction");
                }
                coordinator = broker;
            }
            response.errorCounts().keySet().stream()
                    .filter(error -> !PARTITION_ERRORS.contains(error))
                    .forEach(Errors::maybeThrow);
            coordinator = broker;
            return response;
        });
    }

    private Node findCoordinator() {
        return transactionalId == null
                ? session.getMetadata().getAnyBroker()
                : Objects.requireNonNull(
                        findCoordinators(session, List.of(transactionalId)).get(transactionalId));
    }
}
