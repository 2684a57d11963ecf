package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReferenceFeed;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.catalog.StreamTiming;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.RemoteTopic;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.formats.RecordFormat;
import io.bullpen.lifecycle.feed.FeedReader;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.ColumnLists;
import io.bullpen.lifecycle.query.OutputTopics;
import io.bullpen.lifecycle.query.QueryRemoval;
import io.bullpen.lifecycle.source.DerivedColumns;
import io.bullpen.lifecycle.source.TopicSample;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import io.bullpen.lifecycle.transaction.Dependents;
import io.bullpen.plan.table.FormatOptions;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.SequenceLayout;
import io.bullpen.plan.table.SourcePartitioning;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.plan.table.Table;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import io.bullpen.sql.StreamDefinition;
import io.bullpen.sql.ValueText;
import io.bullpen.sql.binder.QueryTranslator;
import io.bullpen.sql.lexer.Intervals;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code CREATE TABLE}, {@code ALTER TABLE ... SET} and {@code DROP TABLE}. */
public final class TableChanges {
    private static final int MAX_LISTED_QUERIES = 5;

    private final ChangeContext context;

    public TableChanges(ChangeContext context) {
        this.context = context;
    }

    public CompletableFuture<Catalog> createTable(Statement.CreateTable statement) {
        String name = statement.table().name();

        if (CatalogLookup.findTable(context.catalog(), name).isPresent() && statement.ifNotExists()) {
            return context.skipStatement("table \"%s\" already exists".formatted(name));
        }
        CatalogLookup.checkNameIsFree(context.catalog(), name);
        return switch (statement.table()) {
            case ReferenceTable table ->
                statement.feed() == null
                        ? recordTable(table, new ReferenceEntry(table, List.of()))
                        : createFeed(table, statement.feed());
            case StreamTable declared -> {
                StreamTable table = bindCluster(declared);
                yield awaitTopic(declared)
                        .thenComposeAsync(
                                topic -> completeTable(table, statement.pending(), topic)
                                        .thenCompose(complete -> createStream(complete, topic)),
                                context.executor());
            }
        };
    }

    public CompletableFuture<Catalog> setOptions(Statement.SetTableOptions statement) {
        StreamEntry stream = CatalogLookup.requireStream(context.catalog(), statement.table());
        return context.withHistory(Action.ALTER, ObjectKind.TABLE, statement.table(), "set " + statement.options())
                .recordChanges(List.of(new CatalogChange.SetTiming(
                        stream.table().name(), applyOptions(stream.timing(), statement.options()))));
    }

    public CompletableFuture<Catalog> dropTable(Statement.Drop statement) {
        Catalog catalog = context.catalog();
        String name = statement.name();
        if (CatalogLookup.findTable(catalog, name).isEmpty() && (statement.ifExists() || statement.purge())) {
            return context.skipDrop(statement);
        }
        checkNoReaders(CatalogLookup.requireTable(catalog, name).name());
        Dependents.checkDrop(context, name);
        return Dataflows.removeDataflows(context, catalog.listDataflows(name))
                .thenCompose(_ -> context.withHistory(Action.DROP, ObjectKind.TABLE, name, "")
                        .recordChanges(List.of(new CatalogChange.RemoveTable(name))));
    }

    private CompletableFuture<TopicDescription> awaitTopic(StreamTable declared) {
        return context.log()
                .awaitTopic(bindCluster(declared).topic())
                .thenApply(topic -> topic.orElseThrow(() -> createMissingTopicError(declared)));
    }

    private CompletableFuture<Catalog> createFeed(ReferenceTable table, StreamTable declared) {
        StreamTable source = bindCluster(declared);
        return awaitTopic(declared)
                .thenComposeAsync(
                        topic -> {
                            var feed = new ReferenceFeed(
                                    source,
                                    createEntry(source, topic).schemaHistory(),
                                    ReferenceFeed.Progress.createInitial(topic.id()));
                            if (!topic.compacted()) {
                                context.notices()
                                        .accept(
                                                "topic \"%s\" is not compacted, so the table lacks the rows whose records have expired"
                                                        .formatted(declared.topic()));
                            }
                            return new FeedReader(context.log(), context.executor())
                                    .checkSample(table, feed, context.notices())
                                    .thenCompose(_ ->
                                            recordTable(table, new ReferenceEntry(table, List.of()).withFeed(feed)));
                        },
                        context.executor());
    }

    private CompletableFuture<StreamTable> completeTable(
            StreamTable table, @Nullable StreamDefinition pending, TopicDescription topic) {
        if (pending == null) {
            return CompletableFuture.completedFuture(table);
        }
        CompletableFuture<List<String>> derivation = pending.listsFields()
                ? CompletableFuture.completedFuture(List.of())
                : DerivedColumns.deriveColumns(
                        context.log(), context.executor(), createEntry(table, topic), context.notices());
        return derivation.thenApplyAsync(
                derived -> bindCluster(pending.buildTable(derived, QueryTranslator::translateColumn)),
                context.executor());
    }

