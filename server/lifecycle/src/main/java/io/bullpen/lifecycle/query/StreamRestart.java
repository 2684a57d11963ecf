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
     * @param replacement the stream without its history, if recorded offsets now name other records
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
                    .thenCompose(offsets -> findStart(topicId, offsets.subList(0, stream.partitionCount()), cutNanos));
        });
    }

    private CompletableFuture<Start> findStart(String topicId, List<OffsetRange> retained, long cutNanos) {
        if (!topicId.equals(stream.topicId())) {
            return startWithoutHistory(topicId, retained, _ -> 0);
        }
        SourceLoss loss = new SourceLoss(context.log(), context.executor(), stream);
        return Futures.collectAll(streamReadPositions()
                        .map(positions -> loss.checkTruncated(positions, retained))
                        .toList())
                .thenCompose(probes -> {
                    boolean truncated = probes.contains(true);
                    CompletableFuture<Start> start = truncated
                            ? startWithoutHistory(topicId, retained, this::findReadOffset)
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
        return loss.boundLostNanos(pointsAfterLoss, retained, getNowNanos())
                .thenApply(lostNanos -> new Start(getTable(), null, points, lostNanos));
    }

    private CompletableFuture<Start> startWithoutHistory(
            String topicId, List<OffsetRange> retained, IntToLongFunction firstOffset) {
        if (context.catalog().listDataflows(getTable()).size() > failedDataflows.size()) {
            throw createRefusal(
                    getTable(),
                    "its topic was replaced or truncated, and not all of its queries have failed; drop the others");
        }
        List<SourcePoint> points = IntStream.range(0, stream.partitionCount())
                .mapToObj(index -> new SourcePoint(
                        index,
                        Math.clamp(
                                firstOffset.applyAsLong(index),
                                retained.get(index).start(),
                                retained.get(index).end()),
                        Long.MIN_VALUE))
                .toList();
        Map<Integer, List<OffsetRange>> committedSideOutputs = new TreeMap<>();
        points.forEach(
                point -> committedSideOutputs.put(point.partition(), List.of(new OffsetRange(0, point.offset()))));
        StreamEntry replacement = new StreamEntry(
                        stream.table(), topicId, stream.partitionCount(), List.of(), committedSideOutputs)
                .withTiming(stream.timing())
                .withSchemaHistory(stream.schemaHistory().withoutOffsets());
        return new SourceLoss(context.log(), context.executor(), replacement)
                .boundLostNanos(points, retained, getNowNanos())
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
