package io.bullpen.kafka.client;

import io.bullpen.environment.log.BrokerDelay;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;

/** Remembers for a few seconds how long each broker has taken for the requests that results wait for. Any thread may call it. */
public final class BrokerDelays {
    private static final Set<ApiKeys> TIMED_REQUESTS = Set.of(ApiKeys.FETCH, ApiKeys.PRODUCE, ApiKeys.END_TXN);
    private static final int INTERVAL_MILLIS = 2500;

    private Map<String, Long> current = new HashMap<>();
    private Map<String, Long> previous = Map.of();
    private long interval;

    /** Notes that a request has ended after {@code waitMillis}, or is still unanswered then. That omits the wait that a fetch has asked for. */
    synchronized void recordWait(String address, ApiKeys request, long waitMillis, long nowMillis) {
        if (TIMED_REQUESTS.contains(request)) {
            advanceInterval(nowMillis);
            current.merge(address, Math.max(0, waitMillis), Math::max);
        }
    }

    public Optional<BrokerDelay> findSlowest() {
        return findSlowest(MonotonicTime.INSTANCE.hiResClockMs());
    }

    synchronized Optional<BrokerDelay> findSlowest(long nowMillis) {
        advanceInterval(nowMillis);
        return Stream.concat(current.entrySet().stream(), previous.entrySet().stream())
                .map(entry -> new BrokerDelay(entry.getKey(), entry.getValue()))
                .max(Comparator.comparingLong(BrokerDelay::delayMillis));
    }

    private void advanceInterval(long nowMillis) {
        long latest = Math.floorDiv(nowMillis, INTERVAL_MILLIS);
        if (latest != interval) {
            previous = latest == interval + 1 ? current : Map.of();
            current = new HashMap<>();
            interval = latest;
        }
    }
}
