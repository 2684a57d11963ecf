package io.bullpen.lifecycle.query;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.DataflowInput;
import io.bullpen.catalog.QueryGroup;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.lookup.CatalogLookup;
import io.bullpen.lifecycle.source.ArchivedPrefix;
import io.bullpen.lifecycle.source.CompactedPrefix;
import io.bullpen.lifecycle.source.ExpiredStartCheck;
import io.bullpen.lifecycle.source.LatestStart;
import io.bullpen.lifecycle.source.SourceLoss;
import io.bullpen.lifecycle.source.StartPoints;
import io.bullpen.lifecycle.source.StreamTail;
import io.bullpen.lifecycle.transaction.CatalogChangedException;
import io.bullpen.lifecycle.transaction.ChangeContext;
import io.bullpen.lifecycle.transaction.Dataflows;
import io.bullpen.plan.logical.LogicalPlan;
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
                        .map(dataflow -> joinAtNextCut(dataflow, latestNanos))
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
                        ? startDataflowAtLatest(scans, startNanos)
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
                .max(Comparator.comparingLong(DataflowEntry::startNanos));
    }

    private CompletableFuture<List<ScannedStream>> scanStreams(
            Function<StreamEntry, StreamTail> tails, CompletableFuture<Void> prerequisite) {
        return mapStreams(stream -> {
            StreamTail tail = tails.apply(stream);
            return checkSource(stream)
                    .thenCombine(prerequisite, (checked, _) -> checked)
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
                        createArchivedPrefix(stream), context.control().getStatus())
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
                .thenCompose(points -> startDataflow(startNanos, queryStartNanos, points, starts));
    }

    /** Starts at {@code startNanos}, if necessary in a new dataflow at points that {@code pointCheck} accepts. */
    CompletableFuture<Catalog> startAtTime(long startNanos, Consumer<StartPoints> pointCheck) {
        return continueUnlessRecorded(
                tryJoinAny(startNanos, _ -> true), () -> startFromMarks(startNanos, startNanos, pointCheck));
    }

    /** Starts at {@code startNanos} in a dataflow that reads everything from {@code points}. */
    CompletableFuture<Catalog> startAtPoints(long startNanos, List<SourcePoint> points) {
        Predicate<DataflowEntry> readsAll = dataflow -> dataflow.startPoints().stream()
                .allMatch(point -> point.offset()
                        <= SourcePoint.selectPoint(points, point.partition()).offset());
        return continueUnlessRecorded(
                tryJoinAny(startNanos, readsAll), () -> startDataflow(startNanos, startNanos, points, List.of()));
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

    /**
     * Checks the topic of {@code stream}. Without a dataflow, no reader has noticed a truncation, so this removes the marks and
     * other history of the lost records, and makes the statement start again. It fails if a truncation of this stream affects a dataflow that does not run.
     */
    private CompletableFuture<StreamEntry> checkSource(StreamEntry stream) {
        CompletableFuture<StreamEntry> checked =
                context.checkSourceTopic(stream).thenApply(_ -> stream);
        String table = stream.table().name();
        SourceLoss loss = new SourceLoss(context.log(), context.executor(), stream);
        List<DataflowEntry> stopped =
                loss.listStoppedDataflows(context.catalog(), context.control().getStatus());
        if (!stopped.isEmpty()) {
            return checked.thenCompose(
                            _ -> context.log().listOffsets(stream.table().topic()))
                    .thenCompose(offsets -> loss.findTruncatedDataflow(stopped, offsets))
                    .thenApply(truncated -> {
                        if (truncated.isEmpty()) {
                            return stream;
                        }
                        Dataflows.checkHealthy(truncated.get());
                        throw new QueryException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                ("truncation has removed records that the queries of table \"%s\" have read; once SHOW QUERIES lists"
                                                + " them as failed, run ALTER TABLE \"%1$s\" RESUME AFTER GAP")
                                        .formatted(table));
                    });
        }
        Predicate<Catalog> isUnread = catalog -> stream.equals(catalog.streams().get(table))
                && catalog.listDataflows(table).isEmpty();
        if (stream.lastReadPositions().isEmpty() || context.control().isDryRun() || !isUnread.test(context.catalog())) {
            return checked;
        }
        return checked.thenCompose(_ -> context.log().listOffsets(stream.table().topic()))
                .thenCompose(loss::omitTruncatedHistory)
                .thenCompose(surviving -> surviving.equals(stream)
                        ? checked
                        : context.control()
                                .recordChanges(latest -> isUnread.test(latest) ? List.of(surviving) : List.of())
                                .thenCompose(_ ->
                                        CompletableFuture.<StreamEntry>failedFuture(new CatalogChangedException())));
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
            return QueryVersion.listChanges(versions, context, dataflow, CutTimes.roundUpToSecond(startNanos));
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
                (_, earliestCutNanos) -> earliestCutNanos <= startNanos
                        ? QueryVersion.listChanges(versions, context, dataflow, startNanos)
                        : List.of());
    }

    /** Starts a dataflow at {@code startNanos}, from points that {@code pointCheck} accepts. */
    private CompletableFuture<Catalog> startFromMarks(
            long startNanos, long queryStartNanos, Consumer<StartPoints> pointCheck) {
        return Dataflows.collectPoints(plan, input -> {
                    StreamEntry stream = streams.get(input.index());
                    return context.log().listOffsets(stream.table().topic()).thenCompose(offsets -> {
                        List<ReplayMark> marks = context.listMarks(input.table());
                        StartPoints start =
                                StartPoints.selectPoints(marks, stream.listReplayableOffsets(offsets), startNanos);
                        if (!start.equals(StartPoints.selectPoints(marks, offsets, startNanos))) {
                            reportRemovedBounds(input.table(), startNanos);
                        }
                        ArchivedPrefix prefix = createArchivedPrefix(stream);
                        return prefix.raiseWatermarks(
                                        start, offsets, context.control().getStatus())
                                .thenCompose(raised -> new ExpiredStartCheck(
                                                context.log(),
                                                context.executor(),
                                                stream,
                                                context.control().getRecentOffsets())
                                        .checkStart(startNanos, raised.points(), marks, offsets)
                                        .thenApply(_ -> raised))
                                .thenCompose(raised -> {
                                    pointCheck.accept(raised);
                                    return new CompactedPrefix(
                                                    context.log(),
                                                    context.executor(),
                                                    context.catalog(),
                                                    stream,
                                                    prefix.nowNanos())
                                            .skipPrefix(raised.points(), offsets, startNanos);
                                });
                    });
                })
                .thenCompose(points -> startDataflow(startNanos, queryStartNanos, points, List.of()));
    }

    private ArchivedPrefix createArchivedPrefix(StreamEntry stream) {
        return new ArchivedPrefix(
                context.log(),
                context.executor(),
                context.namespace(),
                context.catalog(),
                stream,
                context.control().raiseToWorkerClock(context.getNowNanos()));
    }

    /** Fails unless {@code startNanos} is {@code 'earliest'}, which asks for whatever can be read. */
    private void reportRemovedBounds(String table, long startNanos) {
        String message =
                "the oldest records of table \"%s\" cannot be read again, because a producer's fast clock has used up their arrival bounds"
                        .formatted(table);
        if (startNanos != Long.MIN_VALUE) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    message + "; set 'start' to a later time, or to 'earliest'");
        }
        context.notices().accept(message);
    }

    private CompletableFuture<Catalog> startDataflow(
            long startNanos, long queryStartNanos, List<SourcePoint> points, List<LatestStart> starts) {
        // The coordinator may have removed a dataflow since the statement began.
        return context.recordAtCut(new ClusterControl.Hold.Nothing(), (latest, _) -> {
            if (starts.stream().anyMatch(start -> start.isOutdatedBy(latest))) {
                throw new CatalogChangedException();
            }
            DataflowEntry dataflow =
                    Dataflows.createDataflow(latest, firstQueryId + versions.size(), group, startNanos, points);
            return CompletableFuture.completedFuture(
                    QueryVersion.listChanges(versions, context, dataflow, queryStartNanos));
        });
    }
}
