package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogException;
import io.bullpen.kafka.client.BrokerCall;
import io.bullpen.kafka.client.BrokerSession;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences many transactional IDs, with a few pipelined rounds of requests per attempt. The request that completes the
 * fencing erases the coordinator's record of an abort, so the {@link TransactionRepairer} runs before it.
 */
public final class WriterFencer {
    private static final Logger LOG = LoggerFactory.getLogger(WriterFencer.class);

    private final BrokerSession session;
    private final TransactionRepairer repairer;

    public WriterFencer(BrokerSession session, List<String> atomicTopics) {
        this.session = session;
        repairer = new TransactionRepairer(session, atomicTopics);
    }

    /** Returns when each open transaction has ended, with its markers written. Runs on the session's thread. */
    public void fenceWriters(List<String> transactionalIds) {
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
    }

    private void fencePending(Set<String> pendingIds) {
        var coordinators = TransactionCoordinatorClient.findCoordinators(session, List.copyOf(pendingIds));
        List<TransactionStatus> statuses = new TransactionInspector(session).describeTransactions(coordinators);
        if (statuses.stream().allMatch(TransactionStatus::hasEnded)) {
            repairer.repairTransactions(statuses);
            incrementEpochs(coordinators, pendingIds::remove);
            return;
        }
        List<TransactionStatus> open =
                statuses.stream().filter(TransactionStatus::isOpen).toList();
        repairer.prepareAborts(open);
        session.getClient()
                .executeCalls(statuses.stream()
                        .filter(status -> status.isOpen() || status.isCommitting())
                        .map(status -> new BrokerCall(
                                Objects.requireNonNull(coordinators.get(status.transactionalId())),
                                TransactionCoordinatorClient.buildAbortRequest(status)))
                        .toList());
        // Unlike a busy transaction, this failure makes the next lookup ask another broker.
        throw Errors.NOT_COORDINATOR.exception("the transactions of " + pendingIds + " have not all ended");
    }

    /** For an open transaction, the coordinator starts to abort it and reports a retriable error. */
    private void incrementEpochs(Map<String, Node> coordinatorsById, Consumer<String> successListener) {
        Map<String, BrokerCall> callsById = new LinkedHashMap<>();
        coordinatorsById.forEach((id, broker) ->
                callsById.put(id, new BrokerCall(broker, TransactionCoordinatorClient.buildInitRequest(id))));
        session.getClient().executeCalls(List.copyOf(callsById.values()));
        List<RetriableException> failures = new ArrayList<>();
        callsById.forEach((id, call) -> {
            try {
                call.getResponse(InitProducerIdResponse.class).error().maybeThrow();
                successListener.accept(id);
            } catch (RetriableException e) {
                failures.add(e);
            }
        });
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }
}
