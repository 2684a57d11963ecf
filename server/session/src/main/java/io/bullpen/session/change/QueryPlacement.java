package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.TopicDescription;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.source.LatestStart;
import io.bullpen.session.source.StartPoints;
import io.bullpen.session.source.StreamTail;
import java.util.ArrayList;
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
    private final StreamEntry stream;
    private final List<QueryVersion> versions;
    private final int firstQueryId;

    QueryPlacement(ChangeContext context, List<QueryVersion> versions) {
        this.context = context;
        this.versions = versions;
        stream = context.catalog()
                .getStream(versions.getFirst().draft().plan().findStream().name());
        firstQueryId = context.catalog().nextId();
        findPrimary().ifPresent(Dataflows::checkHealthy);
    }

    /** Starts at {@code 'latest'}. {@code prerequisite} completes before the version is recorded. */
    CompletableFuture<Catalog> startAtLatest(
            Function<StreamEntry, StreamTail> tails, CompletableFuture<Void> prerequisite) {

        Optional<DataflowEntry> primary = findPrimary();
        if (primary.isPresent()) {
            return tails.apply(stream)
                    .boundLatestNanos(context.catalog(), context.getNowNanos())
                    .thenCombine(prerequisite, (latestNanos, _) -> latestNanos)
                    .thenCompose(latestNanos -> joinAtNextCut(primary.get(), latestNanos));
        }
        return context.checkSourceTopic(stream)
                .thenCombine(prerequisite, (topic, _) -> topic)
                .thenCompose(topic -> context.log()
                        .listOffsets(stream.table().topic())
                        .thenComposeAsync(
                                offsets -> startDataflowAtLatest(tails.apply(stream), topic, offsets),
                                context.executor()));
    }

    private CompletableFuture<Catalog> startDataflowAtLatest(
            StreamTail tail, TopicDescription topic, List<OffsetRange> offsets) {
        LatestStart start = new LatestStart(
                context.log(),
                context.executor(),
                context.catalog(),
                stream.table(),
                topic,
                offsets,
                context.getNowNanos());
        return start.scanLatestNanos()
                .thenApply(latestNanos -> {
                    tail.adoptScan(start);
                    return CutTimes.roundUpToSecond(latestNanos);
                })
                .thenCompose(startNanos -> startNanos == Long.MIN_VALUE
                        ? startFromMarks(startNanos, _ -> {})
                        : start.findStartPoints(
                                        startNanos,
                                        context.listMarks(stream.table().name()))
                                .thenCompose(points -> startDataflow(startNanos, points, start.getChanges())));
    }

    /** Starts at {@code startNanos}, if necessary in a new dataflow at points that {@code pointCheck} accepts. */
    CompletableFuture<Catalog> startAtTime(long startNanos, Consumer<StartPoints> pointCheck) {
        return continueUnlessRecorded(tryJoinAny(startNanos, _ -> true), () -> startFromMarks(startNanos, pointCheck));
    }

    /** Starts at {@code startNanos} in a dataflow that reads everything from {@code points}. */
    CompletableFuture<Catalog> startAtPoints(long startNanos, List<SourcePoint> points) {
        Predicate<DataflowEntry> readsAll = dataflow -> dataflow.startPoints().stream()
                .allMatch(
                        point -> point.offset() <= points.get(point.partition()).offset());
        return continueUnlessRecorded(
                tryJoinAny(startNanos, readsAll), () -> startDataflow(startNanos, points, List.of()));
    }

    /**
     * Joins an {@code eligible} dataflow that has not passed {@code startNanos}, if there is one.
     * It tries the dataflows one by one, because a hold on several reports only the cut of the most advanced.
     * Each attempt pauses a dataflow and costs a catalog transaction, so it omits those reported to have passed.
     */
    private CompletableFuture<Catalog> tryJoinAny(long startNanos, Predicate<DataflowEntry> eligible) {
        CompletableFuture<Catalog> attempt = context.checkSourceTopic(stream).thenApply(_ -> context.catalog());
        for (DataflowEntry dataflow :
                CatalogLookup.listDataflows(context.catalog(), stream.table().name())) {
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

    private Optional<DataflowEntry> findPrimary() {
        return Dataflows.findPrimary(context.catalog(), stream.table().name());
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
    private CompletableFuture<Catalog> startFromMarks(long startNanos, Consumer<StartPoints> pointCheck) {
        return context.log().listOffsets(stream.table().topic()).thenCompose(offsets -> {
            StartPoints start = StartPoints.selectPoints(
                    context.listMarks(stream.table().name()), stream.listReplayableOffsets(offsets), startNanos);
            pointCheck.accept(start);
            return startDataflow(startNanos, start.points(), List.of());
        });
    }

    private CompletableFuture<Catalog> startDataflow(
            long startNanos, List<SourcePoint> points, List<CatalogChange> streamChanges) {
        // The coordinator may have removed a dataflow since the statement began.
        return context.recordAtCut(new ClusterControl.Hold.Nothing(), (latest, _) -> {
            DataflowEntry dataflow = Dataflows.createDataflow(
                    latest, firstQueryId + versions.size(), stream.table().name(), startNanos, points);
            List<CatalogChange> changes = new ArrayList<>(streamChanges);
            changes.addAll(QueryVersion.listChanges(versions, context, dataflow, startNanos));
            return CompletableFuture.completedFuture(changes);
        });
    }
}
