package io.bullpen.lifecycle.query;

import io.bullpen.catalog.DataflowEntry;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.protocol.MissingData;
import io.bullpen.environment.Futures;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.PartitionFetch;
import io.bullpen.environment.log.ReadPosition;
import io.bullpen.lifecycle.source.SourceLoss;
import io.bullpen.lifecycle.source.StartPoints;
import io.bullpen.lifecycle.transaction.ChangeContext;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds where the successors of {@code failedDataflows}, which all read {@code stream}, can read it again. */
record StreamRestart(ChangeContext context, StreamEntry stream, List<DataflowEntry> failedDataflows) {
    /**
     * Where the new dataflows begin to read.
     *
     * @param replacement the stream without the history of its lost records, if recorded offsets now name other records
     * @param lostNanos a time above the lost records, or {@code Long.MIN_VALUE} if this stream has lost none
     */
    record Start(String table, @Nullable StreamEntry replacement, List<SourcePoint> points, long lostNanos) {
        Start raiseLostNanos(long minNanos) {
            return new Start(table, replacement, points, Math.max(lostNanos, minNanos));
        }
    }

    /** {@code cutNanos} is a time above everything that the failed dataflows have committed. */
    CompletableFuture<Start> findStart(long cutNanos) {
        String topic = stream.table().topic();
        return context.log().describeTopic(topic).thenCompose(description -> {
            String topicId = description
                    .filter(found -> found.partitionCount() >= stream.partitionCount())
                    .orElseThrow(() -> createRefusal(
                            getTable(),
                            "topic \"%s\" must exist with at least %d partitions"
                                    .formatted(topic, stream.partitionCount())))
                    .id();
            return context.log()
                    .listOffsets(topic)
                    .thenCompose(offsets -> topicId.equals(stream.topicId())
                            ? findStart(offsets.subList(0, stream.partitionCount()), cutNanos)
                            : startOnNewTopic(topicId, offsets));
        });
    }

    private CompletableFuture<Start> findStart(List<OffsetRange> retained, long cutNanos) {
        SourceLoss loss = new SourceLoss(context.log(), context.executor(), stream);
        return Futures.collectAll(streamReadPositions()
                        .map(positions -> loss.checkTruncated(positions, retained))
                        .toList())
                .thenCompose(probes -> {
                    boolean truncated = probes.contains(true);
                    CompletableFuture<Start> start = truncated
                            ? startAfterTruncation(loss, retained)
                            : omitCompactedOffsets(loss, stream.listReplayableOffsets(retained))
                                    .thenCompose(complete -> startFromMarks(loss, complete, cutNanos));
                    // Truncated records can be newer than any that remain.
                    return truncated || hasError(MissingData::reportsTruncation)
                            ? start.thenApply(found -> found.raiseLostNanos(loss.boundEventNanos(getNowNanos())))
                            : start;
                });
    }

