package io.bullpen.kafka;

import io.bullpen.kafka.client.BrokerCall;
import io.bullpen.kafka.client.BrokerSession;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.requests.InitProducerIdResponse;

/** Fences many transactional IDs with one coordinator lookup and one pipelined round of requests per attempt. */
record WriterFencer(BrokerSession session) {
    /** Returns when each open transaction has ended, with its markers written. Runs on the session's thread. */
    void fenceWriters(List<String> transactionalIds) {
        Set<String> pendingIds = new LinkedHashSet<>(transactionalIds);
        session.runWithRetries(() -> fencePending(pendingIds));
    }

    private void fencePending(Set<String> pendingIds) {
        Map<String, BrokerCall> callsById = new LinkedHashMap<>();
        var coordinators = TransactionCoordinatorClient.findCoordinators(session, List.copyOf(pendingIds));
        for (String id : pendingIds) {
            callsById.put(
                    id,
                    new BrokerCall(
                            Objects.requireNonNull(coordinators.get(id)),
                            TransactionCoordinatorClient.buildInitRequest(id)));
        }
        session.getClient().executeCalls(List.copyOf(callsById.values()));
        List<RetriableException> failures = new ArrayList<>();
        callsById.forEach((id, call) -> {
            try {
                call.getResponse(InitProducerIdResponse.class).error().maybeThrow();
                pendingIds.remove(id);
            } catch (RetriableException e) {
                failures.add(e);
            }
        });
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }
}
