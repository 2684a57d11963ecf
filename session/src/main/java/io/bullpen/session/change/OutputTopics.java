package io.bullpen.session.change;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Creates the topics of results and side outputs. */
final class OutputTopics {
    static final long UNLIMITED_RETENTION = -1;

    private static final int MAX_MESSAGE_BYTES = 8 << 20;

    private OutputTopics() {}

    /**
     * Creates {@code topic}, which nothing in the catalog uses, after deleting what a dropped object left there.
     *
     * @param retentionMillis null for the broker's default
     */
    static CompletableFuture<Void> createEmptyTopic(
            ChangeContext context, String topic, int partitionCount, @Nullable Long retentionMillis) {
        Map<String, String> configuration = new TreeMap<>();
        configuration.put("cleanup.policy", "delete");
        configuration.put("max.message.bytes", Integer.toString(MAX_MESSAGE_BYTES));
        if (retentionMillis != null) {
            configuration.put("retention.ms", retentionMillis.toString());
            configuration.put("retention.bytes", Long.toString(UNLIMITED_RETENTION));
        }
        return context.log()
                .describeTopic(topic)
                .thenCompose(existing ->
                        existing.isPresent() ? deleteTopic(context, topic) : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> context.log().createTopic(topic, partitionCount, configuration));
    }

    /** The empty transaction fails on a deposed leader, whose catalog may lack a query that now uses the topic. */
    private static CompletableFuture<Void> deleteTopic(ChangeContext context, String topic) {
        return context.recordChanges(List.of())
                .thenCompose(_ -> context.log().deleteTopic(topic))
                .thenRun(() ->
                        context.notices().accept("deleted the earlier contents of topic \"%s\"".formatted(topic)));
    }
}
