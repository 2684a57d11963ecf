package io.bullpen.kafka.client;

import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;

/** Where requests for a partition go. A broker refuses them once the topic ID or the leader epoch has changed. */
public record PartitionLeader(Node broker, int epoch, Uuid topicId) {}
