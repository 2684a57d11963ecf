package io.bullpen.kafka.producer;

import io.bullpen.environment.log.LogException;
import io.bullpen.kafka.client.BrokerCall;
import io.bullpen.kafka.client.BrokerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;

/**
 * Keeps transaction timeouts within the brokers' {@code transaction.max.timeout.ms}, which a client may lack the right to
 * read. A writer's timeout is a whole number of seconds. A fencer subtracts 1 or 2 ms as a flag, which the coordinator stores.
 */
final class TransactionTimeouts {
    /** Recovery fences a failed writer and does not wait for this, so it can be long enough for a slow commit. */
    static final int DEFAULT_MILLIS = 60_000;

    /** Kafka's default {@code transaction.max.timeout.ms}. */
    static final int RAISED_MILLIS = 900_000;

    /** Shows a later fencer that a repair was interrupted. */
    static final int REPAIR_MILLIS = DEFAULT_MILLIS - 1;

    /** Shows that a fencer has erased the outcome of a transaction that it may not have seen. */
    static final int UNCHECKED_MILLIS = DEFAULT_MILLIS - 2;

    private static final int MIN_MILLIS = 5000;
    private static final int[] LOWER_MILLIS = {450_000, 225_000, 120_000, 60_000, 30_000, 15_000, 10_000, MIN_MILLIS};

    /** A request for an identity, and the coordinator of its transactional ID. */
    record InitCall(Node coordinator, InitProducerIdRequest.Builder request) {}

    private TransactionTimeouts() {}

    /** Returns the milliseconds that a fencer has subtracted from {@code timeoutMillis}, or 0 for a writer's timeout. */
    static int getFlag(int timeoutMillis) {
        return Math.floorMod(-timeoutMillis, 1000);
    }

    /**
     * Sends all {@code requests} at once, and returns their outcomes in the same order. A coordinator refuses a timeout before
     * it changes anything, so such a request is repeated with a lower one, which remains in the request.
     */
    static List<BrokerCall> executeCalls(BrokerSession session, List<InitCall> requests) {
        List<BrokerCall> calls = new ArrayList<>();
        requests.forEach(request -> calls.add(new BrokerCall(request.coordinator(), request.request())));
        session.getClient().executeCalls(calls);
        List<Integer> refusedIndexes = IntStream.range(0, calls.size())
                .filter(index -> calls.get(index).hasResponse()
                        && calls.get(index)
                                        .getResponse(InitProducerIdResponse.class)
                                        .error()
                                == Errors.INVALID_TRANSACTION_TIMEOUT)
                .boxed()
                .toList();
        if (!refusedIndexes.isEmpty()) {
            List<InitCall> refused = refusedIndexes.stream().map(requests::get).toList();
            refused.forEach(call -> lowerTimeout(call.request().data));
            List<BrokerCall> repeated = executeCalls(session, refused);
            for (int index = 0; index < repeated.size(); index++) {
                calls.set(refusedIndexes.get(index), repeated.get(index));
            }
        }
        return calls;
    }

    private static void lowerTimeout(InitProducerIdRequestData request) {
        int refusedMillis = request.transactionTimeoutMs();
        int lowerMillis = IntStream.of(LOWER_MILLIS)
                .filter(millis -> millis < refusedMillis)
                .findFirst()
                .orElseThrow(() -> new LogException(
                        LogException.Reason.REFUSED,
                        "the brokers refuse a transaction timeout of %d ms; set their transaction.max.timeout.ms to at least %d"
                                .formatted(refusedMillis, MIN_MILLIS),
                        null));
        request.setTransactionTimeoutMs(lowerMillis - getFlag(refusedMillis));
    }
}
