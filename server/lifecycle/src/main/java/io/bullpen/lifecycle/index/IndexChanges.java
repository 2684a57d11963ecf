package io.bullpen.lifecycle.index;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.IndexEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.graph.output.ResultKeys;
import io.bullpen.environment.Scope;
import io.bullpen.environment.log.FetchedRecords;
import io.bullpen.environment.log.LogPartition;
import io.bullpen.environment.log.LogReader;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.lifecycle.access.ReadAccess;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.lookup.ColumnLists;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.SessionUser;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.sql.BoundedQuery;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import io.bullpen.sql.ValueText;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** {@code CREATE INDEX} and {@code DROP INDEX}, as executed by {@code actor}. */
public record IndexChanges(ChangeContext context, SessionUser actor) {
    /** Each index has a thread on every coordinator. */
    private static final int MAX_INDEX_COUNT = 1_000;

    private static final int PROBE_BYTES = 64 << 10;

    public CompletableFuture<Catalog> createIndex(Statement.CreateIndex statement) {
        Catalog catalog = context.catalog();
        if (statement.ifNotExists() && catalog.indexes().containsKey(statement.name())) {
            return context.skipStatement(ObjectKind.INDEX.formatName(statement.name()) + " already exists");
        }
        CatalogLookup.checkNameIsFree(catalog, statement.name());
        QueryEntry query = requireQuery(statement.query());
        // An index restricts the changes of its query.
        actor.checkOwner(catalog, statement.query());
        new ReadAccess(catalog, actor).checkRead(statement.query());
        checkColumns(query, statement.columns());
        if (catalog.indexes().size() >= MAX_INDEX_COUNT) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "the catalog holds at most %d indexes; drop unused ones".formatted(MAX_INDEX_COUNT));
        }
        if (context.control().isDryRun()) {
            return recordIndex(statement, "", List.of(), Long.MIN_VALUE);
        }
        return context.log().awaitTopic(query.topic()).thenCompose(description -> {
            String topicId = description
                    .orElseThrow(() -> new QueryException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "topic \"%s\" has been deleted".formatted(query.topic())))
                    .id();
            return context.log()
                    .listOffsets(query.topic())
                    .thenCompose(offsets -> findStartNanos(query.topic(), offsets)
                            .thenCompose(startNanos -> recordIndex(statement, topicId, offsets, startNanos)));
        });
    }

    public CompletableFuture<Catalog> dropIndex(Statement.Drop statement) {
        Catalog catalog = context.catalog();
        if (statement.ifExists() && !catalog.indexes().containsKey(statement.name())) {
            return context.skipDrop(statement);
        }
        IndexEntry index = CatalogLookup.requireIndex(catalog, statement.name());
        if (!index.owner().equals(actor.name())) {
            actor.checkOwner(
                    catalog,
                    ObjectKind.INDEX.formatName(index.name()),
                    CatalogLookup.requireQuery(catalog, index.query()).owner());
        }
        String topic = context.namespace().getIndexTopic(index.name());
        return context.withHistory(
                        Action.DROP,
                        ObjectKind.INDEX,
                        index.name(),
                        formatDefinition(index.query(), index.keyColumns()))
                .recordChanges(List.of(new CatalogChange.RemoveIndex(index.name())))
                .thenCompose(dropped -> context.log().deleteTopic(topic).handle((_, failure) -> {
                    if (failure != null) {
                        context.notices()
                                .accept("topic \"%s\" is no longer needed, but was not deleted: %s"
                                        .formatted(
                                                topic,
                                                Scope.unwrapFailure(failure).getMessage()));
                    }
                    return dropped;
                }));
    }

    private QueryEntry requireQuery(String name) {
        if (CatalogLookup.findTable(context.catalog(), name).isPresent()
                || context.catalog().definitions().containsKey(name)) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "an index holds the results of a standing query, and \"%s\" is none; use CREATE QUERY name AS SELECT ... first"
                            .formatted(name));
        }
        return CatalogLookup.requireQuery(context.catalog(), name);
    }

    /** Results are ordered only within a result key, so the rows of an index key must have one. */
    private void checkColumns(QueryEntry query, List<String> names) {
        List<Column> columns = query.query().plan().columns();
        var _ = ColumnLists.resolveColumns(
                BoundedQuery.describeStoredRows(query.query().name(), columns), names);
        List<StandingQuery> current = List.of(query.query());
        if (!ResultKeys.determinesKey(current, Set.copyOf(names))) {
            throw new QueryException(
                    SqlState.INVALID_TABLE_DEFINITION,
                    "the columns %s do not include the result key of \"%s\", so a key has no last row; select and list every column of its last PARTITION BY or GROUP BY, other than the window bounds"
                            .formatted(names, query.query().name()));
        }
        List<StandingQuery> writers = QueryLineage.of(context.catalog(), query).versions().stream()
                .filter(version -> version.hasOutput() || version.isCurrent())
                .map(QueryEntry::query)
                .toList();
        checkStableKey(query, writers, names);
        for (String name : IndexEntry.findDeletionColumn(columns) < 0 ? List.<String>of() : names) {
            if (ResultKeys.determinesKey(
                    current, names.stream().filter(other -> !other.equals(name)).collect(Collectors.toSet()))) {
                throw new QueryException(
                        SqlState.INVALID_TABLE_DEFINITION,
                        "a row with is_deleted removes a result key of \"%s\", and column \"%s\" is no part of that key; omit it"
                                .formatted(query.query().name(), name));
            }
        }
    }

    /** Throws unless all {@code writers} of the topic of {@code query} have one result key among the columns {@code names}. */
    public static void checkStableKey(QueryEntry query, List<StandingQuery> writers, List<String> names) {
        if (!ResultKeys.determinesKey(writers, Set.copyOf(names))) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "an earlier definition of \"%s\" may have had another result key, so its rows have no order; create the query under a new name"
                            .formatted(query.query().name()));
        }
    }

    private CompletableFuture<Catalog> recordIndex(
            Statement.CreateIndex statement, String topicId, List<OffsetRange> offsets, long startNanos) {
        List<Long> startOffsets = offsets.stream().map(OffsetRange::start).toList();
        return context.withHistory(
                        Action.CREATE,
                        ObjectKind.INDEX,
                        statement.name(),
                        formatDefinition(statement.query(), statement.columns()))
                .recordAtCut(
                        new ClusterControl.Hold.Nothing(),
                        (latest, _) -> CompletableFuture.completedFuture(List.of(new IndexEntry(
                                latest.version(),
                                statement.name(),
                                actor.name(),
                                statement.query(),
                                statement.columns(),
                                topicId,
                                startOffsets,
                                startNanos))))
                .thenApply(catalog -> {
                    if (startNanos != Long.MIN_VALUE) {
                        context.notices()
                                .accept(
                                        "older results of \"%s\" have expired, so index \"%s\" has the rows that were committed from %s"
                                                .formatted(
                                                        statement.query(),
                                                        statement.name(),
                                                        ValueText.formatTimestamp(startNanos)));
                    }
                    return catalog;
                });
    }

    /** Returns the latest time of the first record among the partitions that have lost records. */
    private CompletableFuture<Long> findStartNanos(String topic, List<OffsetRange> offsets) {
        LogReader reader = context.log().openReader();
        CompletableFuture<Long> latest = CompletableFuture.completedFuture(Long.MIN_VALUE);
        for (int index = 0; index < offsets.size(); index++) {
            LogPartition partition = new LogPartition(topic, index);
            long start = offsets.get(index).start();
            if (start > 0) {
                latest = latest.thenCompose(earlier ->
                        findRecordNanos(reader, partition, start).thenApply(nanos -> Math.max(earlier, nanos)));
            }
        }
        return latest.whenComplete((_, _) -> reader.close());
    }

    /** Returns the time of the first record from {@code offset}, or the current time if there is none. */
    private CompletableFuture<Long> findRecordNanos(LogReader reader, LogPartition partition, long offset) {
        return reader.fetch(List.of(new PartitionFetch(partition, null, offset, PROBE_BYTES)), 0)
                .thenCompose(results -> {
                    FetchedRecords fetched = results.getFirst();
                    if (fetched.records().advance()) {
                        return CompletableFuture.completedFuture(
                                TimeUnit.MILLISECONDS.toNanos(fetched.records().getTimestampMillis()));
                    }
                    return fetched.nextOffset() > offset
                            ? findRecordNanos(reader, partition, fetched.nextOffset())
                            : CompletableFuture.completedFuture(context.getNowNanos());
                });
    }

    private static String formatDefinition(String query, List<String> columns) {
        return "ON %s (%s)".formatted(query, String.join(", ", columns));
    }
}
