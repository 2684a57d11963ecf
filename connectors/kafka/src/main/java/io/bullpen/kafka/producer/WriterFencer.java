package io.bullpen.kafka.producer;

import io.bullpen.environment.log.FencingResult;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.WriterIdParser;
import io.bullpen.kafka.client.BrokerCall;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.MonotonicTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences many transactional IDs, with a few pipelined rounds of requests per attempt. The request that completes the
 * fencing erases the coordinator's record of an abort, so the {@link TransactionRepairer} runs before it. The writer
 * can have another transaction between the two, so that request marks the ID as {@linkplain TransactionStatus#isUnchecked
 * unchecked}, and a conditional one removes the mark.
 */
public final class WriterFencer {
    private static final Logger LOG = LoggerFactory.getLogger(WriterFencer.class);

    /** A transaction cannot begin and be split within this time, because that takes a restart of its coordinator. */
    private static final int MIN_SPLIT_MILLIS = 1000;

    private final BrokerSession session;
    private final TransactionRepairer repairer;
    private final Map<TransactionStatus, Long> firstSeenMillisByStatus = new HashMap<>();
    private final Set<String> unavailableTopics = new HashSet<>();

    public WriterFencer(BrokerSession session, List<String> atomicTopics, WriterIdParser parser) {
        this.session = session;
        repairer = new TransactionRepairer(session, atomicTopics, parser);
    }

    /** Implements {@link io.bullpen.environment.log.LogService#fenceWriters} on the session's thread. */
    public FencingResult fenceWriters(List<String> transactionalIds) {
        Set<String> pendingIds = new LinkedHashSet<>(transactionalIds);
        while (!pendingIds.isEmpty()) {
            try {
                session.runWithRetries(() -> fencePending(pendingIds));
            } catch (LogException e) {
                String topic = e.getTopic();
                if (topic == null || !repairer.excludeTopic(topic)) {
                    throw e;
                }
                LOG.warn("Cannot check the last transactions in topic {}: {}", topic, e.getMessage());
            }
        }
        return new FencingResult(unavailableTopics, repairer.getUnverifiedTopics());
    }

    private void fencePending(Set<String> pendingIds) {
        Stopwatch statusAge = new Stopwatch();
        var coordinators = TransactionCoordinatorClient.findCoordinators(session, List.copyOf(pendingIds));
        List<TransactionStatus> statuses = new TransactionInspector(session).describeTransactions(coordinators);
        repairer.recordStatuses(statuses, statusAge);
        if (statuses.stream().allMatch(TransactionStatus::hasEnded)) {
            Map<String, Long> expiredProducerIds = repairer.findExpiredProducers(pendingIds, statuses);
            repairer.repairTransactions(statuses, expiredProducerIds);
            // The repair of an expired ID needs a new producer, so it follows in the next attempt.
            Set<String> unrepairedIds = new HashSet<>(expiredProducerIds.keySet());
            statuses.forEach(status -> unrepairedIds.remove(status.transactionalId()));
            if (repairer.hasIncompleteCheck()) {
                // These writers are fenced already, and a new epoch would erase what a later check needs.
                for (TransactionStatus status : statuses) {
                    if (status.isAborted() || status.isUnchecked()) {
                        repairer.checkUnchanged(status);
                        pendingIds.remove(status.transactionalId());
                    }
                }
            }
            fenceEnded(coordinators, statuses, statusAge, pendingIds, unrepairedIds);
            return;
        }
        List<TransactionStatus> unfinished =
                statuses.stream().filter(status -> !status.hasEnded()).toList();
        List<TransactionStatus> stalled =
                unfinished.stream().filter(this::hasStalled).toList();
        if (stalled.equals(unfinished)) {
            fenceStalled(stalled, pendingIds);
            return;
        }
        List<TransactionStatus> open =
                statuses.stream().filter(TransactionStatus::isOpen).toList();
        repairer.prepareAborts(open);
        var _ = TransactionTimeouts.executeCalls(
                session,
                statuses.stream()
                        .filter(status -> status.isOpen() || status.isCommitting())
                        .map(status -> new TransactionTimeouts.InitCall(
                                Objects.requireNonNull(coordinators.get(status.transactionalId())),
                                TransactionCoordinatorClient.buildAbortRequest(status)))
                        .toList());
        // Unlike a busy transaction, this failure makes the next lookup ask another broker.
        throw Errors.NOT_COORDINATOR.exception("the transactions of " + pendingIds + " have not all ended");
    }

