package io.bullpen.kafka.topic;

import io.bullpen.kafka.client.LogErrors;
import io.bullpen.kafka.client.MonotonicTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes existing topics, in rounds that each compare them with the expected state. Its methods block. */
public record TopicCorrector(Admin admin, Predicate<String> topicFilter) {
    private static final Logger LOG = LoggerFactory.getLogger(TopicCorrector.class);
    private static final int POLL_MILLIS = 500;

    /** Returns when the topics are durable and have their {@code requiredSettings}. */
    public void correctTopics(Function<String, Map<String, String>> requiredSettings) {
        while (true) {
            List<TopicDescription> topics = describeTopics();
            Collection<Node> brokers = awaitResult(
                            "list the brokers", admin.describeCluster().nodes())
                    .orElseThrow();
            // The safe settings depend on the number of replicas.
            if (addReplicas(topics, brokers)
                    && correctSettings(
                            topics,
                            (topic, settings) ->
                                    listCorrections(topic, settings, requiredSettings.apply(topic.name())))) {
                return;
            }
            MonotonicTime.INSTANCE.sleep(POLL_MILLIS);
        }
    }

    public void applySettings(Map<String, String> expected) {
        while (!correctSettings(describeTopics(), (_, settings) -> listDifferences(settings, expected))) {
            MonotonicTime.INSTANCE.sleep(POLL_MILLIS);
        }
    }

    private List<TopicDescription> describeTopics() {
        List<String> names = awaitResult("list the topics", admin.listTopics().names()).orElseThrow().stream()
                .filter(topicFilter)
                .toList();
        return admin.describeTopics(names).topicNameValues().values().stream()
                .flatMap(description -> awaitResult("describe the topics", description).stream())
                .toList();
    }

    /** Returns true if no topic needed a change. */
    private boolean correctSettings(
            List<TopicDescription> topics,
            BiFunction<TopicDescription, Map<String, String>, Map<String, String>> correctionFinder) {
        var configurations = admin.describeConfigs(
                        topics.stream().map(TopicCorrector::getResource).toList())
                .values();
        Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
        for (TopicDescription topic : topics) {
            awaitResult("describe the topics", Objects.requireNonNull(configurations.get(getResource(topic))))
                    .map(configuration -> correctionFinder.apply(topic, readSettings(configuration)))
                    .filter(corrections -> !corrections.isEmpty())
                    .ifPresent(corrections -> changes.put(getResource(topic), buildOperations(topic, corrections)));
        }
        boolean correct = changes.isEmpty();
        changes.values().removeIf(Collection::isEmpty);
        admin.incrementalAlterConfigs(changes).values().forEach((resource, outcome) -> {
            String settings = Objects.requireNonNull(changes.get(resource)).stream()
                    .map(change -> change.configEntry().name() + "="
                            + change.configEntry().value())
                    .collect(Collectors.joining(","));
            var _ = awaitResult("set %s on topic \"%s\"".formatted(settings, resource.name()), outcome);
            LOG.warn("Set {} on topic {}", settings, resource.name());
        });
        return correct;
    }

    private static Map<String, String> readSettings(Config configuration) {
        return configuration.entries().stream()
                .filter(entry -> TopicDurability.isConfigured(entry.name(), entry.value(), entry.isDefault()))
                .collect(Collectors.toMap(ConfigEntry::name, ConfigEntry::value));
    }

    private static Map<String, String> listCorrections(
            TopicDescription topic, Map<String, String> settings, Map<String, String> required) {
        int replicaCount = topic.partitions().stream()
                .mapToInt(partition -> partition.replicas().size())
                .min()
                .orElseThrow();
        Map<String, String> corrections = new TopicDurability(replicaCount, settings).listCorrections();
        corrections.putAll(listDifferences(settings, required));
        return corrections;
    }

    /** Returns the {@code expected} settings for which the cluster shows another value. */
    private static Map<String, String> listDifferences(Map<String, String> settings, Map<String, String> expected) {
        Map<String, String> differences = new HashMap<>(expected);
        differences.keySet().retainAll(settings.keySet());
        differences.entrySet().removeAll(settings.entrySet());
        return differences;
    }

    /** Omits a minimum of in-sync replicas that would stop writes until new replicas have copied the topic. */
    private static List<AlterConfigOp> buildOperations(TopicDescription topic, Map<String, String> corrections) {
        boolean hasMajority = topic.partitions().stream()
                .allMatch(partition ->
                        2 * partition.isr().size() > partition.replicas().size());
        return corrections.entrySet().stream()
                .filter(entry -> hasMajority || !entry.getKey().equals(TopicDurability.MIN_IN_SYNC))
                .map(entry ->
                        new AlterConfigOp(new ConfigEntry(entry.getKey(), entry.getValue()), AlterConfigOp.OpType.SET))
                .toList();
    }

    /** Returns true if no partition needed another replica. */
    private boolean addReplicas(List<TopicDescription> topics, Collection<Node> brokers) {
        int expectedCount = Math.min(brokers.size(), TopicDurability.SAFE_REPLICA_COUNT);
        Map<TopicPartition, Optional<NewPartitionReassignment>> changes = new HashMap<>();
        for (TopicDescription topic : topics) {
            for (TopicPartitionInfo current : topic.partitions()) {
                if (current.replicas().size() < expectedCount) {
                    TopicPartition partition = new TopicPartition(topic.name(), current.partition());
                    changes.put(
                            partition,
                            Optional.of(new NewPartitionReassignment(
                                    extendReplicas(partition, current.replicas(), brokers, expectedCount))));
                }
            }
        }
        admin.alterPartitionReassignments(changes).values().forEach((partition, outcome) -> {
            var _ = awaitResult(
                    "raise the replication factor of topic \"%s\" to %d".formatted(partition.topic(), expectedCount),
                    outcome);
            LOG.warn("Raising the replication factor of {} to {}", partition, expectedCount);
        });
        return changes.isEmpty();
    }

    /** Prefers unused racks. The choice depends only on the arguments, so that concurrent coordinators agree. */
    private static List<Integer> extendReplicas(
            TopicPartition partition, List<Node> current, Collection<Node> brokers, int expectedCount) {
        List<Node> candidates = new ArrayList<>(brokers);
        candidates.removeIf(broker -> current.stream().anyMatch(replica -> replica.id() == broker.id()));
        candidates.sort(Comparator.comparingInt(Node::id));
        Collections.rotate(candidates, partition.topic().hashCode() + partition.partition());
        List<Node> replicas = new ArrayList<>(current);
        while (replicas.size() < expectedCount) {
            List<String> racks = replicas.stream().map(Node::rack).toList();
            candidates.sort(Comparator.comparing(broker -> racks.contains(broker.rack())));
            replicas.add(candidates.removeFirst());
        }
        return replicas.stream().map(Node::id).toList();
    }

    private static ConfigResource getResource(TopicDescription topic) {
        return new ConfigResource(ConfigResource.Type.TOPIC, topic.name());
    }

    /** Returns no value if the topic has been deleted meanwhile. */
    private static <T> Optional<T> awaitResult(String action, KafkaFuture<T> future) {
        try {
            return Optional.ofNullable(
                    future.toCompletionStage().toCompletableFuture().join());
        } catch (CompletionException e) {
            if (e.getCause() instanceof UnknownTopicOrPartitionException) {
                return Optional.empty();
            }
            throw LogErrors.translateFailure(action, e);
        }
    }
}
