package io.bullpen.kafka;

import io.bullpen.kafka.client.ClientSession;
import io.bullpen.kafka.client.LogErrors;
import io.bullpen.kafka.client.MetadataCache;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.requests.MetadataResponse;

/** Creates topics and waits until they are usable. Calls that arrive during one request share the next. */
final class TopicCreator {
    /** A controller accepts at most 10,000 partitions in one request. */
    private static final int MAX_TOPICS_PER_REQUEST = 32;

    private final Admin admin;
    private final ClientSession session;
    private final BlockingQueue<Creation> queue = new LinkedBlockingQueue<>();

    private record Creation(NewTopic topic, CompletableFuture<Void> result) {
        void onFailure(Throwable failure) {
            result.completeExceptionally(
                    LogErrors.translateFailure("create topic \"%s\"".formatted(topic.name()), failure));
        }
    }

    TopicCreator(Admin admin, ClientSession session) {
        this.admin = admin;
        this.session = session;
    }

    CompletableFuture<Void> createTopic(NewTopic topic) {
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
            List<String> topics = requestCreation(creations);
            session.runWithRetries(() -> checkPropagation(topics));
            // A leader answers only after it has created the partition's log.
            topics.forEach(topic -> new OffsetLister(session, topic).listRanges());
            creations.forEach(creation -> creation.result().complete(null));
        } catch (RuntimeException e) {
            creations.forEach(creation -> creation.onFailure(e));
        }
    }

    /** Returns the topics that now exist, and fails the other creations. */
    private List<String> requestCreation(List<Creation> creations) {
        var outcomes = admin.createTopics(
                        creations.stream().map(Creation::topic).toList())
                .values();
        Set<String> topics = new LinkedHashSet<>(outcomes.keySet());
        for (Creation creation : creations) {
            try {
                Objects.requireNonNull(outcomes.get(creation.topic().name()))
                        .toCompletionStage()
                        .toCompletableFuture()
                        .join();
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof TopicExistsException)) {
                    creation.onFailure(e);
                    topics.remove(creation.topic().name());
                }
            }
        }
        return List.copyOf(topics);
    }

    /** Throws a retriable exception unless every broker knows {@code topics} and their leaders. */
    private void checkPropagation(List<String> topics) {
        MetadataCache metadata = session.getMetadata();
        for (Node broker :
                metadata.fetchMetadata(metadata.getAnyBroker(), List.of()).brokers()) {
            MetadataResponse response = metadata.fetchMetadata(broker, topics);
            if (!response.errors().isEmpty()) {
                throw new LeaderNotAvailableException("broker %d reports %s".formatted(broker.id(), response.errors()));
            }
        }
    }
}
