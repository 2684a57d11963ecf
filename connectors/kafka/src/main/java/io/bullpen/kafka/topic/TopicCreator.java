package io.bullpen.kafka.topic;

import io.bullpen.environment.log.LogPartition;
import io.bullpen.kafka.client.BrokerCall;
import io.bullpen.kafka.client.BrokerClient;
import io.bullpen.kafka.client.BrokerSession;
import io.bullpen.kafka.client.LogErrors;
import io.bullpen.kafka.client.MetadataCache;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateTopicsRequest;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Creates topics and waits until they are usable. Calls that arrive during one request share the next. */
public final class TopicCreator {
    /** A controller accepts at most 10,000 partitions in one request. */
    private static final int MAX_TOPICS_PER_REQUEST = 32;

    private final BrokerSession session;
    private final TopicNegotiator negotiator;
    private final BlockingQueue<Creation> queue = new LinkedBlockingQueue<>();

    private record Creation(String topic, TopicLayout layout, CompletableFuture<Void> result) {
        void onFailure(Throwable failure) {
            result.completeExceptionally(LogErrors.translateFailure("create topic \"%s\"".formatted(topic), failure));
        }
    }

    public TopicCreator(BrokerSession session) {
        this.session = session;
        negotiator = new TopicNegotiator(session);
    }

    public void requireSafeguards() {
        negotiator.requireSafeguards();
    }

    public CompletableFuture<Void> createTopic(String name, int partitionCount, Map<String, String> settings) {
        Creation creation = new Creation(name, new TopicLayout(partitionCount, settings), new CompletableFuture<>());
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
        negotiator.updateBrokerCount();
        Map<String, TopicLayout> layouts = new LinkedHashMap<>();
        for (Creation creation : creations) {
            try {
                layouts.computeIfAbsent(creation.topic(), topic -> negotiator.chooseLayout(topic, creation.layout()));
            } catch (PolicyViolationException e) {
                creation.onFailure(e);
            }
        }
        List<String> topics = new ArrayList<>();
        for (CreatableTopicResult outcome : sendRequest(session, layouts, /* validateOnly= */ false)) {
            Errors error = Errors.forCode(outcome.errorCode());
            switch (error) {
                case NONE, TOPIC_ALREADY_EXISTS -> topics.add(outcome.name());
                // The missing brokers may be starting.
                case INVALID_REPLICATION_FACTOR -> throw new NotEnoughReplicasException(outcome.errorMessage());
                default ->
                    creations.stream()
                            .filter(creation -> creation.topic().equals(outcome.name()))
                            .forEach(creation -> creation.onFailure(error.exception(outcome.errorMessage())));
            }
        }
        return topics;
    }

    /** Returns the outcome for each topic of {@code layouts}, once none of them is a retriable error. */
    static List<CreatableTopicResult> sendRequest(
            BrokerSession session, Map<String, TopicLayout> layouts, boolean validateOnly) {
        var request = new CreateTopicsRequestData()
                .setTimeoutMs(BrokerClient.REQUEST_TIMEOUT_MILLIS)
                .setValidateOnly(validateOnly);
        layouts.forEach((topic, layout) -> request.topics().add(layout.buildRequest(topic)));
        return session.callWithRetries(() -> {
            var outcomes = List.copyOf(
                    session.callController(new CreateTopicsRequest.Builder(request), CreateTopicsResponse.class)
                            .data()
                            .topics());
            for (CreatableTopicResult outcome : outcomes) {
                Errors error = Errors.forCode(outcome.errorCode());
                if (error.exception() instanceof RetriableException) {
                    throw error.exception(outcome.errorMessage());
                }
            }
            return outcomes;
        });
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