    /** An ID remains in {@code pendingIds} if it may have had a transaction that {@code statuses} do not show. */
    private void fenceEnded(
            Map<String, Node> coordinators,
            List<TransactionStatus> statuses,
            Stopwatch statusAge,
            Set<String> pendingIds,
            Set<String> unrepairedIds) {
        Map<String, InitProducerIdRequest.Builder> requests = new LinkedHashMap<>();
        for (String id : pendingIds) {
            InitProducerIdRequest.Builder request = TransactionCoordinatorClient.buildInitRequest(id);
            request.data.setTransactionTimeoutMs(TransactionTimeouts.UNCHECKED_MILLIS);
            requests.put(id, request);
        }
        // The writer of an unchecked ID is fenced. Marking it again would make every other fencer repeat its check.
        List<TransactionStatus> unchecked = statuses.stream()
                .filter(status -> status.isUnchecked() && pendingIds.contains(status.transactionalId()))
                .toList();
        unchecked.forEach(status -> requests.remove(status.transactionalId()));
        Map<String, Integer> expectedEpochs = statuses.stream()
                .collect(Collectors.toMap(TransactionStatus::transactionalId, status -> status.epoch() + 1));
        Map<String, InitProducerIdRequest.Builder> confirmations = new LinkedHashMap<>();
        if (!unchecked.isEmpty()) {
            // Kafka also accepts the previous epoch, as a retry, so the request alone would not detect a repair.
            new TransactionInspector(session)
                    .describeTransactions(coordinators).stream()
                            .filter(unchecked::contains)
                            .forEach(status -> confirmations.put(
                                    status.transactionalId(),
                                    buildConfirmation(status.transactionalId(), status.producerId(), status.epoch())));
        }
        try {
            incrementEpochs(coordinators, requests, (id, response) -> {
                if (!unrepairedIds.contains(id)
                        && (response.producerEpoch() == expectedEpochs.getOrDefault(id, 0)
                                || statusAge.getElapsedMillis() < MIN_SPLIT_MILLIS)) {
                    confirmations.put(id, buildConfirmation(id, response.producerId(), response.producerEpoch()));
                }
            });
        } finally {
            // One busy ID must not make the next attempt search the log for all the others.
            incrementEpochs(coordinators, confirmations, (id, _) -> pendingIds.remove(id));
        }
    }

    private static InitProducerIdRequest.Builder buildConfirmation(
            String transactionalId, long producerId, short epoch) {
        InitProducerIdRequest.Builder request = TransactionCoordinatorClient.buildInitRequest(transactionalId);
        request.data.setProducerId(producerId).setProducerEpoch(epoch);
        return request;
    }

    private boolean hasStalled(TransactionStatus unfinished) {
        long nowMillis = MonotonicTime.INSTANCE.milliseconds();
        return !unfinished.isOpen()
                && nowMillis - firstSeenMillisByStatus.computeIfAbsent(unfinished, _ -> nowMillis)
                        > CommitFence.MIN_STALL_MILLIS;
    }

    /** The outcomes of the {@code stalled} transactions are decided, and the decision to abort has fenced a writer already. */
    private void fenceStalled(List<TransactionStatus> stalled, Set<String> pendingIds) {
        Set<String> topics = repairer.findUnavailableTopics(stalled);
        for (TransactionStatus status : stalled) {
            if (status.isCommitting()) {
                CommitFence.registerTombstone(session, status);
            }
            repairer.checkUnchanged(status);
        }
        LOG.warn("Continuing although Kafka cannot end {}; topics without enough replicas: {}", stalled, topics);
        unavailableTopics.addAll(topics);
        stalled.forEach(status -> pendingIds.remove(status.transactionalId()));
    }

    /** For an open transaction, the coordinator starts to abort it and reports a retriable error. */
    private void incrementEpochs(
            Map<String, Node> coordinatorsById,
            Map<String, InitProducerIdRequest.Builder> requestsById,
            BiConsumer<String, InitProducerIdResponseData> successListener) {
        List<TransactionTimeouts.InitCall> requests = new ArrayList<>();
        requestsById.forEach((id, request) -> requests.add(
                new TransactionTimeouts.InitCall(Objects.requireNonNull(coordinatorsById.get(id)), request)));
        Iterator<BrokerCall> calls =
                TransactionTimeouts.executeCalls(session, requests).iterator();
        List<RuntimeException> failures = new ArrayList<>();
        requestsById.keySet().forEach(id -> {
            try {
                InitProducerIdResponse response = calls.next().getResponse(InitProducerIdResponse.class);
                response.error().maybeThrow();
                successListener.accept(id, response.data());
            } catch (RetriableException e) {
                failures.add(e);
            } catch (ProducerFencedException _) {
                failures.add(Errors.CONCURRENT_TRANSACTIONS.exception("another client is fencing " + id));
            }
        });
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }
}
