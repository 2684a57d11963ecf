package io.bullpen.session.read;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.cluster.control.ClusterStatus;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.sql.ValueText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds where to read a stream so that no row from some time on is missed, and the same ones are late as in a dataflow. It does no
 * binary search on event times: one early record with a high time makes a long run of ordered records late, which no probe shows.
 */
final class RangeSeek {
    private final PreviewInput input;
    private final StreamEntry stream;
    private final long startNanos;

    RangeSeek(PreviewInput input, long startNanos) {
        this.input = input;
        this.stream = input.catalog().getStream(input.table().name());
        this.startNanos = startNanos;
    }

    /**
     * Returns a point for each partition, or fails if retention may have removed a row.
     *
     * @param knownPoints points before which the caller needs no row
     */
    List<SourcePoint> findPoints(List<SourcePoint> knownPoints, ClusterStatus status, Consumer<String> notices)
            throws InterruptedException {
        List<SourcePoint> candidates = new ArrayList<>(knownPoints);
        candidates.addAll(listMarkedPoints(status));
        candidates.addAll(listTimestampPoints());
        candidates.sort(Comparator.comparingLong(SourcePoint::offset).reversed());

        List<OffsetRange> retained = stream.listReplayableOffsets(input.topic().offsets());
        List<SourcePoint> points = new ArrayList<>();
        for (int partition = 0; partition < retained.size(); partition++) {
            SourcePoint point = SourcePoint.selectPoint(candidates, partition);
            OffsetRange offsets = retained.get(partition);
            if (point.offset() < offsets.start()) {
                requireEarlierRow(partition, offsets);
                notices.accept(
                        "retention has removed records of \"%s\" that precede the range; the result assumes that the oldest retained rows were not late"
                                .formatted(input.table().name()));
            }
            points.add(new SourcePoint(partition, Math.max(point.offset(), offsets.start()), point.watermarkNanos()));
        }
        return points;
    }

    /** The start of a dataflow is a mark even if retention had removed its rows, so a point counts only if its watermark confirms it. */
    private List<SourcePoint> listMarkedPoints(ClusterStatus status) {
        String table = input.table().name();
        return Stream.concat(
                        stream.marks().stream(),
                        input.catalog().listDataflows(table).stream()
                                .flatMap(dataflow -> status.listMarks(dataflow, table).stream()))
                .filter(mark -> mark.timeNanos() <= startNanos)
                .flatMap(mark -> mark.points().stream())
                .filter(point -> point.counts().accepted() > 0 || isAdvanced(point))
                .filter(point -> precedesRange(point.watermarkNanos()))
                .toList();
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
        List<Long> offsets = Topic.awaitResponse(topic.log()
                .findOffsets(
                        topic.name(),
                        Collections.nCopies(
                                topic.offsets().size(), TimeUnit.NANOSECONDS.toMillis(startNanos - skewNanos))));
        return IntStream.range(0, topic.offsets().size())
                .mapToObj(partition -> new SourcePoint(
                        partition,
                        Math.min(
                                offsets.get(partition),
                                topic.offsets().get(partition).end()),
                        Long.MIN_VALUE))
                .filter(point ->
                        point.offset() > topic.offsets().get(point.partition()).start())
                .toList();
    }

    private void requireEarlierRow(int partition, OffsetRange retained) throws InterruptedException {
        List<OffsetRange> probes =
                new ArrayList<>(Collections.nCopies(input.topic().offsets().size(), new OffsetRange(0, 0)));
        probes.set(
                partition,
                new OffsetRange(
                        retained.start(), Math.min(retained.start() + PreviewRange.PROBE_RECORDS, retained.end())));
        try (PreviewSource source = new PreviewSource(input, probes, List.of(), TimeRange.ALL)) {
            while (!source.isFinished()) {
                source.fetchRows();
            }
            long oldestNanos = source.getRows().getMinTimeNanos();
            if (oldestNanos == Long.MAX_VALUE || !precedesRange(oldestNanos)) {
                throw new QueryException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the result depends on \"%s\" from %s, but retention has removed the offsets below %d of partition %d%s"
                                .formatted(
                                        input.table().name(),
                                        ValueText.formatStart(startNanos),
                                        retained.start(),
                                        partition,
                                        oldestNanos == Long.MAX_VALUE
                                                ? ""
                                                : ", which is complete only after "
                                                        + ValueText.formatTimestamp(oldestNanos
                                                                + input.table().latenessNanos())));
            }
        }
    }

    /** No record before a watermark, or before a row that is not late, exceeds that time by more than the lateness. */
    private boolean precedesRange(long timeNanos) {
        return timeNanos + input.table().latenessNanos() < startNanos;
    }
}
