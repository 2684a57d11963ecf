package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.HistoryEntry;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.RowCounts;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Futures;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.LogException;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.CatalogChangedException;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.sql.QueryOptions;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and deletes the topics of results and side outputs. Only {@code PURGE} deletes a topic that has records. */
public final class OutputTopics {
    private static final long UNLIMITED_RETENTION = -1;
    private static final int MAX_DELETION_LOOKUPS = 1000;

    private OutputTopics() {}

    /** Starts to look up the result topic of query {@code name}, and returns the action that removes an empty one. */
    static Supplier<CompletableFuture<Void>> prepareRemoval(ChangeContext context, String name) {
        String topic = context.namespace().getResultTopic(name);
        CompletableFuture<Optional<TopicDescription>> lookup = context.log().describeTopic(topic);
        return () -> lookup.thenCompose(existing ->
                existing.isEmpty() ? CompletableFuture.allOf() : deleteIfEmpty(context, topic, ObjectKind.QUERY, name));
    }

    static CompletableFuture<Void> createResultTopic(ChangeContext context, QueryDraft draft) {
        return createTopic(
                context,
                draft.getTopic(context.namespace()),
                draft.partitionCount(),
                buildConfiguration(draft.options().retentionMillis()));
    }

    /** Creates the topic of {@code entry} again if it was deleted. */
    static CompletableFuture<Void> restoreResultTopic(ChangeContext context, QueryEntry entry) {
        Map<String, String> configuration = buildResultConfiguration(entry);
        return context.log()
                .describeTopic(entry.topic())
                .thenCompose(existing -> existing.isPresent()
                        ? recordDeletionIfRecreated(context, entry)
                        : recordDeletion(context, entry)
                                .thenCompose(_ -> createTopic(
                                        context, entry.topic(), entry.query().partitionCount(), configuration)));
    }

    /** Creates those result and side output topics of a restored {@code catalog} that do not exist. */
    public static CompletableFuture<?> createMissingTopics(LogService log, Namespace namespace, Catalog catalog) {
        Map<String, QueryEntry> lastVersions = new TreeMap<>();
        catalog.queries().values().forEach(entry -> lastVersions.put(entry.topic(), entry));
        return Futures.collectAll(Stream.concat(
                        lastVersions.values().stream()
                                .map(entry -> log.createTopic(
                                        entry.topic(),
                                        entry.query().partitionCount(),
                                        buildResultConfiguration(entry))),
                        catalog.streams().keySet().stream()
                                .flatMap(table -> listSideOutputs(namespace, table).stream())
                                .map(topic -> log.createTopic(topic, 1, buildConfiguration(UNLIMITED_RETENTION))))
                .toList());
    }

    private static Map<String, String> buildResultConfiguration(QueryEntry entry) {
        String retention = entry.options().get("retention");
        return buildConfiguration(retention == null ? null : QueryOptions.tryParseRetentionMillis(retention));
    }

    /** Retention never lowers an end offset, so a topic that ends at 0 is not the one in which rows were committed. */
    private static CompletableFuture<Void> recordDeletionIfRecreated(ChangeContext context, QueryEntry entry) {
        return listOffsetsIfPresent(context, entry.topic())
                .thenCompose(offsets ->
                        offsets.stream().allMatch(range -> range.end() == 0) && hasCommittedRows(context, entry)
                                ? recordDeletion(context, entry)
                                : CompletableFuture.allOf());
    }

    /** Returns true if a version of {@code entry} has committed a row since the last recorded deletion of its topic. */
    private static boolean hasCommittedRows(ChangeContext context, QueryEntry entry) {
        Catalog catalog = context.catalog();
        int lastDeletedId = catalog.failures().stream()
                .filter(failure -> failure.topicDeleted() && failure.topic().equals(entry.topic()))
                .mapToInt(QueryFailure::lastVersionId)
                .reduce(Integer.MIN_VALUE, Math::max);
        ClusterStatus status = context.control().getStatus();
        List<RowCounts> counts = catalog.dataflows().values().stream()
                .flatMap(dataflow -> ClusterStatus.listRowCounts(dataflow, status.listTasks(dataflow)).stream())
                .toList();
        return QueryLineage.of(catalog, entry).versions().stream()
                .map(version -> version.query().id())
                .anyMatch(id -> id > lastDeletedId && counts.stream().anyMatch(part -> part.countResults(id) > 0));
    }

    /**
     * No writer notices a deletion while its query is suspended. The record precedes the new topic, which would hide the
     * deletion, and restarts the statement.
     */
    private static CompletableFuture<Void> recordDeletion(ChangeContext context, QueryEntry entry) {
        QueryLineage lineage = QueryLineage.of(context.catalog(), entry);
        QueryEntry writer = lineage.getLastWriter();
        int lastVersionId = lineage.versions().getLast().query().id();
        Optional<QueryFailure> unresolved = context.catalog()
                .findFailure(entry.topic())
                .filter(failure ->
                        failure.lastVersionId() >= lastVersionId || writer.endNanos() < failure.computeEndNanos());
        if (context.control().isDryRun()
                || unresolved.filter(QueryFailure::topicDeleted).isPresent()) {
            return CompletableFuture.allOf();
        }
        if (unresolved.isEmpty()) {
            new StoppedWriters(context, lineage).checkOutputCommitted();
        }
        QueryFailure deletion = unresolved
                .map(QueryFailure::markTopicDeleted)
                .orElseGet(() -> QueryFailure.ofDeletedTopic(writer, lastVersionId));
        return context.recordChanges(List.of(deletion)).thenAccept(_ -> {
            throw new CatalogChangedException();
        });
    }

