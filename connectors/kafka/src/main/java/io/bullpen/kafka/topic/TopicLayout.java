package io.bullpen.kafka.topic;

import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.requests.CreateTopicsRequest;

/**
 * Everything but the name of a new topic.
 *
 * @param replicaCount -1 for the cluster's default
 */
record TopicLayout(int partitionCount, int replicaCount, Map<String, String> settings) {
    TopicLayout(int partitionCount, Map<String, String> settings) {
        this(partitionCount, CreateTopicsRequest.NO_REPLICATION_FACTOR, Map.copyOf(settings));
    }

    /** Adds those of {@code defaults} that this layout does not set. */
    TopicLayout withDefaults(Map<String, String> defaults) {
        Map<String, String> merged = new TreeMap<>(defaults);
        merged.putAll(settings);
        return new TopicLayout(partitionCount, replicaCount, merged);
    }

    CreatableTopic buildRequest(String name) {
        CreatableTopic topic = new CreatableTopic()
                .setName(name)
                .setNumPartitions(partitionCount)
                .setReplicationFactor((short) replicaCount);
        settings.forEach((key, value) ->
                topic.configs().add(new CreatableTopicConfig().setName(key).setValue(value)));
        return topic;
    }
}