    static QueryException createRefusal(String table, String reason) {
        return new QueryException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "table \"%s\" cannot resume after a gap: %s".formatted(table, reason));
    }

    /** A compacted offset that has failed no dataflow yet fails the successors before any result depends on it. */
    private CompletableFuture<List<OffsetRange>> omitCompactedOffsets(SourceLoss loss, List<OffsetRange> retained) {
        if (!hasError(
                error -> PartitionFetch.reportsCompaction(error, stream.table().topic()))) {
            return CompletableFuture.completedFuture(retained);
        }
        List<OffsetRange> needed = raiseStarts(retained, this::findCheckpointOffset);
        return loss.findCompleteStarts(needed).thenApply(starts -> raiseStarts(retained, starts::get));
    }

    private static List<OffsetRange> raiseStarts(List<OffsetRange> ranges, IntToLongFunction minOffset) {
        return IntStream.range(0, ranges.size())
                .mapToObj(index -> {
                    long startOffset = Math.max(ranges.get(index).start(), minOffset.applyAsLong(index));
                    return new OffsetRange(
                            startOffset, Math.max(startOffset, ranges.get(index).end()));
                })
                .toList();
    }

    private boolean hasError(Predicate<String> condition) {
        return failedDataflows.stream().anyMatch(dataflow -> condition.test(String.valueOf(dataflow.error())));
    }

    private long findCheckpointOffset(int partition) {
        return failedDataflows.stream()
                .map(dataflow -> dataflow.getInput(getTable())
                        .selectPoints(dataflow.proposeGeneration()
                                .recovery()
                                .checkpoint()
                                .replayPoints()))
                .mapToLong(points -> SourcePoint.selectPoint(points, partition).offset())
                .min()
                .orElseThrow();
    }

    private CompletableFuture<Start> startFromMarks(SourceLoss loss, List<OffsetRange> retained, long cutNanos) {
        List<ReplayMark> marks = context.listMarks(getTable());
        List<SourcePoint> points =
                StartPoints.selectPoints(marks, retained, cutNanos).points();
        // A query that was created after the loss has a mark of an early time above the lost offsets.
        List<ReplayMark> ownMarks = marks.stream()
                .filter(mark -> failedDataflows.stream().anyMatch(dataflow -> dataflow.id() == mark.dataflowId()))
                .toList();
        List<SourcePoint> pointsAfterLoss = points.stream()
                .filter(point -> retained.get(point.partition()).start()
                        > StartPoints.findLastPointBefore(ownMarks, point.partition(), cutNanos)
                                .offset())
                .toList();
        return loss.boundLostNanos(pointsAfterLoss, retained, cutNanos, getNowNanos())
                .thenApply(lostNanos -> new Start(getTable(), null, points, lostNanos));
    }

    private CompletableFuture<Start> startOnNewTopic(String topicId, List<OffsetRange> retained) {
        List<SourcePoint> points =
                StartPoints.selectPoints(List.of(), retained, Long.MIN_VALUE).points();
        StreamEntry replacement = new StreamEntry(
                        stream.table(), topicId, retained.size(), List.of(), mapOffsetsBelow(points))
                .withTiming(stream.timing())
                .withSchemaHistory(stream.schemaHistory().truncateAt(_ -> 0));
        return startWithReplacement(replacement, points, retained);
    }

    private CompletableFuture<Start> startAfterTruncation(SourceLoss loss, List<OffsetRange> retained) {
        return Futures.collectAll(streamReadPositions()
                        .map(positions -> loss.findSurvivingEnds(positions, retained, context.listMarks(getTable())))
                        .toList())
                .thenCompose(endsByDataflow -> {
                    IntToLongFunction survivingEnd = partition -> endsByDataflow.stream()
                            .mapToLong(ends -> ends.get(partition))
                            .min()
                            .orElseThrow();
                    List<SourcePoint> points = IntStream.range(0, retained.size())
                            .mapToObj(
                                    index -> findReadPoint(index, retained.get(index), survivingEnd.applyAsLong(index)))
                            .toList();
                    // A restored broker reuses its epochs, so even records below survivingEnd may have been replaced.
                    StreamEntry replacement = stream.truncateAt(survivingEnd, retained, mapOffsetsBelow(points))
                            .withoutMarksAbove(
                                    partition -> retained.get(partition).start());
                    List<OffsetRange> replayable = replacement.listReplayableOffsets(retained);
                    List<SourcePoint> markedPoints = points.stream()
                            .map(point -> moveToMark(point, replayable.get(point.partition())))
                            .toList();
                    return startWithReplacement(replacement, points, retained)
                            .thenApply(start -> new Start(getTable(), replacement, markedPoints, start.lostNanos()));
                });
    }

    /** The watermark of {@code point} is only a lower bound, so reading begins at the last mark before it that is {@code replayable}. */
    private SourcePoint moveToMark(SourcePoint point, OffsetRange replayable) {
        return context.listMarks(getTable()).stream()
                .flatMap(mark -> mark.findPoint(point.partition()).stream())
                .filter(marked -> replayable.start() <= marked.offset() && marked.offset() <= point.offset())
                .max(Comparator.comparingLong(SourcePoint::offset))
                .map(marked -> new SourcePoint(point.partition(), marked.offset(), point.watermarkNanos()))
                .orElse(point);
    }

    /** Returns the last read offset that survives within {@code retained}, with the highest watermark that a surviving mark gives it. */
    private SourcePoint findReadPoint(int partition, OffsetRange retained, long survivingEndOffset) {
        long offset =
                Math.clamp(Math.min(findReadOffset(partition), survivingEndOffset), retained.start(), retained.end());
        long watermarkNanos = context.listMarks(getTable()).stream()
                .flatMap(mark -> mark.findPoint(partition).stream())
                .filter(point -> point.offset() <= Math.min(offset, survivingEndOffset))
                .mapToLong(SourcePoint::watermarkNanos)
                .reduce(Long.MIN_VALUE, Math::max);
        return new SourcePoint(partition, offset, watermarkNanos);
    }

    private static Map<Integer, List<OffsetRange>> mapOffsetsBelow(List<SourcePoint> points) {
        Map<Integer, List<OffsetRange>> rangesByPartition = new TreeMap<>();
        points.forEach(point -> rangesByPartition.put(point.partition(), List.of(new OffsetRange(0, point.offset()))));
        return rangesByPartition;
    }

    private CompletableFuture<Start> startWithReplacement(
            StreamEntry replacement, List<SourcePoint> points, List<OffsetRange> retained) {
        if (context.catalog().listDataflows(getTable()).size() > failedDataflows.size()) {
            throw createRefusal(
                    getTable(),
                    "its topic was replaced or truncated, and not all of its queries have failed; drop the others");
        }
        return new SourceLoss(context.log(), context.executor(), replacement)
                .boundLostNanos(points, retained, Long.MAX_VALUE, getNowNanos())
                .thenApply(lostNanos -> new Start(getTable(), replacement, points, lostNanos));
    }

    private long findReadOffset(int partition) {
        return streamReadPositions()
                .flatMap(positions -> Stream.ofNullable(positions.get(partition)))
                .mapToLong(ReadPosition::offset)
                .reduce(0, Math::max);
    }

    private Stream<Map<Integer, ReadPosition>> streamReadPositions() {
        return failedDataflows.stream()
                .map(dataflow -> dataflow.getInput(getTable())
                        .selectValues(dataflow.proposeGeneration().recovery().readPositions()));
    }

    private long getNowNanos() {
        return context.control().raiseToWorkerClock(context.getNowNanos());
    }

    private String getTable() {
        return stream.table().name();
    }
}
