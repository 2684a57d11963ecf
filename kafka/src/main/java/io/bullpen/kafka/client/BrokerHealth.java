package io.bullpen.kafka.client;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Time;

/** Remembers which brokers did not answer, so that the clients of a process do not each wait for the same timeout. */
public final class BrokerHealth {
    private static final int FAILURE_MEMORY_MILLIS = 60_000;

    private final Map<String, Long> expiryMillisByAddress = new ConcurrentHashMap<>();

    void recordOutcome(BrokerCall call) {
        if (call.hasResponse()) {
            expiryMillisByAddress.remove(call.getAddress());
        } else {
            expiryMillisByAddress.put(call.getAddress(), Time.SYSTEM.hiResClockMs() + FAILURE_MEMORY_MILLIS);
        }
    }

    /** Returns {@code brokers} in their order, except that those whose last call failed come last. */
    List<Node> sortBrokers(List<Node> brokers) {
        long nowMillis = Time.SYSTEM.hiResClockMs();
        expiryMillisByAddress.values().removeIf(expiryMillis -> expiryMillis < nowMillis);
        Set<String> failed = Set.copyOf(expiryMillisByAddress.keySet());
        return brokers.stream()
                .sorted(Comparator.comparing(broker -> failed.contains(BrokerCall.formatAddress(broker))))
                .toList();
    }
}
