package io.bullpen.lifecycle.query;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.sql.QueryOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The result topics that the query option {@code 'topic'} names. They belong to the user, so no statement deletes one. */
final class ChosenTopics {
    private ChosenTopics() {}

    /** Fails unless the query can be the only writer of {@code topic}. Returns {@code draft} with the partitions of an existing one. */
    static CompletableFuture<QueryDraft> checkTopic(ChangeContext context, QueryDraft draft, String topic) {
        if (topic.startsWith(context.namespace().prefix() + ".") || topic.startsWith("__")) {
            throw createError(topic, "has a reserved prefix");
        }
        if (context.catalog().streams().values().stream()
                .anyMatch(stream -> stream.table().topic().equals(topic))) {
            throw createError(topic, "is the source of a table");
        }
        for (QueryEntry other : context.catalog().queries().values()) {
            if (other.topic().equals(topic)) {
                throw createError(
                        topic,
                        "is written by query \"%s\"".formatted(other.query().name()));
            }
        }
        return context.log()
                .describeTopic(topic)
                .thenCompose(existing -> existing.isEmpty()
                        ? CompletableFuture.completedFuture(draft)
                        : context.log()
                                .listOffsets(topic)
                                .thenApply(offsets -> adoptTopic(draft, topic, existing.get(), offsets)));
    }

    static void refusePurge(QueryEntry entry) {
        if (entry.options().containsKey("topic")) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "PURGE does not delete topic \"%s\", which 'topic' names; omit PURGE, and use Kafka's tools"
                            .formatted(entry.topic()));
        }
    }

    private static QueryDraft adoptTopic(
            QueryDraft draft, String topic, TopicDescription description, List<OffsetRange> offsets) {
        QueryOptions options = draft.options();
        if (offsets.stream().anyMatch(range -> range.start() < range.end())) {
            throw createError(topic, "already has records");
        }
        if (description.compacted()) {
            throw createError(topic, "is compacted, so it would lose results");
        }
        if ((options.partitionCount() != null && options.partitionCount() != description.partitionCount())
                || (options.retentionMillis() != null && options.retentionMillis() != description.retentionMillis())) {
            throw createError(topic, "exists with other 'partitions' or another 'retention'");
        }
        return draft.withPartitionCount(description.partitionCount());
    }

    private static QueryException createError(String topic, String problem) {
        return new QueryException(
                SqlState.INVALID_PARAMETER_VALUE, "topic \"%s\" %s; choose another 'topic'".formatted(topic, problem));
    }
}
