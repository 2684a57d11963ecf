package io.bullpen.kafka.client;

import io.bullpen.environment.log.LogPartition;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;

/** The partition leaders that one client has looked up. Owned by the thread of its {@link BrokerClient}. */
public final class MetadataCache {
    private final BrokerClient client;
    private final List<Node> bootstrapServers;
    private final Map<LogPartition, PartitionLeader> leaders = new HashMap<>();
    private List<Node> brokers = List.of();
    private int serverIndex;

    MetadataCache(BrokerClient client, List<String> bootstrapAddresses) {
        this.client = client;
        bootstrapServers = bootstrapAddresses.stream()
                .map(address -> new Node(-1, Utils.getHost(address), Utils.getPort(address)))
                .toList();
    }

    /** Returns the server for requests that any broker can answer. */
    public Node getAnyBroker() {
        int index = serverIndex % (bootstrapServers.size() + brokers.size());
        return index < bootstrapServers.size()
                ? bootstrapServers.get(index)
                : brokers.get(index - bootstrapServers.size());
    }

    /** Forgets all leaders, and takes the next answer from another broker. */
    void invalidateLeaders() {
        leaders.clear();
        serverIndex++;
    }

    /** Requests the metadata of those {@code partitions} that are not cached. */
    public void loadLeaders(Collection<LogPartition> partitions) {
        List<String> topics = partitions.stream()
                .filter(partition -> !leaders.containsKey(partition))
                .map(LogPartition::topic)
                .distinct()
                .toList();
        if (!topics.isEmpty()) {
            storeLeaders(fetchMetadata(getAnyBroker(), topics));
        }
    }

    public MetadataResponse fetchMetadata(Node broker, List<String> topics) {
        return client.executeCall(broker, MetadataRequest.Builder.forTopicNames(topics, false), MetadataResponse.class);
    }

    /** Returns a loaded leader, or throws a {@link RetriableException} if there is none. */
    public PartitionLeader getLeader(LogPartition partition) {
        PartitionLeader leader = leaders.get(partition);
        if (leader == null) {
            throw new MissingPartitionException(
                    "partition %d of topic \"%s\" does not exist".formatted(partition.index(), partition.topic()));
        }
        if (leader.broker().isEmpty()) {
            throw new LeaderNotAvailableException("partition %s has no leader".formatted(partition));
        }
        return leader;
    }

    private void storeLeaders(MetadataResponse response) {
        brokers = List.copyOf(response.brokers());
        for (var topic : response.data().topics()) {
            Errors error = Errors.forCode(topic.errorCode());
            if (error != Errors.NONE && error != Errors.UNKNOWN_TOPIC_OR_PARTITION) {
                throw error.exception("topic \"%s\": %s".formatted(topic.name(), error.message()));
            }
            for (var partition : topic.partitions()) {
                Node broker = response.brokersById().getOrDefault(partition.leaderId(), Node.noNode());
                leaders.put(
                        new LogPartition(topic.name(), partition.partitionIndex()),
                        new PartitionLeader(broker, partition.leaderEpoch(), topic.topicId()));
            }
        }
    }
}
