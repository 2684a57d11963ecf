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
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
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
    private static final int PROGRESS_POLL_MILLIS = 5000;

    /**
     * The state of Kafka that a correction had to assume.
     *
     * @param unsettledTopics those with a replica that was not in sync, and so possibly in a reassignment
     */
    public record Basis(int brokerCount, Set<String> unsettledTopics) {
        /** Returns false if more brokers, or the end of a reassignment, could call for another correction. */
        public boolean isFinal() {
            return brokerCount >= TopicDurability.SAFE_REPLICA_COUNT && unsettledTopics.isEmpty();
        }
    }

    /** Returns when the topics are durable and have their {@code requiredSettings}. */
    public Basis correctTopics(Function<String, Map<String, String>> requiredSettings) {
        while (true) {
            List<TopicDescription> topics = describeTopics();
            Collection<Node> brokers = listBrokers();
            // The safe settings depend on the number of replicas.
            if (addReplicas(topics, brokers)
                    && correctSettings(
                            topics,
                            (topic, configuration) ->
                                    listCorrections(topic, configuration, requiredSettings.apply(topic.name())))) {
                return new Basis(brokers.size(), selectUnsettledTopics(topics));
            }
            MonotonicTime.INSTANCE.sleep(POLL_MILLIS);
        }
    }

    /** Returns when Kafka has more brokers than {@code basis}, or one of its unsettled topics has settled. */
    public void awaitProgress(Basis basis) {
        boolean hasProgress = false;
        while (!hasProgress) {
            hasProgress = listBrokers().size() > basis.brokerCount()
                    || (!basis.unsettledTopics().isEmpty()
                            && !selectUnsettledTopics(describeTopics()).containsAll(basis.unsettledTopics()));
            // The last delay lets the topic creations complete that still assumed fewer brokers.
            MonotonicTime.INSTANCE.sleep(PROGRESS_POLL_MILLIS);
        }
    }

    public void applySettings(Map<String, String> expected) {
        while (!correctSettings(
                describeTopics(), (_, configuration) -> listDifferences(readSettings(configuration), expected))) {
            MonotonicTime.INSTANCE.sleep(POLL_MILLIS);
        }
    }

    private Collection<Node> listBrokers() {
        return awaitResult("list the brokers", admin.describeCluster().nodes()).orElseThrow();
    }

    private static Set<String> selectUnsettledTopics(List<TopicDescription> topics) {
        return topics.stream()
                .filter(topic -> topic.partitions().stream()
                        .anyMatch(partition ->
                                partition.isr().size() < partition.replicas().size()))
                .map(TopicDescription::name)
                .collect(Collectors.toSet());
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
            List<TopicDescription> topics, BiFunction<TopicDescription, Config, Map<String, String>> correctionFinder) {
        var configurations = admin.describeConfigs(
                        topics.stream().map(TopicCorrector::getResource).toList(),
                        new DescribeConfigsOptions().includeSynonyms(true))
                .values();
        Map<ConfigResource, Collection<AlterConfigOp>> changes = new HashMap<>();
        for (TopicDescription topic : topics) {
            awaitResult("describe the topics", Objects.requireNonNull(configurations.get(getResource(topic))))
                    .map(configuration -> correctionFinder.apply(topic, configuration))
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
            TopicDescription topic, Config configuration, Map<String, String> required) {
        Map<String, String> settings = readSettings(configuration);
        int settledCount = topic.partitions().stream()
                .mapToInt(partition -> TopicDurability.countSettledReplicas(
                        partition.replicas().size(), partition.isr().size()))
                .min()
                .orElseThrow();
        int listedCount = topic.partitions().stream()
                .mapToInt(partition -> partition.replicas().size())
                .max()
                .orElseThrow();
        TopicDurability durability = new TopicDurability(settledCount, settings);
        Map<String, String> corrections = durability.listCorrections();
        durability
                .findLowerMinInSync(listedCount, readDefaultMinInSync(configuration))
                .ifPresent(count -> corrections.put(TopicDurability.MIN_IN_SYNC, count.toString()));
        corrections.putAll(listDifferences(settings, required));
        return corrections;
    }

    /** Returns the {@code min.insync.replicas} that the topic would have without a setting of its own. */
    private static int readDefaultMinInSync(Config configuration) {
        return Stream.ofNullable(configuration.get(TopicDurability.MIN_IN_SYNC))
                .flatMap(entry -> entry.synonyms().stream())
                .filter(synonym -> synonym.source() != ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                .mapToInt(synonym -> Integer.parseInt(synonym.value()))
                .findFirst()
                .orElse(1);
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
