package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogException.Reason;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.kafka.batch.ProducerIdentity;
import io.bullpen.kafka.client.BrokerClient;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.LogErrors;
import io.bullpen.kafka.client.MissingPartitionException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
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
import org.apache.kafka.common.requests.TransactionResult;
import org.jspecify.annotations.Nullable;

/**
 * Obtains producer identities and ends transactions. Each transaction has an epoch of its own, so neither a delayed
 * request nor a delayed marker can affect a later one, and its sequence numbers start at zero.
 *
 * <p>With version 2 of Kafka's transaction protocol, a commit increments the epoch. But its markers have the epoch of
 * the next transaction, and before Kafka 4.2 a delayed duplicate of one commits that transaction in its partition
 * (KAFKA-19446). On such brokers, and without version 2, this client uses the legacy protocol and requests a new epoch
 * after each commit.
 */
public final class TransactionCoordinatorClient {
    /**
     * The last epoch in which a transaction begins. Before Kafka 4.3, a transaction that exhausts the epochs can block
     * its transactional ID forever (KAFKA-20090, KAFKA-20310). An abort takes up to two epochs.
     */
    private static final int MAX_EPOCH = Short.MAX_VALUE - 4;

    /** About half a second of retries. A deposed coordinator that is cut off reports a busy transaction forever. */
    private static final int MAX_BUSY_RESPONSE_COUNT = 13;

    private final BrokerSession session;
    private final @Nullable String transactionalId;
    private @Nullable Node coordinator;
    private int transactionTimeoutMillis = TransactionTimeouts.DEFAULT_MILLIS;
    private boolean hasRaisedTimeout;

    public TransactionCoordinatorClient(BrokerSession session, @Nullable String transactionalId) {
        this.session = session;
        this.transactionalId = transactionalId;
    }

