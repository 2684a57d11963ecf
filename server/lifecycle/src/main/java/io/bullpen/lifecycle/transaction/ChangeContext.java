package io.bullpen.lifecycle.transaction;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.HistoryEntry;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.LogService;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.sql.Statement;
import io.bullpen.sql.Statement.ObjectKind;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What one statement needs to compute and record its change.
 *
 * @param catalog the catalog when the statement started; {@link #recordAtCut} detects the later changes that matter
 * @param executor runs work that is too long for the threads of the coordinator and the log
 * @param notices receives messages for the user, on any thread
 * @param exemptDependents see {@link CatalogEditor#withExemptDependents}
 * @param history is added to each transaction that changes anything
 */
public record ChangeContext(
        ClusterControl control,
        LogService log,
        Namespace namespace,
        InstantSource clock,
        Executor executor,
        Catalog catalog,
        Consumer<String> notices,
        String userName,
        Set<String> exemptDependents,
        StatementQueue.Entry<?> queueEntry,
        List<HistoryEntry> history) {
    /** Returns the context for the one transaction that performs {@code action}. */
    public ChangeContext withHistory(Action action, ObjectKind kind, String name, String detail) {
        HistoryEntry entry =
                new HistoryEntry(getNowNanos(), userName, action, kind.name().toLowerCase(Locale.ROOT), name, detail);
        return new ChangeContext(
                control,
                log,
                namespace,
                clock,
                executor,
                catalog,
                notices,
                userName,
                exemptDependents,
                queueEntry,
                Stream.concat(history.stream(), Stream.of(entry)).toList());
    }

    /** Returns the context for a further transaction, given the {@code recorded} result of the previous one. */
    public ChangeContext withCatalog(Catalog recorded) {
        return new ChangeContext(
                control,
                log,
                namespace,
                clock,
                executor,
                recorded,
                notices,
                userName,
                exemptDependents,
                queueEntry,
                history);
    }

    public long getNowNanos() {
        return Duration.between(Instant.EPOCH, clock.instant()).toNanos();
    }

    /** Records changes that affect no result. */
    public CompletableFuture<Catalog> recordChanges(List<CatalogChange> changes) {
        return recordAtCut(new ClusterControl.Hold.Nothing(), (_, _) -> CompletableFuture.completedFuture(changes));
    }

    /** Records the history of an action that is no transaction of this context. */
    public CompletableFuture<Catalog> recordHistory(List<HistoryEntry> entries) {
        return control.recordChanges(_ -> beginCommit(List.copyOf(entries)));
    }

    /** Holds one dataflow, and records what {@code update} computes from the latest catalog and the earliest cut. */
    public CompletableFuture<Catalog> recordAtCut(
            int dataflowId, BiFunction<Catalog, Long, List<CatalogChange>> update) {
        return recordAtCut(
                new ClusterControl.Hold.Steps(dataflow -> dataflow.id() == dataflowId), (latest, earliestCutNanos) -> {
                    if (!latest.dataflows().containsKey(dataflowId)) {
                        throw new CatalogChangedException();
                    }
                    return CompletableFuture.completedFuture(update.apply(latest, earliestCutNanos));
                });
    }

    /** Runs {@code update}, unless the users or definitions that the statement was validated against have changed. */
    public CompletableFuture<Catalog> recordAtCut(ClusterControl.Hold hold, ClusterControl.Update update) {
        return control.updateCatalog(hold, (latest, earliestCutNanos) -> {
            queueEntry.checkNotCanceled();
            if (latest.nextId() != catalog.nextId()
                    || !latest.users().equals(catalog.users())
                    || !latest.roles().equals(catalog.roles())
                    || !latest.definitions().equals(catalog.definitions())
                    || !latest.indexes().equals(catalog.indexes())
                    || !listRelevantTables(latest).equals(listRelevantTables(catalog))
                    || !CatalogLookup.listTables(latest).equals(CatalogLookup.listTables(catalog))
                    || !listTopicIds(latest).equals(listTopicIds(catalog))
                    || !latest.listIncompleteDrops().equals(catalog.listIncompleteDrops())
                    || !listOpenQueries(latest).equals(listOpenQueries(catalog))) {
                throw new CatalogChangedException();
            }
            return update.computeChanges(latest, earliestCutNanos)
                    .thenApply(changes -> checkJoinedVersions(latest, changes))
                    .thenApply(changes -> changes.isEmpty()
                            ? changes
                            : beginCommit(Stream.concat(changes.stream(), history.stream())
                                    .toList()));
        });
    }

    /** Describes the topic of {@code stream}, and fails unless it is the one for which the table was created. */
    public CompletableFuture<TopicDescription> checkSourceTopic(StreamEntry stream) {
        return log.describeTopic(stream.table().topic()).thenApply(description -> {
            if (description.isEmpty() || !description.get().id().equals(stream.topicId())) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "topic \"%s\" was deleted after table \"%s\" was created; drop the table and create it again"
                                .formatted(
                                        stream.table().topic(), stream.table().name()));
            }
            return description.get();
        });
    }

    /** Returns every known mark of stream {@code table}: the recorded ones, and those of its queries and dataflows. */
    public List<ReplayMark> listMarks(String table) {
        List<ReplayMark> marks = new ArrayList<>(catalog.getStream(table).marks());
        for (DataflowEntry dataflow : catalog.listDataflows(table)) {
            marks.addAll(control.getStatus().listMarks(dataflow, table));
            catalog.listQueries(dataflow.id()).stream()
                    .filter(entry -> !entry.startPoints().isEmpty())
                    .forEach(entry -> marks.add(new ReplayMark(
                            dataflow.id(),
                            entry.query().startNanos(),
                            dataflow.getInput(table).selectPoints(entry.startPoints()))));
        }
        return marks;
    }

    /** Completes a {@code DROP} of an object that does not exist. */
    public CompletableFuture<Catalog> skipDrop(Statement.Drop statement) {
        return statement.purge()
                ? CompletableFuture.completedFuture(catalog)
                : skipStatement(statement.kind().formatName(statement.name()) + " does not exist");
    }

    /** Completes a statement that {@code IF EXISTS} or {@code IF NOT EXISTS} makes a no-op. */
    public CompletableFuture<Catalog> skipStatement(String reason) {
        notices.accept(reason + ", skipping");
        return CompletableFuture.completedFuture(catalog);
    }

    /** Returns {@code changes}, unless a new query would read rows from a time whose reference rows have been freed. */
    private List<CatalogChange> checkJoinedVersions(Catalog latest, List<CatalogChange> changes) {
        for (CatalogChange change : changes) {
            if (change instanceof QueryEntry entry
                    && !latest.queries().containsKey(entry.query().id())) {
                for (ReferenceEntry table : latest.listJoinedTables(List.of(entry.query()))) {
                    if (!control.isDryRun()) {
                        table.requireLoaded();
                    }
                    if (entry.getEntryNanos() != Long.MIN_VALUE) {
                        table.requireVersion(entry.getEntryNanos());
                    } else if (table.oldestNanos() != Long.MIN_VALUE) {
                        notices.accept(
                                "the versions of table \"%s\" before %s have been freed, so the query fails if its source has an earlier row"
                                        .formatted(table.table().name(), Instant.EPOCH.plusNanos(table.oldestNanos())));
                    }
                }
            }
        }
        return changes;
    }

    /** A table with a topic can change at any moment, so its changes and the statements about other objects do not restart each other. */
    private List<ReferenceEntry> listRelevantTables(Catalog version) {
        List<ReferenceEntry> named = version.references().values().stream()
                .filter(entry ->
                        entry.feed() != null && queueEntry.hasName(entry.table().name()))
                .toList();
        return named.isEmpty()
                ? version.references().values().stream()
                        .filter(entry -> entry.feed() == null)
                        .toList()
                : named;
    }

    private static List<QueryEntry> listOpenQueries(Catalog catalog) {
        return catalog.queries().values().stream()
                .filter(entry -> entry.isCurrent() || !entry.hasRecordedEnd())
                .toList();
    }

    /** Returns {@code changes}, which the caller then records. */
    private List<CatalogChange> beginCommit(List<CatalogChange> changes) {
        if (!changes.isEmpty()) {
            beginCommit();
        }
        return changes;
    }

    /** Throws if the statement is canceled, and otherwise prevents its cancellation. */
    public void beginCommit() {
        if (!control.isDryRun()) {
            queueEntry.beginCommit();
        }
    }

    private static List<String> listTopicIds(Catalog catalog) {
        return catalog.streams().values().stream().map(StreamEntry::topicId).toList();
    }
}
