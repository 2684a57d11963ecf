package io.bullpen.session.change;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.CatalogChange;
import io.bullpen.catalog.CutTimes;
import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.Generation;
import io.bullpen.catalog.QueryEntry;
import io.bullpen.catalog.QueryLineage;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterControl;
import io.bullpen.data.Position;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.session.lookup.CatalogLookup;
import io.bullpen.session.source.SourceLoss;
import io.bullpen.session.source.StartPoints;
import io.bullpen.session.value.ValueText;
import io.bullpen.sql.QueryOptions;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code ALTER TABLE ... RESUME AFTER GAP}. Published results depend on records that are gone, so no state that agrees with
 * them can be rebuilt. One transaction replaces the failed dataflows by one whose queries start above the lost records.
 */
final class GapResumption {
    private final ChangeContext context;
    private final String table;
    private final StreamEntry stream;
    private final List<DataflowEntry> failedDataflows;
    private final List<Generation.Recovery> recoveries;
    private final List<QueryEntry> queries;

    /**
     * Where the new dataflow begins to read.
     *
     * @param replacement the stream without its history, if recorded offsets now name other records
     * @param pointsAfterLoss those of {@code points} that follow lost records
     */
    private record Restart(
            @Nullable StreamEntry replacement, List<SourcePoint> points, List<SourcePoint> pointsAfterLoss) {}

    GapResumption(ChangeContext context, String table) {
        this.context = context;
        this.table = table;
        stream = CatalogLookup.requireStream(context.catalog(), table);
        failedDataflows = listFailedDataflows(context.catalog());
        if (failedDataflows.isEmpty()) {
            throw refuseStatement("none of its queries has failed; SHOW QUERIES lists their states");
        }
        recoveries = failedDataflows.stream().map(this::requireRecovery).toList();
        queries = CatalogLookup.listCurrentQueries(context.catalog()).stream()
                .filter(this::hasFailedOutput)
                .toList();
    }

    CompletableFuture<Catalog> resumeQueries() {
        String topic = stream.table().topic();
        return context.log().describeTopic(topic).thenCompose(description -> {
            String topicId = description
                    .filter(found -> found.partitionCount() >= stream.partitionCount())
                    .orElseThrow(() -> refuseStatement("topic \"%s\" must exist with at least %d partitions"
                            .formatted(topic, stream.partitionCount())))
                    .id();
            return context.log()
                    .listOffsets(topic)
                    .thenApply(offsets -> offsets.subList(0, stream.partitionCount()))
                    .thenCompose(retained ->
                            planRestart(topicId, retained).thenCompose(restart -> recordGap(restart, retained)));
        });
    }

