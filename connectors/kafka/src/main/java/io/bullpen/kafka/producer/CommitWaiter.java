package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogException;
import io.bullpen.kafka.client.BrokerSession;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;

/** Waits for the current transactions of other writers, on the session's thread. */
public record CommitWaiter(BrokerSession session) {
    /** Returns when they are committed, and fails if one was aborted and its writer has not been fenced since. */
    public void awaitCommits(List<String> transactionalIds) {
        Set<String> pendingIds = new LinkedHashSet<>(transactionalIds);
        Map<String, Long> startMillisById = new HashMap<>();
        while (!pendingIds.isEmpty()) {
            session.runWithRetries(() -> removeCommitted(pendingIds, startMillisById));
        }
    }

    private void removeCommitted(Set<String> pendingIds, Map<String, Long> startMillisById) {
        var coordinators = TransactionCoordinatorClient.findCoordinators(session, List.copyOf(pendingIds));
        Set<String> openIds = new HashSet<>();
        for (TransactionStatus status : new TransactionInspector(session).describeTransactions(coordinators)) {
            String id = status.transactionalId();
            if (status.isAborting() || status.isAborted() || status.isFromFencer()) {
                throw new LogException(
                        LogException.Reason.UNAVAILABLE,
                        "writer \"%s\" has failed and is not fenced yet".formatted(id),
                        null);
            }
            if (!status.hasEnded()
                    && startMillisById.computeIfAbsent(id, _ -> status.startMillis()) == status.startMillis()) {
                openIds.add(id);
            }
        }
        pendingIds.retainAll(openIds);
        if (!pendingIds.isEmpty()) {
            throw Errors.CONCURRENT_TRANSACTIONS.exception("the transactions of " + pendingIds + " are still open");
        }
    }
}
