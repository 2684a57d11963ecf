package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.source.LatestStart;
import io.bullpen.lifecycle.source.StartPoints;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.CatalogChangedException;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Chooses the start time and the dataflow that new query versions share, and records them. */
final class QueryPlacement {
    private final ChangeContext context;
    private final QueryGroup group;
    private final LogicalPlan plan;
    private final List<StreamEntry> streams;
    private final List<QueryVersion> versions;
    private final int firstQueryId;

    /** Where the windows of a version begin that would otherwise start at the beginning. It is above the expired rows. */
    private long firstWindowNanos = Long.MIN_VALUE;

    private record ScannedStream(LatestStart start, long latestNanos) {}

    QueryPlacement(ChangeContext context, QueryGroup group, List<QueryVersion> versions) {
        this.group = group;
        this.context = context;
        this.versions = versions;
        plan = versions.getFirst().draft().plan();
        streams = DataflowInput.listInputs(plan).stream()
                .map(input -> context.catalog().getStream(input.table()))
                .toList();
        firstQueryId = context.catalog().nextId();
        findPrimary().ifPresent(Dataflows::checkHealthy);
    }

    long getFirstWindowNanos() {
        return firstWindowNanos;
    }

    /** Starts at {@code 'latest'}. {@code prerequisite} completes before the version is recorded. */
    CompletableFuture<Catalog> startAtLatest(
            Function<StreamEntry, StreamTail> tails, CompletableFuture<Void> prerequisite) {

        Optional<DataflowEntry> primary = findPrimary();
        Supplier<CompletableFuture<Catalog>> newDataflow = () -> scanStreams(tails, prerequisite)
                .thenCompose(scans -> startDataflowAtLatest(scans, findLatestNanos(scans)));
        if (primary.isEmpty()) {
            return newDataflow.get();
        }
        return mapStreams(stream -> tails.apply(stream)
                        .boundLatestNanos(context.catalog(), context.control().getStatus(), context.getNowNanos()))
                .thenCombine(prerequisite, (times, _) -> CutTimes.roundUpToSecond(Collections.max(times)))
                .thenCompose(latestNanos -> findDataflowAt(primary.get(), latestNanos)
                        .map(dataflow -> latestNanos == Long.MIN_VALUE
                                ? checkJoinedRows(latestNanos).thenCompose(_ -> joinAtNextCut(dataflow, latestNanos))
                                : joinAtNextCut(dataflow, latestNanos))
                        .orElseGet(newDataflow));
    }

    /**
     * Is {@link #startAtTime(long, Consumer)}, except that a new primary dataflow begins at {@code 'latest'} if the start is
     * in the future, so that other queries can join it meanwhile. The clock only decides whether that is worth a scan.
     */
    CompletableFuture<Catalog> startAtTime(
            long startNanos, Function<StreamEntry, StreamTail> tails, Consumer<StartPoints> pointCheck) {
        if (findPrimary().isPresent() || startNanos <= context.getNowNanos()) {
            return startAtTime(startNanos, pointCheck);
        }
        return scanStreams(tails, CompletableFuture.allOf())
                .thenCompose(scans -> findLatestNanos(scans) <= startNanos
                        ? findStarts(startNanos)
                                .thenAccept(starts -> checkExpiredRows(starts, startNanos))
                                .thenCompose(_ -> startDataflowAtLatest(scans, startNanos))
                        : startAtTime(startNanos, pointCheck));
    }

    /** Returns the dataflow that {@code 'latest'} joins. One that still awaits its start drops the rows before that. */
    private Optional<DataflowEntry> findDataflowAt(DataflowEntry primary, long latestNanos) {
        if (primary.startNanos() <= latestNanos
                || primary.startNanos() < context.control().getStatus().findPublishedNanos(primary)) {
            return Optional.of(primary);
        }
        return CatalogLookup.listDataflows(context.catalog(), group).stream()
                .filter(dataflow -> dataflow.error() == null && dataflow.startNanos() <= latestNanos)
                .filter(dataflow -> !context.catalog().isolatesQuery(dataflow))
                .max(Comparator.comparingLong(DataflowEntry::startNanos));
    }

    private CompletableFuture<List<ScannedStream>> scanStreams(
            Function<StreamEntry, StreamTail> tails, CompletableFuture<Void> prerequisite) {
        return mapStreams(stream -> {
            StreamTail tail = tails.apply(stream);
            return checkSource(stream)
                    .thenAcceptBoth(prerequisite, (_, _) -> {})
                    .thenCompose(_ -> context.log()
                            .listOffsets(stream.table().topic())
                            .thenComposeAsync(offsets -> scanStream(stream, tail, offsets), context.executor()));
        });
    }

    private CompletableFuture<ScannedStream> scanStream(
            StreamEntry stream, StreamTail tail, List<OffsetRange> offsets) {
        LatestStart start = new LatestStart(
                context.log(),
                context.executor(),
                context.catalog(),
                stream.table(),
                offsets,
                context.control().raiseToWorkerClock(context.getNowNanos()));
        return start.scanLatestNanos(
                        StreamStart.createArchivedPrefix(context, stream),
                        context.control().getStatus())
                .thenApply(latestNanos -> {
                    tail.adoptScan(start);
                    return new ScannedStream(start, latestNanos);
                });
    }