    static InitProducerIdRequest.Builder buildInitRequest(@Nullable String transactionalId) {
        return new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(TransactionTimeouts.DEFAULT_MILLIS));
    }

    /**
     * Returns a request that aborts an open transaction and fences its writer, and otherwise has no effect. A coordinator compares
     * the epoch only if no transaction is open, and no writer has this one. So it cannot erase the record of an abort by timeout.
     */
    static InitProducerIdRequest.Builder buildAbortRequest(TransactionStatus status) {
        InitProducerIdRequest.Builder request = buildInitRequest(status.transactionalId());
        request.data.setProducerId(status.producerId()).setProducerEpoch(Short.MAX_VALUE);
        return request;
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
    public ProducerIdentity initializeProducer() {
        ProducerIdentity producer = requestIdentity(buildInitRequest(transactionalId));
        if (transactionalId != null && !session.getClient().supportsVersion(ApiKeys.ADD_PARTITIONS_TO_TXN, 4)) {
            throw new LogException(
                    Reason.REFUSED,
                    "a broker lacks version 4 of the request AddPartitionsToTxn, so it does not verify transactional writes as"
                            + " exactly-once output needs; Apache Kafka has it from 3.6 on, and a Kafka-compatible broker"
                            + " without it is not supported",
                    null);
        }
        return skipLastEpochs(producer);
    }

    /**
     * Begins a transaction with all of its {@code partitions}, in one replicated write. With version 2 this is optional,
     * but each leader then adds its own partitions, and the coordinator writes those additions one after another.
     */
    public void addPartitions(ProducerIdentity producer, Collection<LogPartition> partitions) {
        List<TopicPartition> added = partitions.stream()
                .map(partition -> new TopicPartition(partition.topic(), partition.index()))
                .toList();
        var request =
                AddPartitionsToTxnRequest.Builder.forClient(transactionalId, producer.id(), producer.epoch(), added);
        var _ = callCoordinator(request, AddPartitionsToTxnResponse.class);
    }

    /**
     * Returns the argument for {@link #prepareNextTransaction}. The coordinator answers a repeated request with the
     * outcome of the first.
     */
    public ProducerIdentity commitTransaction(ProducerIdentity producer) {
        return endTransaction(producer, TransactionResult.COMMIT);
    }

    ProducerIdentity endTransaction(ProducerIdentity producer, TransactionResult result) {
        var request = new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producer.id())
                .setProducerEpoch(producer.epoch())
                .setCommitted(result.id);
        var response = callCoordinator(
                        new EndTxnRequest.Builder(request, !producer.legacyProtocol()), EndTxnResponse.class)
                .data();
        return producer.legacyProtocol()
                ? producer
                : new ProducerIdentity(
                        transactionalId, response.producerId(), response.producerEpoch(), /* legacyProtocol= */ false);
    }

    /** Returns the identity for the transaction that follows a commit. */
    public ProducerIdentity prepareNextTransaction(ProducerIdentity committed) {
        boolean needsEpoch = committed.legacyProtocol() || needsLegacyProtocol();
        return skipLastEpochs(needsEpoch ? incrementEpoch(committed, transactionTimeoutMillis) : committed);
    }

    /**
     * Raises the transaction timeout if the transaction {@code hasSeveralParts}, or once a quota has delayed a write of this
     * process. It could otherwise time out, and so would its repetition after the recovery.
     */
    public ProducerIdentity adaptTimeout(ProducerIdentity producer, boolean hasSeveralParts) {
        if (hasRaisedTimeout || !(hasSeveralParts || session.getClient().hasWriteQuota())) {
            return producer;
        }
        hasRaisedTimeout = true;
        return skipLastEpochs(incrementEpoch(producer, TransactionTimeouts.RAISED_MILLIS));
    }

    /**
     * Returns the successor of {@code producer}, which must have no open transaction. The coordinator compares the
     * epoch, so a fenced producer cannot obtain one.
     */
    ProducerIdentity incrementEpoch(ProducerIdentity producer, int timeoutMillis) {
        ProducerIdentity next = requestIdentity(new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(timeoutMillis)
                .setProducerId(producer.id())
                .setProducerEpoch(producer.epoch())));
        if (next.id() != producer.id() && producer.epoch() <= MAX_EPOCH) {
            throw new ProducerFencedException("the transactional ID has expired, so it may have been fenced");
        }
        return next;
    }

    /** When the epochs are exhausted, the coordinator assigns a new producer ID with epoch 0. */
    private ProducerIdentity skipLastEpochs(ProducerIdentity producer) {
        return producer.epoch() <= MAX_EPOCH
                ? producer
                : skipLastEpochs(incrementEpoch(producer, transactionTimeoutMillis));
    }

    private ProducerIdentity requestIdentity(InitProducerIdRequest.Builder request) {
        var response = callCoordinator(broker -> TransactionTimeouts.executeCalls(
                                session, List.of(new TransactionTimeouts.InitCall(broker, request)))
                        .getFirst()
                        .getResponse(InitProducerIdResponse.class))
                .data();
        if (TransactionTimeouts.getFlag(request.data.transactionTimeoutMs()) == 0) {
            transactionTimeoutMillis = request.data.transactionTimeoutMs();
        }
        return new ProducerIdentity(
                transactionalId, response.producerId(), response.producerEpoch(), needsLegacyProtocol());
    }

    boolean needsLegacyProtocol() {
        BrokerClient client = session.getClient();
        return client.getFeatureLevel("transaction.version") < 2
                || !client.supportsVersion(ApiKeys.WRITE_TXN_MARKERS, 2);
    }

    private <R extends AbstractResponse> R callCoordinator(AbstractRequest.Builder<?> request, Class<R> responseType) {
        return callCoordinator(broker -> session.getClient().executeCall(broker, request, responseType));
    }

    private <R extends AbstractResponse> R callCoordinator(Function<Node, R> call) {
        AtomicInteger busyResponseCount = new AtomicInteger();
        return session.callWithRetries(() -> {
            boolean cached = coordinator != null;
            Node broker = coordinator == null ? findCoordinator() : coordinator;
            // Any other failure than a briefly busy transaction makes the next attempt look the coordinator up again.
            coordinator = null;
            R response = call.apply(broker);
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
            if (response instanceof AddPartitionsToTxnResponse addition) {
                addition.errors()
                        .values()
                        .forEach(errors -> LogException.collectRefusals(
                                errors.entrySet(), error -> checkAddition(error.getKey(), error.getValue())));
            }
            response.errorCounts().keySet().forEach(Errors::maybeThrow);
            coordinator = broker;
            return response;
        });
    }

    private static void checkAddition(TopicPartition partition, Errors error) {
        if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
            throw new MissingPartitionException(partition.topic(), "partition %s does not exist".formatted(partition));
        }
        if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
            throw LogErrors.createTopicError(
                    error, partition.topic(), "Kafka denies writes to topic \"%s\"".formatted(partition.topic()));
        }
    }

    private Node findCoordinator() {
        return transactionalId == null
                ? session.getMetadata().getAnyBroker()
                : Objects.requireNonNull(
                        findCoordinators(session, List.of(transactionalId)).get(transactionalId));
    }
}
