package io.bullpen.cluster.source;

import io.bullpen.catalog.SourcePoint;
import io.bullpen.catalog.StreamEntry;
import io.bullpen.dataflow.protocol.TaskStatus;
import io.bullpen.environment.Scheduler;
import io.bullpen.environment.log.OffsetRange;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Decides which partitions of one stream are idle, and how far their watermarks advance. A partition is idle if,
 * for the whole timeout, the log has answered with the same end offset and a reader has been at that offset.
 */
final class IdlePartitions {
    private static final long NANOS_PER_MILLI = 1_000_000;

    /** Each advance is a catalog transaction, so the advances of an idle stream are this fraction of its idle time apart. */
    private static final int IDLE_TIME_PER_INTERVAL = 20;

    private static final int MAX_INTERVAL_MILLIS = 60_000;

    private final Scheduler clock;
    private final Map<Integer, End> endsByPartition = new HashMap<>();
    private long lastObservationMillis;
    private long lastAdvanceMillis = Long.MIN_VALUE;

    private record End(long offset, long sinceMillis) {}

    IdlePartitions(Scheduler clock) {
        this.clock = clock;
    }

    /** After an outage, producers get a whole timeout to send what they have buffered. */
    void restartTimeouts() {
        endsByPartition.clear();
    }

    /** Returns the advances that are due, given the log's {@code offsets} and all {@code reports} of the stream's dataflows. */
    List<SourcePoint> computeAdvances(
            StreamEntry stream, List<OffsetRange> offsets, List<TaskStatus.PartitionStatus> reports) {
        long nowMillis = clock.getElapsedMillis();
        Collection<SourcePoint> reached = findReachedPoints(stream, reports);
        if (reached.size() != offsets.size()) {
            return List.of();
        }
        if (nowMillis - lastObservationMillis > OutageTracker.MAX_ANSWER_GAP_MILLIS) {
            restartTimeouts();
        }
        lastObservationMillis = nowMillis;
        for (SourcePoint point : reached) {
            if (point.offset() == offsets.get(point.partition()).end()) {
                endsByPartition.merge(
                        point.partition(),
                        new End(point.offset(), nowMillis),
                        (old, current) -> old.offset() == current.offset() ? old : current);
            } else {
                endsByPartition.remove(point.partition());
            }
        }
        long timeoutMillis = Math.ceilDiv(Objects.requireNonNull(stream.timing().idleTimeoutNanos()), NANOS_PER_MILLI);
        Predicate<SourcePoint> idle = point -> {
            End end = endsByPartition.get(point.partition());
            return end != null && nowMillis - end.sinceMillis() >= timeoutMillis;
        };
        long targetNanos = reached.stream()
                .filter(idle.negate())
                .mapToLong(SourcePoint::watermarkNanos)
                .min()
                .orElseGet(() -> extrapolateWatermark(stream, findHighestWatermark(reached, reports), timeoutMillis));
        List<SourcePoint> advances = reached.stream()
                .filter(idle.and(point -> point.watermarkNanos() < targetNanos))
                .map(point -> new SourcePoint(point.partition(), point.offset(), targetNanos))
                .toList();
        if (!advances.isEmpty()) {
            lastAdvanceMillis = nowMillis;
        }
        return advances;
    }

    /** A stream that has never had a watermark begins at the lowest one of the streams that wait for it. */
    private static long findHighestWatermark(
            Collection<SourcePoint> reached, List<TaskStatus.PartitionStatus> reports) {
        long highestNanos =
                reached.stream().mapToLong(SourcePoint::watermarkNanos).max().orElseThrow();
        return highestNanos != Long.MIN_VALUE
                ? highestNanos
                : reports.stream()
                        .mapToLong(TaskStatus.PartitionStatus::watermarkNanos)
                        .filter(nanos -> nanos != Long.MIN_VALUE)
                        .min()
                        .orElse(Long.MIN_VALUE);
    }

    /** Continues the highest watermark at wall-clock rate, but never makes a record of the current time late. */
    private long extrapolateWatermark(StreamEntry stream, long highestNanos, long timeoutMillis) {
        long nowMillis = clock.getElapsedMillis();
        long idleSinceMillis = endsByPartition.values().stream()
                        .mapToLong(End::sinceMillis)
                        .max()
                        .orElseThrow()
                + timeoutMillis;
        long elapsedMillis = nowMillis - Math.max(idleSinceMillis, lastAdvanceMillis);
        long intervalMillis = Math.min((nowMillis - idleSinceMillis) / IDLE_TIME_PER_INTERVAL, MAX_INTERVAL_MILLIS);

        if (highestNanos == Long.MIN_VALUE || elapsedMillis < intervalMillis) {
            return Long.MIN_VALUE;
        }
        return Math.min(
                highestNanos + elapsedMillis * NANOS_PER_MILLI,
                clock.getEpochMillis() * NANOS_PER_MILLI - stream.table().latenessNanos());
    }

    /** Returns the point of the most advanced reader of each partition, with the advances that it has yet to report. */
    private static Collection<SourcePoint> findReachedPoints(
            StreamEntry stream, List<TaskStatus.PartitionStatus> reports) {
        SortedMap<Integer, SourcePoint> points = new TreeMap<>();
        for (TaskStatus.PartitionStatus report : reports) {
            if (!report.table().equals(stream.table().name())) {
                continue;
            }
            long watermarkNanos = stream.computeWatermark(
                    new SourcePoint(report.partition(), report.nextOffset(), report.watermarkNanos()));
            points.merge(
                    report.partition(),
                    new SourcePoint(report.partition(), report.nextOffset(), watermarkNanos),
                    (first, second) -> second.offset() > first.offset() ? second : first);
        }
        return points.values();
    }
}
