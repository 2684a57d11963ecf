package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.HistoryEntry.Action;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.SideOutputOwnership;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.transaction.CatalogChangedException;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import io.bullpen.sql.QueryOptions;
import io.bullpen.sql.Statement.ObjectKind;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * {@code ALTER TABLE ... RESUME AFTER GAP}. Published results depend on records that are gone, so no state that agrees with
 * them can be rebuilt. One transaction replaces the failed dataflows by new ones whose queries start above the lost records.
 * A stateless query needs none of them for its other results, so it continues where it stopped.
 * It includes every failed dataflow that shares a stream with one of them, because a stream has one history for all.
 */
public final class GapResumption {
    private final ChangeContext context;
    private final String table;

    private final List<DataflowEntry> failedDataflows;
    private final List<Generation.Recovery> recoveries;
    private final List<QueryEntry> queries;

    public GapResumption(ChangeContext context, String table) {
        this.context = context.withHistory(Action.ALTER, ObjectKind.TABLE, table, "resume after gap");
        this.table = table;
        var _ = CatalogLookup.requireStream(context.catalog(), table);
        failedDataflows = listFailedDataflows(context.catalog());
        if (failedDataflows.stream().allMatch(DataflowEntry::isSideOutputPass)) {
            throw refuseStatement("none of its queries has failed; SHOW QUERIES lists their states");
        }
        recoveries = failedDataflows.stream().map(this::requireRecovery).toList();
        queries = CatalogLookup.listCurrentQueries(context.catalog()).stream()
                .filter(this::hasFailedOutput)
                .toList();
    }

    public CompletableFuture<Catalog> resumeQueries() {
        return Futures.collectAll(collectTables(failedDataflows).stream()
                        .map(name -> new StreamRestart(
                                        context,
                                        context.catalog().getStream(name),
                                        failedDataflows.stream()
                                                .filter(dataflow -> dataflow.readsStream(name))
                                                .toList())
                                .findStart(findEarliestCutNanos()))
                        .toList())
                .thenCompose(this::recordGaps);
    }

    private List<DataflowEntry> listFailedDataflows(Catalog catalog) {
        Set<String> tables = new TreeSet<>(Set.of(table));
        List<DataflowEntry> failed;
        do {
            failed = catalog.dataflows().values().stream()
                    .filter(dataflow ->
                            dataflow.error() != null && tables.stream().anyMatch(dataflow::readsStream))
                    .toList();
        } while (tables.addAll(collectTables(failed)));
        return failed;
    }

