package io.bullpen.kafka.client;

import java.util.List;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;

/** Where requests for a partition go. A broker refuses them once the topic ID or the leader epoch has changed. */
public record PartitionLeader(Node broker, int epoch, Uuid topicId, List<Integer> replicaIds) {
    boolean supersedes(PartitionLeader other) {
        return topicId.equals(other.topicId) && epoch > other.epoch;
    }

    /** With one or two replicas, the leader alone is half of them. */
    boolean isConfirmedBy(Set<Integer> brokerIds) {
        return replicaIds.size() <= 2
                || 2 * replicaIds.stream().filter(brokerIds::contains).count() >= replicaIds.size();
    }
}
