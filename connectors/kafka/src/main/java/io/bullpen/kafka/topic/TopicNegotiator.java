package io.bullpen.kafka.topic;

import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.MetadataCache;
import io.bullpen.kafka.client.MonotonicTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.utils.Timer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the safest form of a new topic that the cluster accepts, with requests that only validate. No request reports a
 * cluster's defaults or its topic policy in any other way. It belongs to the session's thread.
 */
final class TopicNegotiator {
    private static final Logger LOG = LoggerFactory.getLogger(TopicNegotiator.class);
    private static final int CACHE_MILLIS = 10_000;
    private static final int MAX_SEGMENT_BYTES = 1 << 30;

    /** In order of preference. The first is a record of 8 MiB and the framing of its batch. */
    private static final List<Integer> MESSAGE_BYTE_LIMITS = List.of((8 << 20) + (64 << 10), 8 << 20, 4 << 20, 2 << 20);

    private static final Set<Errors> POLICY_ERRORS =
            Set.of(Errors.POLICY_VIOLATION, Errors.INVALID_CONFIG, Errors.INVALID_REQUEST);

    private final BrokerSession session;
    private final Map<TopicLayout, TopicLayout> acceptedByRequested = new HashMap<>();
    private final Timer cacheTimer = MonotonicTime.INSTANCE.timer(CACHE_MILLIS);

    private int brokerCount;
    private volatile boolean requiresSafeguards;

    TopicNegotiator(BrokerSession session) {
        this.session = session;
    }

    /** Makes {@link #chooseLayout} refuse a topic that could lose acknowledged records. Any thread may call it. */
    void requireSafeguards() {
        requiresSafeguards = true;
    }

    /** Discards the cached layouts if the number of brokers has changed, because it limits their replicas. */
    void updateBrokerCount() {
        MetadataCache metadata = session.getMetadata();
        int currentCount = metadata.fetchMetadata(metadata.getAnyBroker(), List.of())
                .brokers()
                .size();
        if (currentCount != brokerCount) {
            brokerCount = currentCount;
            acceptedByRequested.clear();
        }
    }

    /** Makes one attempt. If no form is acceptable, or the topic exists, the creation of the result reports that. */
    TopicLayout chooseLayout(String topic, TopicLayout requested) {
        cacheTimer.update();
        if (cacheTimer.isExpired()) {
            acceptedByRequested.clear();
            cacheTimer.reset(CACHE_MILLIS);
        }
        TopicLayout cached = acceptedByRequested.get(requested);
        if (cached != null) {
            return cached;
        }
        CreatableTopicResult defaults = validateLayout(topic, new TopicLayout(requested.partitionCount(), Map.of()));
        if (defaults.errorCode() == Errors.INVALID_REPLICATION_FACTOR.code()) {
            throw new NotEnoughReplicasException(defaults.errorMessage());
        }
        if (defaults.errorCode() != Errors.NONE.code() && !isPolicyError(defaults)) {
            return requested;
        }
        TopicLayout layout = negotiateLayout(topic, requested, defaults);
        // Another coordinator may have created the topic meanwhile, which makes the answers useless for other topics.
        CreatableTopicResult outcome = validateLayout(topic, layout);
        if (outcome.errorCode() == Errors.NONE.code()) {
            checkSafeguards(layout, outcome);
            acceptedByRequested.put(requested, layout);
        }
        return layout;
    }

    /** A principal that may not describe the topic's settings gets a negative replication factor in {@code outcome}. */
    private void checkSafeguards(TopicLayout layout, CreatableTopicResult outcome) {
        Map<String, String> settings =
                layout.withDefaults(readSettings(outcome)).settings();
        List<String> missing =
                new TopicDurability(outcome.replicationFactor(), settings).listMissingSafeguards(brokerCount);
        if (requiresSafeguards && outcome.replicationFactor() > 0 && !missing.isEmpty()) {
            throw new PolicyViolationException(
                    "Kafka refuses %s, without which it can lose records; allow that in its topic policy, or start the coordinators with --unsafe-topics keep"
                            .formatted(String.join(", ", missing)));
        }
    }

