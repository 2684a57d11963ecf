package io.bullpen.kafka.client;

import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the clients of a process have learned about the brokers. Any thread may call it.
 *
 * <p>A timeout cannot tell a busy broker from a failed one, but the other brokers can: they stop listing a broker when
 * the controller moves its partitions. So requests have a long timeout, and end early when their broker is removed.
 */
public final class BrokerHealth {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerHealth.class);
    private static final int THROTTLE_WARNING_INTERVAL_MILLIS = 60_000;
    private static final int REQUEST_QUOTA_MEMORY_MILLIS = 30_000;

    /** Exceeds the 11 s over which a broker measures a rate. */
    private static final int FETCH_QUOTA_MEMORY_MILLIS = 15_000;

    private static final int MAX_BACKOFF_MILLIS = 16_000;

    /** Each delay of a request quota adds this multiple of itself to the backoff. */
    private static final int BACKOFF_GROWTH_FACTOR = 6;

    /** The backoff falls by the elapsed time, divided by this. */
    private static final int BACKOFF_DECAY_DIVISOR = 2;

    private static final int FAILURE_MEMORY_MILLIS = 60_000;
    private static final int PROBE_INTERVAL_MILLIS = 250;
    private static final int PROBE_DURATION_MILLIS = 1000;

    /** A single broker may omit a live one because it is itself cut off from the controller. */
    private static final int MIN_OMISSION_COUNT = 2;

    private static final Set<ApiKeys> REQUESTS_WITH_OWN_QUOTA =
            Set.of(ApiKeys.PRODUCE, ApiKeys.CREATE_TOPICS, ApiKeys.DELETE_TOPICS);

    private final AdminClientConfig configuration;
    private final BrokerDelays delays = new BrokerDelays();
    private final Map<String, Long> failureExpiryMillisByAddress = new ConcurrentHashMap<>();
    private final Map<String, Node> brokersByAddress = new ConcurrentHashMap<>();
    private final Map<String, Set<String>> membersByReporter = new HashMap<>();
    private final Set<String> probedAddresses = ConcurrentHashMap.newKeySet();
    private final Map<ApiKeys, Long> nextWarningMillisByRequest = new EnumMap<>(ApiKeys.class);
    private volatile Set<String> removedAddresses = Set.of();
    private volatile long probeEndMillis;
    private volatile long requestQuotaEndMillis = Long.MIN_VALUE;
    private volatile long fetchQuotaEndMillis = Long.MIN_VALUE;
    private volatile long backoffEndMillis = Long.MIN_VALUE;
    private int lastDelayMillis;

    public BrokerHealth(AdminClientConfig configuration) {
        this.configuration = configuration;
    }

    public BrokerDelays getDelays() {
        return delays;
    }

    void recordOutcome(BrokerCall call) {
        if (call.hasResponse()) {
            failureExpiryMillisByAddress.remove(call.getAddress());
        } else {
            failureExpiryMillisByAddress.put(
                    call.getAddress(), MonotonicTime.INSTANCE.hiResClockMs() + FAILURE_MEMORY_MILLIS);
        }
    }

    synchronized void recordThrottle(BrokerCall call, int delayMillis) {
        long nowMillis = MonotonicTime.INSTANCE.hiResClockMs();
        ApiKeys request = call.getRequest().apiKey();
        // Only a request quota limits its delay, to the whole seconds of quota.window.size.seconds.
        boolean isAtDelayLimit = delayMillis == lastDelayMillis && delayMillis % 1000 == 0;
        lastDelayMillis = delayMillis;
        if (request == ApiKeys.FETCH && !isAtDelayLimit) {
            fetchQuotaEndMillis = Math.max(fetchQuotaEndMillis, nowMillis + delayMillis + FETCH_QUOTA_MEMORY_MILLIS);
        } else if (!REQUESTS_WITH_OWN_QUOTA.contains(request)) {
            requestQuotaEndMillis = nowMillis + REQUEST_QUOTA_MEMORY_MILLIS;
            long backoffMillis =
                    Math.min(getFetchBackoffMillis() + (long) BACKOFF_GROWTH_FACTOR * delayMillis, MAX_BACKOFF_MILLIS);
            backoffEndMillis = nowMillis + BACKOFF_DECAY_DIVISOR * backoffMillis;
        }
        if (nowMillis >= nextWarningMillisByRequest.getOrDefault(request, nowMillis)) {
            nextWarningMillisByRequest.put(request, nowMillis + THROTTLE_WARNING_INTERVAL_MILLIS);
            LOG.warn(
                    "A quota of the Kafka broker at {} delays {} requests by {} ms",
                    call.getAddress(),
                    request,
                    delayMillis);
        }
    }

    /** Returns true if fetches were recently delayed and other requests were not, which a request quota would delay too. */
    public boolean isFetchQuotaExceeded() {
        return MonotonicTime.INSTANCE.hiResClockMs() < fetchQuotaEndMillis && !isRequestQuotaExceeded();
    }

    public boolean isRequestQuotaExceeded() {
        return MonotonicTime.INSTANCE.hiResClockMs() < requestQuotaEndMillis;
    }

    /**
     * Refused fetches count towards a request quota, whose own delay is at most a second however far it is exceeded. All
     * readers share one backoff, because those with a shorter one would starve the others.
     */
    int getFetchBackoffMillis() {
        long nowMillis = MonotonicTime.INSTANCE.hiResClockMs();
        return (int) (Math.max(nowMillis, backoffEndMillis) - nowMillis) / BACKOFF_DECAY_DIVISOR;
    }

    synchronized boolean hasThrottled(ApiKeys request) {
        return nextWarningMillisByRequest.containsKey(request);
    }

    /** Records the live brokers that {@code reporter} lists. A bootstrap address that is only an alias has no vote. */
    synchronized void recordMembers(Node reporter, Collection<Node> members) {
        members.forEach(member -> brokersByAddress.put(BrokerCall.formatAddress(member), member));
        Set<String> addresses = members.stream().map(BrokerCall::formatAddress).collect(Collectors.toSet());
        String reporterAddress = BrokerCall.formatAddress(reporter);
        if (brokersByAddress.containsKey(reporterAddress)
                && !addresses.equals(membersByReporter.put(reporterAddress, addresses))) {
            updateRemovedAddresses();
        }
    }

    boolean isRemoved(Node broker) {
        return !removedAddresses.isEmpty() && removedAddresses.contains(BrokerCall.formatAddress(broker));
    }

    /** Asks every known broker for the members, repeatedly and in the background, until shortly after the last call. */
    void probeBrokers() {
        // A request quota makes calls slow too, and probes would exceed it further.
        if (isRequestQuotaExceeded()) {
            return;
        }
        probeEndMillis = MonotonicTime.INSTANCE.hiResClockMs() + PROBE_DURATION_MILLIS;
        brokersByAddress.forEach((address, broker) -> {
            if (probedAddresses.add(address)) {
                Thread.ofVirtual().name("kafka-probe").start(() -> probeBroker(broker));
            }
        });
    }

    /** Returns {@code brokers} in their order, except that those that are removed or whose last call failed come last. */
    List<Node> sortBrokers(List<Node> brokers) {
        long nowMillis = MonotonicTime.INSTANCE.hiResClockMs();
        failureExpiryMillisByAddress.values().removeIf(expiryMillis -> expiryMillis < nowMillis);
        Set<String> failed = Set.copyOf(failureExpiryMillisByAddress.keySet());
        Set<String> removed = removedAddresses;
        return brokers.stream()
                .sorted(Comparator.comparing(
                        BrokerCall::formatAddress,
                        Comparator.<String, Boolean>comparing(removed::contains).thenComparing(failed::contains)))
                .toList();
    }

    private void probeBroker(Node broker) {
        // The probe has a health record without brokers, so that a slow probe does not prolong the probing.
        try (BrokerClient client = new BrokerClient(configuration, new BrokerHealth(configuration), MemoryPool.NONE)) {
            while (MonotonicTime.INSTANCE.hiResClockMs() < probeEndMillis) {
                var request = MetadataRequest.Builder.forTopicNames(List.of(), false);
                recordMembers(
                        broker,
                        client.executeCall(broker, request, MetadataResponse.class)
                                .brokers());
                MonotonicTime.INSTANCE.sleep(PROBE_INTERVAL_MILLIS);
            }
        } catch (KafkaException _) {
            discardReport(broker);
        } finally {
            probedAddresses.remove(BrokerCall.formatAddress(broker));
        }
    }

    private synchronized void discardReport(Node reporter) {
        membersByReporter.remove(BrokerCall.formatAddress(reporter));
        updateRemovedAddresses();
    }

    private void updateRemovedAddresses() {
        removedAddresses = brokersByAddress.keySet().stream()
                .filter(this::isOmittedByMajority)
                .collect(Collectors.toUnmodifiableSet());
    }

    private boolean isOmittedByMajority(String address) {
        Map<String, Set<String>> reports = new HashMap<>(membersByReporter);
        reports.remove(address);
        long omissionCount = reports.values().stream()
                .filter(members -> !members.contains(address))
                .count();
        return omissionCount >= MIN_OMISSION_COUNT && 2 * omissionCount > reports.size();
    }
}