    private static SortedSet<String> collectTables(List<DataflowEntry> dataflows) {
        return dataflows.stream()
                .flatMap(dataflow -> dataflow.listTables().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Generation.Recovery requireRecovery(DataflowEntry dataflow) {
        Generation generation = Objects.requireNonNull(dataflow.generation());
        if (!generation.active()) {
            throw refuseStatement("its failed queries are still being stopped; try again");
        }
        if (generation.recovery().generationNumber() != generation.number()) {
            throw refuseStatement("it is unknown which results are committed (%s)".formatted(dataflow.error()));
        }
        return generation.recovery();
    }

    /** A dataflow that is still at its start has published nothing, so that start delays only its own queries. */
    private long findEarliestCutNanos() {
        List<DataflowEntry> dataflows = failedDataflows.stream()
                .filter(dataflow -> !dataflow.isSideOutputPass())
                .toList();
        return dataflows.stream()
                .filter(dataflow -> dataflow.computeEarliestCutNanos() > dataflow.startNanos())
                .mapToLong(DataflowEntry::computeEarliestCutNanos)
                .reduce(
                        dataflows.stream()
                                .mapToLong(DataflowEntry::startNanos)
                                .min()
                                .orElseThrow(),
                        Math::max);
    }

    private static boolean isStateless(QueryEntry entry) {
        return entry.query().plan().isStateless();
    }

    private long findMinStartNanos(QueryEntry old) {
        long dataflowNanos =
                CatalogLookup.getDataflow(context.catalog(), getLastWriter(old)).startNanos();
        return dataflowNanos > old.query().startNanos()
                ? CutTimes.roundUpToSecond(dataflowNanos)
                : old.query().startNanos();
    }

    private CompletableFuture<Catalog> recordGaps(List<StreamRestart.Start> starts) {
        long endNanos = CutTimes.roundUpToSecond(
                starts.stream().mapToLong(StreamRestart.Start::lostNanos).reduce(findEarliestCutNanos(), Math::max));
        return Futures.collectAll(starts.stream()
                        .map(start -> describeGap(start.table(), endNanos, start.replacement() != null))
                        .toList())
                .thenCompose(gaps -> context.recordAtCut(
                        new ClusterControl.Hold.Nothing(),
                        (latest, _) -> CompletableFuture.completedFuture(listChanges(latest, starts, gaps))))
                .thenApply(recorded -> {
                    long statelessCount =
                            queries.stream().filter(GapResumption::isStateless).count();
                    if (statelessCount < queries.size()) {
                        context.notices()
                                .accept("%d queries continue at %s UTC with empty state"
                                        .formatted(
                                                queries.size() - statelessCount, ValueText.formatTimestamp(endNanos)));
                    }
                    if (statelessCount > 0) {
                        context.notices()
                                .accept("%d queries without state continue with all remaining records"
                                        .formatted(statelessCount));
                    }
                    return recorded;
                });
    }

    /** The failed writers are fenced, so the ends of their topics stay. The source is listed after its side outputs. */
    private CompletableFuture<SourceGap> describeGap(String stream, long endNanos, boolean sourceReplaced) {
        List<String> sideTopics = OutputTopics.listSideOutputs(context.namespace(), stream);
        Stream<String> topics = Stream.concat(queries.stream().map(QueryEntry::topic), sideTopics.stream());
        return Futures.collectAll(topics.map(this::listEndOffsets).toList()).thenCompose(offsets -> {
            Iterator<List<Long>> remaining = offsets.iterator();
            Map<Integer, List<Long>> resultOffsets = new TreeMap<>();
            for (int index = 0; index < queries.size(); index++) {
                resultOffsets.put(context.catalog().nextId() + index, remaining.next());
            }
            Map<String, List<Long>> sideOutputOffsets = new TreeMap<>();
            sideTopics.forEach(topic -> sideOutputOffsets.put(topic, remaining.next()));
            return listEndOffsets(context.catalog().getStream(stream).table().topic())
                    .thenCombine(
                            listRemovedWriters(),
                            (sourceOffsets, removedWriters) -> new SourceGap(
                                    stream,
                                    Objects.requireNonNull(
                                            failedDataflows.getFirst().error()),
                                    findCompleteNanos(),
                                    endNanos,
                                    resultOffsets,
                                    sideOutputOffsets,
                                    sourceOffsets,
                                    sourceReplaced,
                                    removedWriters));
        });
    }

    private CompletableFuture<List<SourceGap.RemovedWriter>> listRemovedWriters() {
        List<CompletableFuture<Optional<SourceGap.RemovedWriter>>> lookups = new ArrayList<>();
        for (QueryEntry current : queries) {
            for (QueryEntry version :
                    QueryLineage.of(context.catalog(), current).versions()) {
                // The successor copies the current version, so that counts even while it rebuilds without output.
                if ((hasFailed(version) && version.hasOutput()) || version.equals(current)) {
                    lookups.add(context.log()
                            .describeTopic(version.topic())
                            .thenApply(topic -> topic.map(description -> new SourceGap.RemovedWriter(
                                    description.id(),
                                    version.query().id(),
                                    version.query().plan().columns(),
                                    version.query().schemaId(),
                                    version.outputStartNanos(),
                                    version.endNanos()))));
                }
            }
        }
        return Futures.collectAll(lookups)
                .thenApply(writers -> writers.stream().flatMap(Optional::stream).toList());
    }

    private long findCompleteNanos() {
        return recoveries.stream()
                .flatMap(recovery -> recovery.outputs().positions().stream())
                .mapToLong(Position::timeNanos)
                .reduce(findEarliestCutNanos(), Math::min);
    }

    private CompletableFuture<List<Long>> listEndOffsets(String topic) {
        return OutputTopics.listOffsetsIfPresent(context, topic)
                .thenApply(offsets -> offsets.stream().map(OffsetRange::end).toList());
    }

    private List<CatalogChange> listChanges(Catalog latest, List<StreamRestart.Start> starts, List<SourceGap> gaps) {
        if (!listFailedDataflows(latest).equals(failedDataflows)) {
            throw new CatalogChangedException();
        }
        List<CatalogChange> changes = new ArrayList<>();
        int minDataflowId = latest.nextId() + queries.size();
        for (DataflowEntry dataflow : failedDataflows) {
            changes.addAll(SideOutputOwnership.listRemoval(latest.apply(changes), dataflow, minDataflowId));
        }
        Map<String, List<SourcePoint>> pointsByTable = new HashMap<>();
        for (StreamRestart.Start start : starts) {
            pointsByTable.put(start.table(), start.points());
            // A pass for the released side outputs would fail on the lost records, and the successors need none.
            List<DataflowEntry> remaining = latest.apply(changes).listDataflows(start.table());
            if (remaining.stream().allMatch(dataflow -> dataflow.id() >= minDataflowId)) {
                remaining.forEach(pass -> changes.add(new CatalogChange.RemoveDataflow(pass.id())));
            }
            Optional.ofNullable(start.replacement()).ifPresent(changes::add);
        }
        changes.addAll(gaps);
        if (queries.stream().anyMatch(GapResumption::isStateless)) {
            // A successor then begins within the gap, so its marks do not prove that a later query is complete.
            for (SourceGap gap : gaps) {
                StreamEntry stream = latest.apply(changes).getStream(gap.table());
                changes.add(stream.withCompleteNanos(Math.max(stream.completeNanos(), gap.endNanos())));
            }
        }
        ToLongFunction<QueryEntry> findStartNanos = query -> isStateless(query)
                ? Math.max(findEarliestCutNanos(), findMinStartNanos(query))
                : Math.max(gaps.getFirst().endNanos(), findMinStartNanos(query));
        Map<QueryGroup, DataflowEntry> successors = new HashMap<>();
        for (int index = 0; index < queries.size(); index++) {
            QueryVersion version = createVersion(queries.get(index));
            QueryGroup group = CatalogLookup.getDataflow(context.catalog(), queries.get(index))
                    .getGroup();
            DataflowEntry successor = successors.computeIfAbsent(group, _ -> {
                List<SourcePoint> points = group.listInputs().stream()
                        .flatMap(input ->
                                input.qualifyPoints(Objects.requireNonNull(pointsByTable.get(input.table()))).stream())
                        .toList();
                long startNanos = queries.stream()
                        .filter(query -> CatalogLookup.getDataflow(context.catalog(), query)
                                .getGroup()
                                .equals(group))
                        .mapToLong(findStartNanos)
                        .reduce(gaps.getFirst().endNanos(), Math::min);
                Catalog changed = latest.apply(changes);
                DataflowEntry created = Dataflows.createDataflow(
                        changed, Math.max(minDataflowId, changed.nextId()), group, startNanos, points);
                changes.add(created);
                return created;
            });
            changes.addAll(version.predecessorChanges());
            changes.add(version.toEntry(
                    latest.nextId() + index, successor, findStartNanos.applyAsLong(queries.get(index)), List.of()));
        }
        return changes;
    }

    /** A version that is rebuilding its state may be in a dataflow that remains. */
    private QueryVersion createVersion(QueryEntry old) {
        return QueryVersion.createSuccessor(
                old,
                QueryDraft.copyOf(old, QueryOptions.DEFAULT),
                getLastWriter(old).outputStartNanos(),
                hasFailed(old) ? List.of() : List.of(old.retire()));
    }

    private boolean hasFailedOutput(QueryEntry current) {
        boolean outputFailed = hasFailed(getLastWriter(current));
        if (hasFailed(current) && !outputFailed) {
            throw refuseStatement("only the replacement of query \"%s\" has failed; replace that query again"
                    .formatted(current.query().name()));
        }
        return outputFailed;
    }

    private boolean hasFailed(QueryEntry entry) {
        return failedDataflows.stream().anyMatch(dataflow -> dataflow.id() == entry.dataflowId());
    }

    private QueryEntry getLastWriter(QueryEntry entry) {
        return QueryLineage.of(context.catalog(), entry).getLastWriter();
    }

    private QueryException refuseStatement(String reason) {
        return StreamRestart.createRefusal(table, reason);
    }
}