    private TopicLayout negotiateLayout(String topic, TopicLayout requested, CreatableTopicResult defaults) {
        int replicaCount = chooseReplicaCount(topic, requested.partitionCount(), defaults);
        Map<String, String> safeguards = new TopicDurability(
                        Math.max(1, Math.max(replicaCount, defaults.replicationFactor())), readSettings(defaults))
                .listSafeSettings();
        TopicLayout replicated = new TopicLayout(requested.partitionCount(), replicaCount, requested.settings());
        TopicLayout preferred = replicated
                .withDefaults(safeguards)
                .withDefaults(Map.of(
                        TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                        MESSAGE_BYTE_LIMITS.getFirst().toString()));
        CreatableTopicResult outcome = validateLayout(topic, preferred);
        if (!isPolicyError(outcome)) {
            return preferred;
        }
        TopicLayout permitted = adaptToPolicy(topic, replicated, safeguards);
        LOG.info(
                "Kafka refuses the preferred settings of topic {} ({}); using {}",
                topic,
                outcome.errorMessage(),
                permitted.settings());
        return permitted;
    }

    /** The controller also counts brokers that are down, which a metadata response omits. */
    private int chooseReplicaCount(String topic, int partitionCount, CreatableTopicResult defaults) {
        for (int count = TopicDurability.SAFE_REPLICA_COUNT;
                count > Math.max(1, defaults.replicationFactor());
                count--) {
            short errorCode = validateLayout(topic, new TopicLayout(partitionCount, count, Map.of()))
                    .errorCode();
            if (errorCode == Errors.NONE.code() || errorCode == defaults.errorCode()) {
                return count;
            }
        }
        return CreateTopicsRequest.NO_REPLICATION_FACTOR;
    }

    /** Keeps every requested setting but the segment size, because results depend on retention and compaction. */
    private TopicLayout adaptToPolicy(String topic, TopicLayout requested, Map<String, String> safeguards) {
        Map<String, String> essential = new TreeMap<>(requested.settings());
        String segmentBytes = essential.remove(TopicConfig.SEGMENT_BYTES_CONFIG);
        TopicLayout layout = new TopicLayout(requested.partitionCount(), requested.replicaCount(), essential);
        for (var safeguard : safeguards.entrySet()) {
            layout = addFirstAccepted(topic, layout, safeguard.getKey(), Stream.of(safeguard.getValue()));
        }
        if (segmentBytes != null) {
            layout = addFirstAccepted(
                    topic,
                    layout,
                    TopicConfig.SEGMENT_BYTES_CONFIG,
                    Stream.iterate(
                            Long.parseLong(segmentBytes),
                            bytes -> bytes > 0 && bytes <= MAX_SEGMENT_BYTES,
                            bytes -> 2 * bytes));
        }
        return addFirstAccepted(topic, layout, TopicConfig.MAX_MESSAGE_BYTES_CONFIG, MESSAGE_BYTE_LIMITS.stream());
    }

    private TopicLayout addFirstAccepted(String topic, TopicLayout layout, String name, Stream<?> values) {
        return values.map(value -> layout.withDefaults(Map.of(name, value.toString())))
                .filter(candidate -> !isPolicyError(validateLayout(topic, candidate)))
                .findFirst()
                .orElse(layout);
    }

    private CreatableTopicResult validateLayout(String topic, TopicLayout layout) {
        return TopicCreator.sendRequest(session, Map.of(topic, layout), /* validateOnly= */ true)
                .getFirst();
    }

    private static boolean isPolicyError(CreatableTopicResult outcome) {
        return POLICY_ERRORS.contains(Errors.forCode(outcome.errorCode()));
    }

    private static Map<String, String> readSettings(CreatableTopicResult outcome) {
        return Stream.ofNullable(outcome.configs())
                .flatMap(List::stream)
                .filter(entry -> TopicDurability.isConfigured(
                        entry.name(), entry.value(), entry.configSource() == ConfigSource.DEFAULT_CONFIG.id()))
                .collect(Collectors.toMap(CreatableTopicConfigs::name, CreatableTopicConfigs::value));
    }
}