    private StreamEntry createEntry(StreamTable table, TopicDescription topic) {
        String descriptorFile = table.options().get(FormatOptions.PROTOBUF_DESCRIPTOR_FILE);
        if (descriptorFile != null) {
            context.log().checkFileAccess(descriptorFile);
        }
        return new StreamEntry(
                        bindPartitionCount(table, topic.partitionCount()),
                        topic.id(),
                        topic.partitionCount(),
                        List.of(),
                        Map.of())
                .withTiming(applyOptions(StreamTiming.DEFAULT, table.options()))
                .withSchemaHistory(RecordFormat.of(table.format()).loadSchemas(table));
    }

    private CompletableFuture<Catalog> createStream(StreamTable table, TopicDescription topic) {
        SequenceLayout.of(table).checkRange(topic.partitionCount() - 1, 0);
        if (topic.compacted()) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the topic of table \"%s\" is compacted, so a recovery could read fewer records than the first run; set cleanup.policy=delete on the topic"
                            .formatted(table.name()));
        }
        if (!topic.missingSafeguards().isEmpty()) {
            context.notices()
                    .accept(
                            "the failure of a broker can lose acknowledged records of topic \"%s\", which stops its queries; set %s on the topic"
                                    .formatted(
                                            RemoteTopic.extractName(table.topic()),
                                            String.join(", ", topic.missingSafeguards())));
        }
        StreamEntry entry = createEntry(table, topic);
        return TopicSample.checkDefinition(context.log(), context.executor(), entry, context.notices())
                .thenCompose(sampled ->
                        OutputTopics.createSideOutputs(context, table.name()).thenApply(_ -> sampled))
                .thenCompose(sampled -> recordTable(table, sampled));
    }

    /** The history omits the options, because a URL among them can contain a password. */
    private CompletableFuture<Catalog> recordTable(Table table, CatalogChange entry) {
        return context.withHistory(
                        Action.CREATE, ObjectKind.TABLE, table.name(), ColumnLists.formatNames(table.columns()))
                .recordChanges(List.of(entry));
    }

    private static StreamTiming applyOptions(StreamTiming timing, Map<String, String> options) {
        Map<String, String> written = new TreeMap<>(timing.written());
        written.putAll(options);
        written.keySet().retainAll(Statement.SetTableOptions.NAMES);
        return new StreamTiming(
                written,
                Intervals.tryParseDuration(written.getOrDefault("idle-timeout", "")),
                Intervals.tryParseDuration(written.getOrDefault("checkpoint-interval", "")),
                StreamDefinition.tryParseCount(written.getOrDefault("parallelism", "")),
                StreamDefinition.tryParseCount(written.getOrDefault("replicas", "")));
    }

    private void checkNoReaders(String table) {
        context.catalog().queries().values().stream()
                .filter(entry -> CatalogLookup.readsTable(entry, table))
                .forEach(entry -> QueryRemoval.checkCompleted(
                        context.catalog(), entry.query().name()));
        List<String> readers = context.catalog().queries().values().stream()
                .filter(entry -> CatalogLookup.readsTable(entry, table))
                .filter(entry -> !CatalogLookup.isSuperseded(
                        context.catalog(), context.control().getStatus(), entry))
                .sorted(Comparator.comparingLong(QueryEntry::endNanos).reversed())
                .map(TableChanges::describeReader)
                .toList();
        if (!readers.isEmpty()) {
            String names = readers.stream().limit(MAX_LISTED_QUERIES).collect(Collectors.joining(", "));
            String remainder = readers.size() > MAX_LISTED_QUERIES
                    ? " and %d more".formatted(readers.size() - MAX_LISTED_QUERIES)
                    : "";
            throw new QueryException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "table \"%s\" is read by %s%s; drop its queries first".formatted(table, names, remainder));
        }
    }

    private static String describeReader(QueryEntry entry) {
        return entry.isCurrent()
                ? entry.query().name()
                : "%s (a dropped or replaced version, needed for event times before %s)"
                        .formatted(entry.query().name(), ValueText.formatTimestamp(entry.endNanos()));
    }

    private static QueryException createMissingTopicError(StreamTable table) {
        return new QueryException(
                SqlState.UNDEFINED_OBJECT,
                ("topic \"%s\" does not exist; create it with: kafka-topics.sh --bootstrap-server HOST:PORT --create"
                                + " --topic %s --partitions N --config message.timestamp.type=LogAppendTime")
                        .formatted(table.topic(), table.topic()));
    }

    private static StreamTable bindCluster(StreamTable table) {
        RemoteTopic remote = new RemoteTopic(table.topic(), table.listClientProperties());
        return remote.clientProperties().isEmpty()
                ? table
                : table.withSource(remote.formatAddress(), table.partitioning());
    }

    private static StreamTable bindPartitionCount(StreamTable table, int partitionCount) {
        SourcePartitioning declared = table.partitioning();
        if (declared == null) {
            return table;
        }
        return table.withSource(
                table.topic(), new SourcePartitioning(declared.columnIndex(), declared.partitioner(), partitionCount));
    }
}
