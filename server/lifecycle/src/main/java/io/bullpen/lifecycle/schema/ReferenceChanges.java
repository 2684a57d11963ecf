package io.bullpen.lifecycle.schema;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.ChangeSplitter;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryFailure;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.ReferenceEntry;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Futures;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.CatalogChangedException;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.sql.ValueText;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives an edit of a reference table its event time, and records it. All parts of a large edit but the last are staged in
 * transactions without a hold, so the steps wait for one small transaction.
 *
 * @param finalChanges are recorded with the last part
 * @param commitCheck runs before each transaction, and may throw
 */
record ReferenceChanges(
        String table,
        List<? extends CatalogChange> finalChanges,
        Runnable commitCheck,
        Function<StreamEntry, StreamTail> tails) {
    /** A change that is at most this far ahead of the output keeps its time, so that consecutive statements need no scan. */
    private static final long MAX_DEFERRAL_NANOS = Duration.ofSeconds(5).toNanos();

    /** Output that is at most this old has no backlog. */
    private static final long MAX_LAG_NANOS = Duration.ofSeconds(2).toNanos();

    /** A scheduled change is one record of the catalog, and every node holds it as text. */
    private static final int MAX_SCHEDULED_ROW_COUNT = 1_000_000;

    private static final long MAX_SCHEDULED_BYTES = 64 << 20;

    CompletableFuture<Catalog> recordEdit(ChangeContext context, RowEdit edit) {
        return recordParts(context, new ChangeSplitter(edit.toChange(ReferenceEntry.STAGED_NANOS)), false);
    }

    /** Records {@code edit} for {@code effectiveNanos}, or fails if an ordinary change would apply later than that. */
    CompletableFuture<Catalog> scheduleEdit(ChangeContext context, RowEdit edit, long effectiveNanos) {
        ReferenceEntry entry = CatalogLookup.requireReference(context.catalog(), table);
        long rowCount = Stream.concat(entry.schedule().stream(), Stream.of(edit.toChange(effectiveNanos)))
                .mapToLong(change -> (long) change.deletedRows().size()
                        + change.upsertedRows().size())
                .sum();
        if (rowCount > MAX_SCHEDULED_ROW_COUNT || edit.usedBytes() > MAX_SCHEDULED_BYTES) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "table \"%s\" can have %d rows that await their effective_time, and %d MiB in one statement; change fewer rows"
                            .formatted(table, MAX_SCHEDULED_ROW_COUNT, MAX_SCHEDULED_BYTES >> 20));
        }
        return recordAtChangeTime(context, timeNanos -> {
            long earliestNanos = Math.max(timeNanos, entry.findLastAppliedNanos(Long.MAX_VALUE));
            if (effectiveNanos < earliestNanos) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "effective_time has passed for table \"%s\", whose changes apply from %s UTC; set a later time, or RESET effective_time"
                                .formatted(table, ValueText.formatTimestamp(earliestNanos)));
            }
            return completeChanges(new CatalogChange.ScheduleChange(table, edit.toChange(effectiveNanos)));
        });
    }

    private CompletableFuture<Catalog> recordParts(ChangeContext context, ChangeSplitter parts, boolean continuation) {
        ReferenceEntry.Change part = parts.next();
        LongFunction<CatalogChange> change =
                timeNanos -> new CatalogChange.ChangeReference(table, part.withTime(timeNanos), continuation);
        if (parts.hasNext()) {
            return context.recordAtCut(new ClusterControl.Hold.Nothing(), (_, _) -> {
                        commitCheck.run();
                        return CompletableFuture.completedFuture(List.of(change.apply(ReferenceEntry.STAGED_NANOS)));
                    })
                    .thenComposeAsync(
                            catalog -> recordParts(context.withCatalog(catalog), parts, true), context.executor());
        }
        // The edit was computed without the scheduled changes. If one precedes it, that is applied, and the edit
        // computed again.
        ReferenceEntry entry = CatalogLookup.requireReference(context.catalog(), table);
        var isOutdated = new AtomicBoolean();
        return recordAtChangeTime(context, timeNanos -> {
                    isOutdated.set(entry.hasDueChange(timeNanos));
                    return isOutdated.get()
                            ? CompletableFuture.completedFuture(
                                    List.of(new CatalogChange.ApplySchedule(table, timeNanos)))
                            : completeChanges(change.apply(timeNanos));
                })
                .thenApply(catalog -> {
                    if (isOutdated.get()) {
                        throw new CatalogChangedException();
                    }
                    return catalog;
                });
    }

    private CompletableFuture<List<CatalogChange>> completeChanges(CatalogChange change) {
        commitCheck.run();
        return CompletableFuture.completedFuture(
                Stream.concat(Stream.of(change), finalChanges.stream()).toList());
    }

    /** Records the {@code changes} for the first event time that no reader of the table has processed. */
    private CompletableFuture<Catalog> recordAtChangeTime(
            ChangeContext context, LongFunction<CompletableFuture<List<CatalogChange>>> changes) {
        return listReaders(context.catalog(), table).isEmpty()
                ? context.recordAtCut(new ClusterControl.Hold.Nothing(), (_, _) -> changes.apply(Long.MIN_VALUE))
                : findEarliestNanos(context)
                        .thenCompose(earliestNanos ->
                                findBacklogEndNanos(context).thenApply(endNanos -> Math.max(earliestNanos, endNanos)))
                        .thenCompose(earliestNanos -> applyAtCut(context, changes, earliestNanos));
    }

    static List<QueryEntry> listReaders(Catalog catalog, String table) {
        return catalog.queries().values().stream()
                .filter(query -> CatalogLookup.readsTable(query, table))
                .toList();
    }

    /**
     * A change moves all later ones to its own time. That is right only for those that lie beyond both the clock and the
     * records of the readers' streams. Any other one has applied on time, even if no remaining reader has reached it.
     */
    private CompletableFuture<Long> findEarliestNanos(ChangeContext context) {
        Catalog catalog = context.catalog();
        ReferenceEntry entry = CatalogLookup.requireReference(catalog, table);
        ClusterStatus status = context.control().getStatus();
        long lastNanos = entry.findLastAppliedNanos(Long.MAX_VALUE);
        List<DataflowEntry> dataflows = listReaders(catalog, table).stream()
                .map(query -> CatalogLookup.getDataflow(catalog, query))
                .distinct()
                .toList();
        long gapEndNanos = findAwaitedGapEndNanos(catalog, status, table);
        if (gapEndNanos <= lastNanos
                && dataflows.stream()
                        .anyMatch(dataflow -> lastNanos <= status.findPublishedNanos(dataflow) + MAX_DEFERRAL_NANOS)) {
            return CompletableFuture.completedFuture(lastNanos);
        }
        long nowNanos = context.control().raiseToWorkerClock(context.getNowNanos());
        long lastPastNanos = entry.findLastAppliedNanos(nowNanos + MAX_DEFERRAL_NANOS);
        return Futures.collectAll(dataflows.stream()
                        .flatMap(dataflow -> catalog.listStreams(dataflow).stream())
                        .distinct()
                        .map(stream -> tails.apply(stream)
                                .boundLatestNanos(catalog, status, context.getNowNanos())
                                // A source that cannot be read may have records of any time.
                                .exceptionally(_ -> Long.MAX_VALUE))
                        .toList())
                .thenApply(latestTimes -> Math.max(
                        lastPastNanos, Math.min(Math.max(lastNanos, gapEndNanos), Collections.max(latestTimes))));
    }

    /**
     * Returns the time that the readers of {@code table} are catching up to, or {@code Long.MIN_VALUE} if the cut of a dataflow
     * in their groups is near it. Failed queries resume at a wall-clock time, so the clock stands for their backlog.
     */
    private CompletableFuture<Long> findBacklogEndNanos(ChangeContext context) {
        Catalog catalog = context.catalog();
        ClusterStatus status = context.control().getStatus();
        long nowNanos = context.getNowNanos();
        List<DataflowEntry> dataflows = listReaders(catalog, table).stream()
                .filter(QueryEntry::isCurrent)
                .map(query -> CatalogLookup.getDataflow(catalog, query).getGroup())
                .distinct()
                .flatMap(group -> CatalogLookup.listDataflows(catalog, group).stream())
                .toList();
        List<DataflowEntry> healthy =
                dataflows.stream().filter(dataflow -> dataflow.error() == null).toList();
        if (healthy.stream().anyMatch(dataflow -> status.findPublishedNanos(dataflow) >= nowNanos - MAX_LAG_NANOS)) {
            return CompletableFuture.completedFuture(Long.MIN_VALUE);
        }
        Set<QueryGroup> healthyGroups =
                healthy.stream().map(DataflowEntry::getGroup).collect(Collectors.toSet());
        boolean hasFailedGroup = dataflows.stream().anyMatch(dataflow -> !healthyGroups.contains(dataflow.getGroup()));
        List<DataflowEntry> lagging = healthy.stream()
                .filter(dataflow -> mayHaveBacklog(dataflow, status))
                .toList();
        Map<String, CompletableFuture<Long>> watermarksByTable = new TreeMap<>();
        for (DataflowEntry dataflow : lagging) {
            for (String name : dataflow.listTables()) {
                var _ = watermarksByTable.computeIfAbsent(
                        name, _ -> tails.apply(catalog.getStream(name)).scanWatermarkNanos(catalog, status, nowNanos));
            }
        }
        return Futures.collectAll(List.copyOf(watermarksByTable.values()))
                .thenApply(_ -> lagging.stream()
                        .mapToLong(dataflow -> dataflow.listTables().stream()
                                .mapToLong(name -> Objects.requireNonNull(watermarksByTable.get(name))
                                        .resultNow())
                                .min()
                                .orElseThrow())
                        .reduce(hasFailedGroup ? nowNanos : Long.MIN_VALUE, Math::max));
    }

    /** Returns false if the output has reached the watermark of a partition that is read to its end. */
    private static boolean mayHaveBacklog(DataflowEntry dataflow, ClusterStatus status) {
        long committedNanos = status.findCommittedNanos(dataflow);
        return committedNanos <= dataflow.startNanos()
                || status.listTasks(dataflow).stream()
                        .flatMap(task -> task.partitions().stream())
                        .noneMatch(reader ->
                                reader.nextOffset() >= reader.endOffset() && reader.watermarkNanos() <= committedNanos);
    }

    /** Until a resumed reader has passed its gap, its dataflow's cut does not cover the results from before that gap. */
    private static long findAwaitedGapEndNanos(Catalog catalog, ClusterStatus status, String table) {
        return listReaders(catalog, table).stream()
                .flatMapToLong(reader -> catalog.gaps().stream()
                        .filter(gap ->
                                gap.resultOffsets().containsKey(reader.query().id()))
                        .mapToLong(SourceGap::endNanos)
                        .filter(endNanos ->
                                endNanos >= status.findPublishedNanos(CatalogLookup.getDataflow(catalog, reader))))
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** A replaced or dropped version whose dataflow has passed its end has joined the table up to that end, however far the dataflow has come. */
    private CompletableFuture<Catalog> applyAtCut(
            ChangeContext context, LongFunction<CompletableFuture<List<CatalogChange>>> changes, long earliestNanos) {
        ClusterStatus status = context.control().getStatus();
        Set<Integer> heldIds = listReaders(context.catalog(), table).stream()
                .filter(query -> query.isCurrent()
                        || query.endNanos()
                                > status.findPublishedNanos(CatalogLookup.getDataflow(context.catalog(), query)))
                .map(QueryEntry::dataflowId)
                .collect(Collectors.toSet());
        // A reader that is catching up has yet to process rows that precede the statement.
        Set<QueryGroup> heldGroups = context.catalog().dataflows().values().stream()
                .filter(dataflow -> heldIds.contains(dataflow.id()))
                .map(DataflowEntry::getGroup)
                .collect(Collectors.toSet());
        return context.recordAtCut(
                new ClusterControl.Hold.Steps(
                        dataflow -> !dataflow.isSideOutputPass() && heldGroups.contains(dataflow.getGroup())),
                (latest, earliestCutNanos) -> {
                    long timeNanos = listReaders(latest, table).stream()
                            .filter(query -> !heldIds.contains(query.dataflowId()))
                            .mapToLong(query -> Math.max(
                                    query.endNanos(),
                                    latest.findFailure(query.topic())
                                            .map(QueryFailure::computeEndNanos)
                                            .orElse(Long.MIN_VALUE)))
                            .reduce(Math.max(earliestCutNanos, earliestNanos), Math::max);
                    return changes.apply(Math.min(timeNanos, ReferenceEntry.STAGED_NANOS - 1));
                });
    }
}
