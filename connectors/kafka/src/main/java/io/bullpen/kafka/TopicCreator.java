package io.bullpen.kafka;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.kafka.client.BrokerCall;
import io.bullpen.kafka.client.BrokerClient;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.LogErrors;
import io.bullpen.kafka.client.MetadataCache;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Creates topics and waits until they are usable. Calls that arrive during one request share the next. */
final class TopicCreator {
    /** A controller accepts at most 10,000 partitions in one request. */
    private static final int MAX_TOPICS_PER_REQUEST = 32;

    private final BrokerSession session;
    private final BlockingQueue<Creation> queue = new LinkedBlockingQueue<>();

    private record Creation(CreatableTopic topic, CompletableFuture<Void> result) {
        void onFailure(Throwable failure) {
            result.completeExceptionally(
                    LogErrors.translateFailure("create topic \"%s\"".formatted(topic.name()), failure));
        }
    }

    TopicCreator(BrokerSession session) {
        this.session = session;
    }

    CompletableFuture<Void> createTopic(String name, int partitionCount, Map<String, String> settings) {
        CreatableTopic topic = new CreatableTopic()
                .setName(name)
                .setNumPartitions(partitionCount)
                .setReplicationFactor(CreateTopicsRequest.NO_REPLICATION_FACTOR);
        settings.forEach((key, value) ->
                topic.configs().add(new CreatableTopicConfig().setName(key).setValue(value)));
        Creation creation = new Creation(topic, new CompletableFuture<>());
        queue.add(creation);
        return session.submitOperation("create a topic", () -> {
                    createQueuedTopics();
                    return creation;
                })
                .thenCompose(Creation::result);
    }

    private void createQueuedTopics() {
        List<Creation> creations = new ArrayList<>();
        if (queue.drainTo(creations, MAX_TOPICS_PER_REQUEST) == 0) {
            return;
        }
        try {
            List<String> topics = session.callWithRetries(() -> requestCreation(creations));
            session.runWithRetries(() -> checkLeaders(checkPropagation(topics)));
            creations.forEach(creation -> creation.result().complete(null));
        } catch (RuntimeException e) {
            creations.forEach(creation -> creation.onFailure(e));
        }
    }

    /** Returns the topics that now exist, and fails the other creations. */
    private List<String> requestCreation(List<Creation> creations) {
        var request = new CreateTopicsRequestData().setTimeoutMs(BrokerClient.REQUEST_TIMEOUT_MILLIS);
        Set<String> topics = new LinkedHashSet<>();
        for (Creation creation : creations) {
            if (topics.add(creation.topic().name())) {
                request.topics().add(creation.topic().duplicate());
            }
        }
        var outcomes = session.callAnyBroker(new CreateTopicsRequest.Builder(request), CreateTopicsResponse.class)
                .data()
                .topics();
        for (Creation creation : creations) {
            var outcome = outcomes.find(creation.topic().name());
            Errors error = Errors.forCode(outcome.errorCode());
            if (error.exception() instanceof RetriableException) {
                throw error.exception(outcome.errorMessage());
            }
            if (error == Errors.INVALID_REPLICATION_FACTOR) {
                // The missing brokers may be starting.
                throw new NotEnoughReplicasException(outcome.errorMessage());
            }
            if (error != Errors.NONE && error != Errors.TOPIC_ALREADY_EXISTS) {
                creation.onFailure(error.exception(outcome.errorMessage()));
                topics.remove(outcome.name());
            }
        }
        return List.copyOf(topics);
    }

    /** A leader lists a partition's offsets only after it has created its log. */
    private void checkLeaders(List<LogPartition> partitions) {
        session.getMetadata().loadLeaders(partitions);
        var _ = OffsetLister.listOffsets(session, partitions, ListOffsetsRequest.LATEST_TIMESTAMP);
    }

    /** Returns the partitions of {@code topics} if every broker knows them and their leaders. */
    private List<LogPartition> checkPropagation(List<String> topics) {
        MetadataCache metadata = session.getMetadata();
        Set<LogPartition> partitions = new LinkedHashSet<>();
        List<BrokerCall> calls = metadata.fetchMetadata(metadata.getAnyBroker(), List.of()).brokers().stream()
                .map(broker -> new BrokerCall(broker, MetadataRequest.Builder.forTopicNames(topics, false)))
                .toList();
        session.getClient().executeCalls(calls);
        for (BrokerCall call : calls) {
            MetadataResponse response = call.getResponse(MetadataResponse.class);
            if (!response.errors().isEmpty()) {
                throw new LeaderNotAvailableException("a broker reports " + response.errors());
            }
            for (var topic : response.topicMetadata()) {
                topic.partitionMetadata()
                        .forEach(partition -> partitions.add(new LogPartition(topic.topic(), partition.partition())));
            }
        }
        return List.copyOf(partitions);
    }
}
