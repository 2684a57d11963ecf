package io.bullpen.kafka.client;

import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogPartition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.ReplicaNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * The partition leaders that one client has looked up. Owned by the thread of its {@link BrokerClient}.
 *
 * <p>A broker that is cut off from its controller does not learn that it was deposed. It keeps naming itself as the
 * leader and serves its outdated log without an error. So a known leader epoch never decreases here, and a client that
 * needs the latest records calls {@link #tryConfirmLeaders}.
 */
public final class MetadataCache {
    private final BrokerClient client;
    private final BrokerHealth health;
    private final List<Node> bootstrapServers;
    private final Map<LogPartition, PartitionLeader> leaders = new HashMap<>();
    private final Set<LogPartition> validPartitions = new HashSet<>();
    private List<Node> brokers = List.of();

    /** Starts at random, because the clients that a new generation opens would otherwise all ask one broker. */
    private int serverIndex;

    MetadataCache(BrokerClient client, BrokerHealth health, List<String> bootstrapAddresses) {
        this.client = client;
        this.health = health;
        bootstrapServers = bootstrapAddresses.stream()
                .map(address -> new Node(-1, Utils.getHost(address), Utils.getPort(address)))
                .toList();
        serverIndex = ThreadLocalRandom.current().nextInt(bootstrapServers.size());
    }

    /** Returns the server for requests that any broker can answer. */
    public Node getAnyBroker() {
        List<Node> servers = new ArrayList<>(brokers);
        servers.addAll(bootstrapServers);
        Collections.rotate(servers, -serverIndex);
        return health.sortBrokers(servers).getFirst();
    }

    /** Makes every partition need a new lookup, and takes the next answer from another broker. */
    void invalidateLeaders() {
        validPartitions.clear();
        serverIndex++;
    }

    /** Requests the metadata of those {@code partitions} that are not cached. */
    public void loadLeaders(Collection<LogPartition> partitions) {
        List<String> topics = listTopics(partitions.stream().filter(partition -> !validPartitions.contains(partition)));
        if (!topics.isEmpty()) {
            storeLeaders(fetchMetadata(getAnyBroker(), topics));
        }
    }

    /** Loads the leaders of {@code topic}, and returns its partitions in order, or none if it does not exist. */
    public List<LogPartition> loadPartitions(String topic) {
        List<LogPartition> partitions = loadPartitions(List.of(topic));
        // Brokers learn of a new topic one by one.
        for (Iterator<Node> others = health.sortBrokers(brokers).iterator();
                partitions.isEmpty() && others.hasNext(); ) {
            try {
                partitions = loadPartitions(others.next(), List.of(topic));
            } catch (RetriableException _) {
                // The remaining brokers may know it.
            }
        }
        return partitions;
    }

    /** Loads the leaders of those {@code topics} that exist, and returns their partitions. */
    public List<LogPartition> loadPartitions(List<String> topics) {
        return loadPartitions(getAnyBroker(), topics);
    }

    private List<LogPartition> loadPartitions(Node broker, List<String> topics) {
        MetadataResponse response = fetchMetadata(broker, topics);
        storeLeaders(response);
        return response.data().topics().stream()
                .flatMap(topic -> IntStream.range(0, topic.partitions().size())
                        .mapToObj(index -> new LogPartition(topic.name(), index)))
                .toList();
    }

    /** Loads the leaders of {@code partitions}, and returns the partitions of each. */
    public Map<Node, List<LogPartition>> groupByLeader(Collection<LogPartition> partitions) {
        loadLeaders(partitions);
        return partitions.stream()
                .collect(Collectors.groupingBy(partition -> getLeader(partition).broker()));
    }

    /**
     * Updates the leaders of the loaded {@code partitions} from half of the replicas of each, and returns false if too
     * few answer. One of them took part in every write that a majority acknowledged before this call.
     */
    public boolean tryConfirmLeaders(List<LogPartition> partitions) {
        Set<Integer> answeredIds = new HashSet<>();
        Predicate<LogPartition> isUnconfirmed =
                partition -> !getLeader(partition).isConfirmedBy(answeredIds);
        for (Node broker : health.sortBrokers(brokers)) {
            if (partitions.stream()
                    .anyMatch(isUnconfirmed.and(
                            partition -> getLeader(partition).replicaIds().contains(broker.id())))) {
                try {
                    storeLeaders(fetchMetadata(broker, listTopics(partitions.stream())));
                    answeredIds.add(broker.id());
                } catch (RetriableException _) {
                    // The remaining replicas may suffice.
                }
            }
        }
        return partitions.stream().noneMatch(isUnconfirmed);
    }

    public MetadataResponse fetchMetadata(Node broker, List<String> topics) {
        MetadataResponse response = client.executeCall(
                broker, MetadataRequest.Builder.forTopicNames(topics, false), MetadataResponse.class);
        brokers = List.copyOf(response.brokers());
        health.recordMembers(broker, response.brokers());
        return response;
    }

    /** Returns a broker of the last metadata, or throws a {@link RetriableException}. */
    public Node getBroker(int id) {
        return brokers.stream()
                .filter(broker -> broker.id() == id)
                .findFirst()
                .orElseThrow(() -> new ReplicaNotAvailableException("broker %d is unknown".formatted(id)));
    }

    /** Returns the number of brokers in the last metadata, or 0 before the first. */
    public int getBrokerCount() {
        return brokers.size();
    }

    /** Returns those {@code partitions} that exist, or throws a {@link RetriableException} if one of them has no leader. */
    public Set<LogPartition> selectExisting(Set<LogPartition> partitions) {
        Set<LogPartition> existing = new HashSet<>(loadPartitions(listTopics(partitions.stream())));
        existing.retainAll(partitions);
        existing.forEach(this::getLeader);
        return existing;
    }

    /** A topic that this client may not describe does not count as missing. */
    public List<String> selectMissingTopics(List<String> topics) {
        return List.copyOf(fetchMetadata(getAnyBroker(), topics).topicsByError(Errors.UNKNOWN_TOPIC_OR_PARTITION));
    }

    public List<String> listTopics(String prefix) {
        return client
                .executeCall(getAnyBroker(), MetadataRequest.Builder.allTopics(), MetadataResponse.class)
                .data()
                .topics()
                .stream()
                .map(topic -> topic.name())
                .filter(name -> name.startsWith(prefix))
                .sorted()
                .toList();
    }

    /** Returns false if the loaded {@code partition} is offline. */
    public boolean hasLeader(LogPartition partition) {
        PartitionLeader leader = leaders.get(partition);
        return leader != null && !leader.broker().isEmpty();
    }

    /** Returns a loaded leader, or throws a {@link RetriableException} if there is none. */
    public PartitionLeader getLeader(LogPartition partition) {
        PartitionLeader leader = leaders.get(partition);
        if (leader == null || !validPartitions.contains(partition)) {
            throw new MissingPartitionException(
                    partition.topic(),
                    "partition %d of topic \"%s\" does not exist".formatted(partition.index(), partition.topic()));
        }
        if (leader.broker().isEmpty()) {
            throw new LeaderNotAvailableException("partition %s has no leader".formatted(partition));
        }
        return leader;
    }

    private static List<String> listTopics(Stream<LogPartition> partitions) {
        return partitions.map(LogPartition::topic).distinct().toList();
    }

    private void storeLeaders(MetadataResponse response) {
        LogException.collectRefusals(response.data().topics(), topic -> {
            if (topic.errorCode() != Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
                LogErrors.checkTopicError(topic.errorCode(), topic.name());
            }
        });
        for (var topic : response.data().topics()) {
            for (var reported : topic.partitions()) {
                LogPartition partition = new LogPartition(topic.name(), reported.partitionIndex());
                Node broker = response.brokersById().getOrDefault(reported.leaderId(), Node.noNode());
                leaders.merge(
                        partition,
                        new PartitionLeader(broker, reported.leaderEpoch(), topic.topicId(), reported.replicaNodes()),
                        (known, received) -> known.supersedes(received) ? known : received);
                validPartitions.add(partition);
            }
        }
    }
}