    private static long findLatestNanos(List<ScannedStream> scans) {
        return CutTimes.roundUpToSecond(
                scans.stream().mapToLong(ScannedStream::latestNanos).max().orElseThrow());
    }

    /** The versions start at {@code queryStartNanos}, which is at least {@link #findLatestNanos}. */
    private CompletableFuture<Catalog> startDataflowAtLatest(List<ScannedStream> scans, long queryStartNanos) {
        long startNanos = findLatestNanos(scans);
        if (startNanos == Long.MIN_VALUE) {
            return startFromMarks(startNanos, queryStartNanos, _ -> {});
        }
        List<LatestStart> starts = scans.stream().map(ScannedStream::start).toList();
        return Dataflows.collectPoints(
                        plan,
                        input -> scans.get(input.index())
                                .start()
                                .findStartPoints(startNanos, context.listMarks(input.table())))
                .thenCompose(points -> startDataflow(startNanos, queryStartNanos, points, latest -> {
                    if (starts.stream().anyMatch(start -> start.isOutdatedBy(latest))) {
                        throw new CatalogChangedException();
                    }
                    return List.of();
                }));
    }

    /** Starts at {@code startNanos}, if necessary in a new dataflow at points that {@code pointCheck} accepts. */
    CompletableFuture<Catalog> startAtTime(long startNanos, Consumer<StartPoints> pointCheck) {
        return continueUnlessRecorded(
                checkJoinedRows(startNanos).thenCompose(_ -> tryJoinAny(startNanos, _ -> true)),
                () -> startFromMarks(startNanos, startNanos, pointCheck));
    }

    /** Is {@link #checkExpiredRows} before joining a dataflow. One that began at {@code 'earliest'} lacks the rows that had expired then. */
    private CompletableFuture<Void> checkJoinedRows(long startNanos) {
        boolean mayLackRows = streams.stream().anyMatch(stream -> stream.completeNanos() > startNanos);
        boolean needsAllRows = startNanos != Long.MIN_VALUE || versions.stream().anyMatch(QueryVersion::beginsWindows);
        return mayLackRows && needsAllRows
                ? mapStreams(this::checkSource)
                        .thenCompose(_ -> findStarts(startNanos))
                        .thenAccept(starts -> checkExpiredRows(starts, startNanos))
                : CompletableFuture.allOf();
    }

    /** Starts at {@code startNanos} in a dataflow that reads everything from {@code points}. */
    CompletableFuture<Catalog> startAtPoints(long startNanos, List<SourcePoint> points) {
        Predicate<DataflowEntry> readsAll = dataflow -> dataflow.startPoints().stream()
                .allMatch(point -> point.offset()
                        <= SourcePoint.selectPoint(points, point.partition()).offset());
        return continueUnlessRecorded(
                tryJoinAny(startNanos, readsAll), () -> startDataflow(startNanos, startNanos, points, _ -> List.of()));
    }

    /**
     * Joins an {@code eligible} dataflow that has not passed {@code startNanos}, if there is one.
     * It tries the dataflows one by one, because a hold on several reports only the cut of the most advanced.
     * Each attempt pauses a dataflow and costs a catalog transaction, so it omits those reported to have passed.
     */
    private CompletableFuture<Catalog> tryJoinAny(long startNanos, Predicate<DataflowEntry> eligible) {
        CompletableFuture<Catalog> attempt = mapStreams(this::checkSource).thenApply(_ -> context.catalog());
        for (DataflowEntry dataflow : CatalogLookup.listDataflows(context.catalog(), group)) {
            if (dataflow.error() == null
                    && eligible.test(dataflow)
                    && !context.catalog().isolatesQuery(dataflow)
                    && !resumesIsolatedQuery()
                    && dataflow.startNanos() <= startNanos
                    && versions.stream()
                            .allMatch(version ->
                                    context.catalog().findEarliestSharingNanos(version.topic()) <= startNanos)
                    && context.control().getStatus().findCommittedNanos(dataflow) <= startNanos) {
                attempt = continueUnlessRecorded(attempt, () -> tryJoinAt(dataflow, startNanos));
            }
        }
        return attempt;
    }

    private boolean resumesIsolatedQuery() {
        return context.catalog().queries().values().stream()
                .anyMatch(entry -> entry.isSuspended()
                        && entry.topic().equals(versions.getFirst().topic())
                        && context.catalog().findIsolation(entry).isPresent());
    }

    private CompletableFuture<Void> checkSource(StreamEntry stream) {
        return new TruncationCheck(context, stream).checkStoppedReaders();
    }

    private Optional<DataflowEntry> findPrimary() {
        return CatalogLookup.findPrimary(context.catalog(), group);
    }

