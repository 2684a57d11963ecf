package io.bullpen.session.read;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.Namespace;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourceGap;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.cluster.control.RecentOffsets;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.lifecycle.source.ArchivedPrefix;
import io.bullpen.lifecycle.source.ExpiredRows;
import io.bullpen.lifecycle.source.SourceLoss;
import io.bullpen.lifecycle.source.StartPoints;
import io.bullpen.lifecycle.source.TimestampIndex;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds where to read a stream so that no row from some time on is missed, and the same ones are late as in a dataflow. It does no
 * binary search on event times: one early record with a high time makes a long run of ordered records late, which no probe shows.
 */
final class RangeSeek {
    private final PreviewInput input;
    private final StreamEntry stream;
    private final List<OffsetRange> retained;
    private final long startNanos;
    private final RecentOffsets recentOffsets;

    RangeSeek(PreviewInput input, long startNanos, RecentOffsets recentOffsets) {
        this.recentOffsets = recentOffsets;
        this.input = input;
        this.stream = input.catalog().getStream(input.table().name());
        this.retained = stream.listReplayableOffsets(input.topic().offsets());
        this.startNanos = startNanos;
    }

    /**
     * Returns a point for each partition, or fails if retention may have removed a row.
     *
     * @param knownPoints points before which the caller needs no row
     */
    List<SourcePoint> findPoints(List<SourcePoint> knownPoints, ClusterStatus status) throws InterruptedException {
        for (SourceGap gap : input.catalog().listGaps(input.table().name()).reversed()) {
            if (gap.sourceReplaced() && startNanos < gap.endNanos()) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the result depends on \"%s\" from %s, but its topic was replaced or truncated, and is known to be complete from %s"
                                .formatted(
                                        input.table().name(),
                                        ValueText.formatStart(startNanos),
                                        ValueText.formatTimestamp(gap.endNanos())));
            }
        }
        List<ReplayMark> marks = listMarks(status);
        List<SourcePoint> points = selectLastPoints(knownPoints, marks);
        List<SourcePoint> firstRetained = points.stream()
                .filter(point ->
                        point.offset() < retained.get(point.partition()).start())
                .map(point -> new SourcePoint(
                        point.partition(), retained.get(point.partition()).start(), point.watermarkNanos()))
                .toList();
        if (firstRetained.isEmpty()) {
            return points;
        }
        if (!excludesExpiredRows(firstRetained)) {
            throw createRetentionError(firstRetained.getFirst().partition(), marks);
        }
        return selectLastPoints(
                Stream.concat(knownPoints.stream(), firstRetained.stream()).toList(), marks);
    }

    /** Returns true if the rows before {@code points} precede the start, by the proof that a new standing query needs. */
    private boolean excludesExpiredRows(List<SourcePoint> points) throws InterruptedException {
        var expired = new ExpiredRows(
                input.topic().log(),
                Thread::startVirtualThread,
                stream,
                input.topic().offsets(),
                recentOffsets,
                input.nowNanos());
        return input.table().maxFutureSkewNanos() != null
                && !input.table().hasArrays()
                && Topic.awaitResponse(expired.findBounds(startNanos, points, List.of()))
                                .provenNanos()
                        <= startNanos;
    }

    /** Returns points that yield the rows of a new standing query with this start, which needs no removed record. */
    StartPoints findRetainedPoints(ClusterStatus status, Namespace namespace) throws InterruptedException {
        List<ReplayMark> marks = listMarks(status);
        StartPoints start = StartPoints.selectPoints(marks, retained, startNanos);
        var last = new StartPoints(selectLastPoints(start.points(), marks), start.complete(), start.skippedCount());
        var prefix = new ArchivedPrefix(
                input.topic().log(), Thread::startVirtualThread, namespace, input.catalog(), stream, input.nowNanos());
        return Topic.awaitResponse(prefix.raiseWatermarks(last, input.topic().offsets(), status));
    }

    private List<SourcePoint> selectLastPoints(List<SourcePoint> knownPoints, List<ReplayMark> marks)
            throws InterruptedException {
        List<SourcePoint> candidates = new ArrayList<>(knownPoints);
        for (ReplayMark mark : marks) {
            mark.points().stream()
                    .filter(point -> computeCompleteNanos(mark, point) <= startNanos)
                    .forEach(candidates::add);
        }
        candidates.sort(Comparator.comparingLong(SourcePoint::offset).reversed());
        List<SourcePoint> timestampPoints = listTimestampPoints();
        List<SourcePoint> points = new ArrayList<>();
        for (int partition = 0; partition < retained.size(); partition++) {
            SourcePoint marked = SourcePoint.selectPoint(candidates, partition);
            SourcePoint indexed = SourcePoint.selectPoint(timestampPoints, partition);
            long firstOffset = input.topic().offsets().get(partition).start();
            // The index lacks the removed records. Only timestamps that the broker assigns are known to be lower there.
            boolean excludesRemovedRecords = marked.offset() >= firstOffset
                    || (input.topic().logAppendTime() && indexed.offset() > firstOffset)
                    || hasArrivedBeforeStart(partition, firstOffset);
            points.add(
                    excludesRemovedRecords && indexed.offset() > marked.offset()
                            ? new SourcePoint(partition, indexed.offset(), marked.watermarkNanos())
                            : marked);
        }
        return points;
    }

    /** Returns true if the records below {@code offset} arrived too early for a reader to accept a time from the start on. */
    private boolean hasArrivedBeforeStart(int partition, long offset) {
        Long skewNanos = input.table().maxFutureSkewNanos();
        return skewNanos != null
                && addSaturated(recentOffsets.findArrivalNanos(stream, partition, offset), skewNanos) < startNanos;
    }

    private List<ReplayMark> listMarks(ClusterStatus status) throws InterruptedException {
        String table = input.table().name();
        var loss = new SourceLoss(input.topic().log(), Thread::startVirtualThread, stream);
        List<OffsetRange> offsets = input.topic().offsets();
        if (Topic.awaitResponse(loss.findTruncatedDataflow(loss.listStoppedDataflows(input.catalog(), status), offsets))
                .isPresent()) {
            return stream.withoutMarksAbove(partition -> offsets.get(partition).start())
                    .marks();
        }
        if (input.catalog().listDataflows(table).isEmpty() && !stream.marks().isEmpty()) {
            return Topic.awaitResponse(loss.omitTruncatedHistory(input.topic().offsets()))
                    .marks();
        }
        return Stream.concat(
                        stream.marks().stream(),
                        input.catalog().listDataflows(table).stream()
                                .flatMap(dataflow -> Stream.concat(
                                        status.listMarks(dataflow, table).stream(),
                                        recentOffsets.listMarks(dataflow.id(), table).stream())))
                .toList();
    }

    /**
     * Returns the time from which no row precedes {@code point}, or {@code Long.MAX_VALUE}. The start of a dataflow is a mark even if
     * retention had removed its rows, so its watermark must confirm it: no earlier record exceeds that by more than the lateness.
     */
    private long computeCompleteNanos(ReplayMark mark, SourcePoint point) {
        return point.counts().accepted() > 0 || isAdvanced(point)
                ? Math.max(
                        mark.timeNanos(),
                        addSaturated(point.watermarkNanos(), input.table().latenessNanos() + 1))
                : Long.MAX_VALUE;
    }

    private boolean isAdvanced(SourcePoint point) {
        return stream.advances().stream()
                .anyMatch(advance -> advance.partition() == point.partition() && advance.offset() == point.offset());
    }

    /** No accepted row is more than the skew after its Kafka timestamp. A record with an array also needs the exact watermark. */
    private List<SourcePoint> listTimestampPoints() throws InterruptedException {
        Long skewNanos = input.table().maxFutureSkewNanos();
        if (skewNanos == null || startNanos <= skewNanos || input.table().hasArrays()) {
            return List.of();
        }
        Topic topic = input.topic();
        List<Long> offsets = Topic.awaitResponse(new TimestampIndex(topic.log(), Thread::startVirtualThread, stream)
                .findOffsets(Collections.nCopies(
                        topic.offsets().size(), TimeUnit.NANOSECONDS.toMillis(startNanos - skewNanos))));
        return IntStream.range(0, topic.offsets().size())
                .mapToObj(partition -> new SourcePoint(
                        partition,
                        Math.min(
                                offsets.get(partition),
                                topic.offsets().get(partition).end()),
                        Long.MIN_VALUE))
                .toList();
    }

    /** The retained records cannot show that the removed ones precede the range, because any number of them may be late. */
    private QueryException createRetentionError(int partition, List<ReplayMark> marks) {
        long firstOffset = retained.get(partition).start();
        long completeNanos = marks.stream()
                .flatMap(mark -> mark
                        .findPoint(partition)
                        .filter(point -> point.offset() >= firstOffset)
                        .map(point -> computeCompleteNanos(mark, point))
                        .stream())
                .reduce(Long.MAX_VALUE, Math::min);
        return new QueryException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the result depends on \"%s\" from %s, but retention has removed the offsets below %d of partition %d, %s"
                        .formatted(
                                input.table().name(),
                                ValueText.formatStart(startNanos),
                                firstOffset,
                                partition,
                                completeNanos == Long.MAX_VALUE
                                        ? "and neither a standing query nor LogAppendTime shows that their event times are earlier"
                                        : "which is known to be complete from "
                                                + ValueText.formatTimestamp(completeNanos)));
    }
}