    private List<DataflowEntry> listFailedDataflows(Catalog catalog) {
        return CatalogLookup.listDataflows(catalog, table).stream()
                .filter(dataflow -> dataflow.error() != null)
                .toList();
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

    private CompletableFuture<Restart> planRestart(String topicId, List<OffsetRange> retained) {
        if (!topicId.equals(stream.topicId())) {
            return CompletableFuture.completedFuture(
                    restartWithoutHistory(topicId, index -> retained.get(index).start()));
        }
        SourceLoss loss = new SourceLoss(context.log(), context.executor(), stream);
        return Futures.collectAll(recoveries.stream()
                        .map(recovery -> loss.checkTruncated(recovery, retained))
                        .toList())
                .thenApply(truncated -> truncated.contains(true)
                        ? restartWithoutHistory(
                                topicId,
                                index -> Math.clamp(
                                        findReadOffset(index),
                                        retained.get(index).start(),
                                        retained.get(index).end()))
                        : restartFromMarks(retained));
    }

    private Restart restartFromMarks(List<OffsetRange> retained) {
        List<ReplayMark> marks = context.listMarks(table);
        long cutNanos = findEarliestCutNanos();
        List<SourcePoint> points =
                StartPoints.selectPoints(marks, retained, cutNanos).points();
        return new Restart(
                null,
                points,
                points.stream()
                        .filter(point -> point.offset()
                                > StartPoints.findLastPointBefore(marks, point.partition(), cutNanos)
                                        .offset())
                        .toList());
    }

    private Restart restartWithoutHistory(String topicId, IntToLongFunction firstOffset) {
        if (CatalogLookup.listDataflows(context.catalog(), table).size() > failedDataflows.size()) {
            throw refuseStatement(
                    "its topic was replaced or truncated, and not all of its queries have failed; drop the others");
        }
        List<SourcePoint> points = IntStream.range(0, stream.partitionCount())
                .mapToObj(index -> new SourcePoint(index, firstOffset.applyAsLong(index), Long.MIN_VALUE))
                .toList();
        Map<Integer, List<OffsetRange>> committedSideOutputs = new TreeMap<>();
        points.forEach(
                point -> committedSideOutputs.put(point.partition(), List.of(new OffsetRange(0, point.offset()))));
        StreamEntry replacement =
                new StreamEntry(stream.table(), topicId, stream.partitionCount(), List.of(), committedSideOutputs);
        return new Restart(
                replacement
                        .withTiming(stream.timing())
                        .withSchemaHistory(stream.schemaHistory().withoutOffsets()),
                points,
                points);
    }

    private long findReadOffset(int partition) {
        return recoveries.stream()
                .flatMap(recovery -> Stream.ofNullable(recovery.readPositions().get(partition)))
                .mapToLong(ReadPosition::offset)
                .reduce(0, Math::max);
    }

    private long findEarliestCutNanos() {
        return failedDataflows.stream()
                .mapToLong(dataflow -> Math.max(dataflow.startNanos(), dataflow.computeEarliestCutNanos()))
                .max()
                .orElseThrow();
    }

    private CompletableFuture<Catalog> recordGap(Restart restart, List<OffsetRange> retained) {
        return new SourceLoss(
                        context.log(), context.executor(), Objects.requireNonNullElse(restart.replacement(), stream))
                .boundLostNanos(restart.pointsAfterLoss(), retained, context.getNowNanos())
                .thenCompose(
                        lostNanos -> describeGap(CutTimes.roundUpToSecond(Math.max(lostNanos, findEarliestCutNanos()))))
                .thenCompose(gap -> context.recordAtCut(
                                new ClusterControl.Hold.Nothing(),
                                (latest, _) -> CompletableFuture.completedFuture(listChanges(latest, restart, gap)))
                        .thenApply(recorded -> {
                            context.notices()
                                    .accept("%d queries continue at %s UTC with empty state"
                                            .formatted(queries.size(), ValueText.formatTimestamp(gap.endNanos())));
                            return recorded;
                        }));
    }

    /** The failed writers are fenced, so the ends of their topics stay. The source is listed after its side outputs. */
    private CompletableFuture<SourceGap> describeGap(long endNanos) {
        List<String> sideTopics = OutputTopics.listSideOutputs(context.namespace(), table);
        Stream<String> topics = Stream.concat(queries.stream().map(QueryEntry::topic), sideTopics.stream());
        return Futures.collectAll(topics.map(this::listEndOffsets).toList()).thenCompose(offsets -> {
            Iterator<List<Long>> remaining = offsets.iterator();
            Map<Integer, List<Long>> resultOffsets = new TreeMap<>();
            for (int index = 0; index < queries.size(); index++) {
                resultOffsets.put(context.catalog().nextId() + index, remaining.next());
            }
            Map<String, List<Long>> sideOutputOffsets = new TreeMap<>();
            sideTopics.forEach(topic -> sideOutputOffsets.put(topic, remaining.next()));
            return listEndOffsets(stream.table().topic())
                    .thenApply(sourceOffsets -> new SourceGap(
                            table,
                            Objects.requireNonNull(failedDataflows.getFirst().error()),
                            findCompleteNanos(),
                            endNanos,
                            resultOffsets,
                            sideOutputOffsets,
                            sourceOffsets));
        });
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

    private List<CatalogChange> listChanges(Catalog latest, Restart restart, SourceGap gap) {
        if (!listFailedDataflows(latest).equals(failedDataflows)) {
            throw new CatalogChangedException();
        }
        List<CatalogChange> changes = new ArrayList<>();
        StreamEntry continued = latest.getStream(table);
        for (DataflowEntry dataflow : failedDataflows) {
            continued = continued.withSideOutputsOf(dataflow);
            changes.add(new CatalogChange.RemoveDataflow(dataflow.id()));
        }
        changes.add(Objects.requireNonNullElse(restart.replacement(), continued));
        changes.add(gap);
        DataflowEntry successor = Dataflows.createDataflow(
                latest.apply(changes), latest.nextId() + queries.size(), table, gap.endNanos(), restart.points());
        List<QueryVersion> versions = queries.stream().map(this::createVersion).toList();
        changes.addAll(QueryVersion.listChanges(versions, context, successor, gap.endNanos()));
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
        return new QueryException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "table \"%s\" cannot resume after a gap: %s".formatted(table, reason));
    }
}
