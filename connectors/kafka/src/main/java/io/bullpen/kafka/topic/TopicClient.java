package io.bullpen.kafka.topic;

import io.bullpen.environment.log.TopicDescription;
import io.bullpen.kafka.client.BrokerClient;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.MissingPartitionException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.MetadataResponse;

/** Describes or deletes a topic, on the session's thread. The admin client would also ask a broker that is cut off. */
public record TopicClient(BrokerSession session, String topic) {
    public Optional<TopicDescription> describeTopic() {
        return session.callWithRetries(() -> {
            Node broker = session.getMetadata().getAnyBroker();
            MetadataResponse response = session.getMetadata().fetchMetadata(broker, List.of(topic));
            var metadata = response.data().topics().find(topic);
            if (!checkExistence(metadata.errorCode())) {
                return Optional.empty();
            }
            Map<String, String> settings = readSettings(broker);
            int replicaCount = metadata.partitions().stream()
                    .mapToInt(partition -> partition.replicaNodes().size())
                    .min()
                    .orElseThrow();
            int settledCount = metadata.partitions().stream()
                    .mapToInt(partition -> TopicDurability.countSettledReplicas(
                            partition.replicaNodes().size(),
                            partition.isrNodes().size()))
                    .min()
                    .orElseThrow();
            int minInSyncCount = Math.min(replicaCount, parseMinInSyncCount(settings));
            boolean inSync = metadata.partitions().stream()
                    .allMatch(partition -> partition.isrNodes().size() >= minInSyncCount);
            return Optional.of(new TopicDescription(
                    metadata.topicId().toString(),
                    metadata.partitions().size(),
                    TimestampType.LOG_APPEND_TIME.name.equals(settings.get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG)),
                    settings.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, "")
                            .contains(TopicConfig.CLEANUP_POLICY_COMPACT),
                    Long.parseLong(settings.getOrDefault(TopicConfig.RETENTION_MS_CONFIG, "-1")),
                    Long.parseLong(settings.getOrDefault(TopicConfig.RETENTION_BYTES_CONFIG, "-1")),
                    new TopicDurability(settledCount, settings)
                            .listMissingSafeguards(response.brokers().size()),
                    inSync,
                    metadata.partitions().stream()
                            .anyMatch(partition -> partition.isrNodes().size()
                                    < partition.replicaNodes().size()),
                    metadata.partitions().stream()
                            .sorted(Comparator.comparingInt(partition -> partition.partitionIndex()))
                            .map(partition -> partition.leaderId())
                            .toList()));
        });
    }

    /** Returns true if a partition has fewer replicas on running brokers than a write needs. Makes one attempt. */
    public boolean lacksLiveReplicas() {
        return !selectTopicsWithoutReplicas(session, List.of(topic)).isEmpty();
    }

    /** Returns those {@code topics} for which {@link #lacksLiveReplicas} is true. It reads the settings only of those with a stopped replica. */
    public static List<String> selectTopicsWithoutReplicas(BrokerSession session, List<String> topics) {
        Node broker = session.getMetadata().getAnyBroker();
        MetadataResponse response = session.getMetadata().fetchMetadata(broker, topics);
        Set<Integer> liveIds = response.brokersById().keySet();
        List<String> selected = new ArrayList<>();
        for (var metadata : response.data().topics()) {
            List<List<Integer>> degradedReplicas = metadata.partitions().stream()
                    .map(partition -> partition.replicaNodes())
                    .filter(ids -> !liveIds.containsAll(ids))
                    .toList();
            if (checkExistence(metadata.errorCode()) && !degradedReplicas.isEmpty()) {
                int minInSyncCount =
                        parseMinInSyncCount(new TopicClient(session, metadata.name()).readSettings(broker));
                if (degradedReplicas.stream()
                        .anyMatch(ids -> ids.stream().filter(liveIds::contains).count()
                                < Math.min(ids.size(), minInSyncCount))) {
                    selected.add(metadata.name());
                }
            }
        }
        return selected;
    }

    /** Returns no value only if the topic stays missing for as long as brokers may take to learn of a new one. */
    public Optional<TopicDescription> awaitTopic() {
        try {
            return Optional.of(session.callWithRetries(() -> describeTopic()
                    .orElseThrow(() ->
                            new MissingPartitionException(topic, "topic \"%s\" does not exist".formatted(topic)))));
        } catch (MissingPartitionException _) {
            return Optional.empty();
        }
    }

    /** Returns false if the topic does not exist. */
    public boolean deleteTopic() {
        var request = new DeleteTopicsRequestData()
                .setTopics(List.of(new DeleteTopicsRequestData.DeleteTopicState().setName(topic)))
                .setTimeoutMs(BrokerClient.REQUEST_TIMEOUT_MILLIS);
        return session.callWithRetries(() -> checkExistence(
                session.callController(new DeleteTopicsRequest.Builder(request), DeleteTopicsResponse.class)
                        .data()
                        .responses()
                        .find(topic)
                        .errorCode()));
    }

    private Map<String, String> readSettings(Node broker) {
        var resource = new DescribeConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(topic)
                .setConfigurationKeys(null);
        var request =
                new DescribeConfigsRequest.Builder(new DescribeConfigsRequestData().setResources(List.of(resource)));
        var result = session.getClient()
                .executeCall(broker, request, DescribeConfigsResponse.class)
                .data()
                .results()
                .getFirst();
        Errors.forCode(result.errorCode()).maybeThrow();
        return result.configs().stream()
                .filter(entry -> TopicDurability.isConfigured(
                        entry.name(), entry.value(), entry.configSource() == ConfigSource.DEFAULT_CONFIG.id()))
                .collect(Collectors.toMap(DescribeConfigsResourceResult::name, DescribeConfigsResourceResult::value));
    }

    /** Returns false if {@code errorCode} means that the topic is unknown, and throws for any other error. */
    private static boolean checkExistence(short errorCode) {
        if (errorCode == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
            return false;
        }
        Errors.forCode(errorCode).maybeThrow();
        return true;
    }

    private static int parseMinInSyncCount(Map<String, String> settings) {
        return Integer.parseInt(settings.getOrDefault(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "1"));
    }
}
