package io.bullpen.kafka.topic;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a topic keeps its acknowledged records when a broker fails.
 *
 * @param replicaCount of the partition with the fewest
 * @param settings those that {@link #isConfigured}; a managed service does not show the ones that it controls
 */
record TopicDurability(int replicaCount, Map<String, String> settings) {
    static final int SAFE_REPLICA_COUNT = 3;
    static final String MIN_IN_SYNC = TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;

    private static final String UNCLEAN_ELECTION = TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;
    private static final String FLUSH_INTERVAL = TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG;

    /** A flush interval that an operator has set is a decision, even if it has Kafka's default value. */
    static boolean isConfigured(String name, @Nullable String value, boolean isKafkaDefault) {
        return value != null && !(isKafkaDefault && name.equals(FLUSH_INTERVAL));
    }

    /**
     * Returns the number of replicas from which to derive a partition's settings. During a reassignment, Kafka lists the
     * old and the new replicas together, until the new ones are in sync. So only a list that is all in sync is certain.
     */
    static int countSettledReplicas(int listedCount, int inSyncCount) {
        return inSyncCount == listedCount ? listedCount : Math.min(listedCount, SAFE_REPLICA_COUNT);
    }

    /**
     * Returns a lower {@code min.insync.replicas} if the failure of one of {@code listedCount} replicas would stop all
     * writes, and neither safety nor the cluster's {@code defaultCount} requires that.
     */
    Optional<Integer> findLowerMinInSync(int listedCount, int defaultCount) {
        int currentCount = Integer.parseInt(settings.getOrDefault(MIN_IN_SYNC, "1"));
        int requiredCount = Math.max(defaultCount, listedCount / 2 + 1);
        return currentCount >= listedCount && currentCount > requiredCount
                ? Optional.of(requiredCount)
                : Optional.empty();
    }

    /** Returns the safe value of each setting that matters, in the order of their names. */
    Map<String, String> listSafeSettings() {
        Map<String, String> safe = new TreeMap<>();
        int minInSyncCount = Integer.parseInt(settings.getOrDefault(MIN_IN_SYNC, "1"));
        safe.put(MIN_IN_SYNC, Integer.toString(Math.max(minInSyncCount, replicaCount / 2 + 1)));
        safe.put(UNCLEAN_ELECTION, "false");
        if (replicaCount == 1 && !settings.containsKey(FLUSH_INTERVAL)) {
            safe.put(FLUSH_INTERVAL, "1");
        }
        return safe;
    }

    /** Returns the safe value of each setting that has an unsafe one. */
    Map<String, String> listCorrections() {
        Map<String, String> corrections = listSafeSettings();
        corrections.keySet().removeIf(name -> !settings.containsKey(name) && !name.equals(FLUSH_INTERVAL));
        corrections.entrySet().removeAll(settings.entrySet());
        return corrections;
    }

    /** Returns what the topic lacks on a cluster of {@code brokerCount} brokers, each as {@code name=value}. */
    List<String> listMissingSafeguards(int brokerCount) {
        List<String> missing = new ArrayList<>();
        int expectedCount = Math.min(brokerCount, SAFE_REPLICA_COUNT);
        if (replicaCount < expectedCount) {
            missing.add("replication.factor=" + expectedCount);
        }
        new TopicDurability(Math.max(replicaCount, expectedCount), settings)
                .listCorrections()
                .forEach((name, value) -> missing.add(name + "=" + value));
        return missing;
    }
}