    private <T> CompletableFuture<List<T>> mapStreams(Function<StreamEntry, CompletableFuture<T>> request) {
        return Futures.collectAll(streams.stream().map(request).toList());
    }

    private CompletableFuture<Catalog> joinAtNextCut(DataflowEntry dataflow, long latestNanos) {
        return context.recordAtCut(dataflow.id(), (_, earliestCutNanos) -> {
            long startNanos = Math.max(latestNanos, Math.max(earliestCutNanos, dataflow.startNanos()));
            return listChanges(dataflow, CutTimes.roundUpToSecond(startNanos));
        });
    }

    private CompletableFuture<Catalog> continueUnlessRecorded(
            CompletableFuture<Catalog> attempt, Supplier<CompletableFuture<Catalog>> nextAttempt) {
        return attempt.thenCompose(
                catalog -> catalog.queries().containsKey(firstQueryId) ? attempt : nextAttempt.get());
    }

    private CompletableFuture<Catalog> tryJoinAt(DataflowEntry dataflow, long startNanos) {
        return context.recordAtCut(
                dataflow.id(),
                (_, earliestCutNanos) ->
                        earliestCutNanos <= startNanos ? listChanges(dataflow, startNanos) : List.of());
    }

    /** Starts a dataflow at {@code startNanos}, from points that {@code pointCheck} accepts. */
    private CompletableFuture<Catalog> startFromMarks(
            long startNanos, long queryStartNanos, Consumer<StartPoints> pointCheck) {
        return mapStreams(stream -> new TruncationCheck(context, stream).checkRunningReaders())
                .thenCompose(_ -> findStarts(startNanos))
                .thenCompose(starts -> {
                    starts.forEach(start -> start.reportRemovedBounds(context, startNanos));
                    checkExpiredRows(starts, startNanos);
                    starts.forEach(start -> pointCheck.accept(start.points()));
                    return Dataflows.collectPoints(
                                    plan, input -> starts.get(input.index()).skipCompactedPrefix(context, startNanos))
                            .thenCompose(points -> startDataflow(
                                    startNanos,
                                    queryStartNanos,
                                    points,
                                    latest -> listIncompleteStreams(latest, starts, startNanos)));
                });
    }

    private CompletableFuture<List<StreamStart>> findStarts(long startNanos) {
        return mapStreams(stream -> StreamStart.findStart(context, stream, startNanos));
    }

    /** Refuses a start time that the expired rows may reach. From {@code 'earliest'}, it moves the start of windows above them. */
    private void checkExpiredRows(List<StreamStart> starts, long startNanos) {
        if (startNanos == Long.MIN_VALUE) {
            firstWindowNanos = CutTimes.roundUpToSecond(starts.stream()
                    .mapToLong(start -> start.expired().estimatedNanos())
                    .max()
                    .orElseThrow());
            return;
        }
        StreamStart last = Collections.max(
                starts, Comparator.comparingLong(start -> start.expired().provenNanos()));
        if (last.expired().provenNanos() > startNanos) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "retention may have removed rows of table \"%s\" from %s on; set 'start' to '%s' or later, or to 'earliest' for all retained rows"
                            .formatted(
                                    last.stream().table().name(),
                                    ValueText.formatTimestamp(startNanos),
                                    ValueText.formatTimestamp(CutTimes.roundUpToSecond(
                                            last.expired().provenNanos()))));
        }
    }

    /** Returns the streams whose marks a dataflow from {@code starts} would make wrong for earlier times, with those times. */
    private static List<CatalogChange> listIncompleteStreams(
            Catalog latest, List<StreamStart> starts, long startNanos) {
        List<CatalogChange> changes = new ArrayList<>();
        for (StreamStart start : starts) {
            StreamEntry stream = latest.getStream(start.stream().table().name());
            if (start.expired().provenNanos() > Math.max(startNanos, stream.completeNanos())) {
                changes.add(stream.withCompleteNanos(start.expired().provenNanos()));
            }
        }
        return changes;
    }

    private List<CatalogChange> listChanges(DataflowEntry dataflow, long startNanos) {
        return QueryVersion.listChanges(
                versions,
                context,
                dataflow,
                version -> startNanos == Long.MIN_VALUE && version.beginsWindows() ? firstWindowNanos : startNanos);
    }

    /** {@code preparation} returns the further changes of the transaction. */
    private CompletableFuture<Catalog> startDataflow(
            long startNanos,
            long queryStartNanos,
            List<SourcePoint> points,
            Function<Catalog, List<CatalogChange>> preparation) {
        // The coordinator may have removed a dataflow since the statement began.
        return context.recordAtCut(new ClusterControl.Hold.Nothing(), (latest, _) -> {
            List<CatalogChange> changes = new ArrayList<>(preparation.apply(latest));
            DataflowEntry dataflow =
                    Dataflows.createDataflow(latest, firstQueryId + versions.size(), group, startNanos, points);
            changes.addAll(listChanges(dataflow, queryStartNanos));
            return CompletableFuture.completedFuture(changes);
        });
    }
}