    /** All side outputs have one retention, which Kafka stores as that of the error topic. */
    public static CompletableFuture<List<Void>> createSideOutputs(ChangeContext context, String table) {
        return context.log()
                .describeTopic(context.namespace().getErrorPartition().topic())
                .thenApply(errors -> buildConfiguration(
                        errors.map(TopicDescription::retentionMillis).orElse(UNLIMITED_RETENTION)))
                .thenCompose(configuration -> Futures.collectAll(listSideOutputs(context.namespace(), table).stream()
                        .map(topic -> deleteIfEmpty(context, topic, ObjectKind.TABLE, table)
                                .thenCompose(_ -> createTopic(context, topic, 1, configuration)))
                        .toList()));
    }

    /** Deletes the output topics of the dropped object that {@code statement} names. */
    public static CompletableFuture<Void> purgeTopics(ChangeContext context, Statement.Drop statement) {
        String name = statement.name();
        ChangeContext recording = context.withHistory(Action.PURGE, statement.kind(), name, "");
        List<String> topics;
        if (statement.kind() == ObjectKind.QUERY) {
            QueryRemoval.checkHasEnded(context.catalog(), name);
            topics = List.of(context.namespace().getResultTopic(name));
        } else {
            CatalogLookup.checkNameIsFree(context.catalog(), name);
            topics = listSideOutputs(context.namespace(), name);
        }
        return deleteTopics(recording, topics)
                .thenCompose(_ -> recording.recordHistory(recording.history()))
                .thenAccept(_ -> {});
    }

    static List<String> listSideOutputs(Namespace namespace, String table) {
        return List.of(
                namespace.getLatePartition(table).topic(),
                namespace.getRejectedPartition(table).topic());
    }

    private static CompletableFuture<Void> createTopic(
            ChangeContext context, String topic, int partitionCount, Map<String, String> configuration) {
        return context.queueEntry().runWrite(() -> context.log().createTopic(topic, partitionCount, configuration));
    }

    /** A null {@code retentionMillis} selects the broker's default. */
    private static Map<String, String> buildConfiguration(@Nullable Long retentionMillis) {
        Map<String, String> configuration = new TreeMap<>();
        configuration.put("cleanup.policy", "delete");
        if (retentionMillis != null) {
            configuration.put("retention.ms", retentionMillis.toString());
            configuration.put("retention.bytes", Long.toString(UNLIMITED_RETENTION));
        }
        return configuration;
    }

    /** An empty topic may have other settings than the new one needs. A topic with records fails the statement. */
    private static CompletableFuture<Void> deleteIfEmpty(
            ChangeContext context, String topic, ObjectKind kind, String name) {
        return context.log().describeTopic(topic).thenCompose(existing -> {
            if (existing.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            }
            return listOffsetsIfPresent(context, topic).thenCompose(offsets -> {
                if (offsets.stream().anyMatch(range -> range.start() < range.end())) {
                    throw new QueryException(
                            SqlState.DUPLICATE_OBJECT,
                            ("topic \"%s\" still holds the records of an earlier %s; choose another name, or delete them with"
                                            + " DROP %s \"%s\" PURGE")
                                    .formatted(topic, kind.name().toLowerCase(Locale.ROOT), kind, name));
                }
                return deleteTopics(context, List.of(topic));
            });
        });
    }

    /** Brokers learn of a deletion one by one, so a topic can be described after {@code PURGE} and then be missing. */
    static CompletableFuture<List<OffsetRange>> listOffsetsIfPresent(ChangeContext context, String topic) {
        return context.log()
                .listOffsets(topic)
                .exceptionallyCompose(failure -> Scope.unwrapFailure(failure) instanceof LogException cause
                                && cause.getReason() == LogException.Reason.DATA_MISSING
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }

    /** Lets the next statement see a deletion, which Kafka acknowledges before its brokers have applied it. */
    private static CompletableFuture<Void> awaitDeletion(
            ChangeContext context, String topic, int remainingLookupCount) {
        return context.log()
                .describeTopic(topic)
                .thenCompose(existing -> existing.isEmpty() || remainingLookupCount == 0
                        ? CompletableFuture.allOf()
                        : awaitDeletion(context, topic, remainingLookupCount - 1));
    }

    /** The transaction fails on a deposed leader, whose catalog may lack an object that now uses the topics. */
    private static CompletableFuture<Void> deleteTopics(ChangeContext context, List<String> topics) {
        return context.recordHistory(context.history().stream()
                        .filter(entry -> entry.action() == Action.PURGE)
                        .map(HistoryEntry::toIncompletePurge)
                        .toList())
                .thenCompose(_ -> CompletableFuture.allOf(topics.stream()
                        .map(topic -> context.queueEntry()
                                .runWrite(() -> context.log().deleteTopic(topic))
                                .thenCompose(_ -> awaitDeletion(context, topic, MAX_DELETION_LOOKUPS)))
                        .toArray(CompletableFuture<?>[]::new)));
    }
}
