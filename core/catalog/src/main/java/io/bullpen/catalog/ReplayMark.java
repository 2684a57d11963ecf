package io.bullpen.catalog;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.data.Stored;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * An entry of a stream's sparse index from event time to offsets.
 *
 * @param dataflowId the dataflow that has read these offsets
 * @param points for each partition, a point no later than its first accepted row at or after {@code timeNanos}
 * @param hasCounts false if the points are no checkpoint, and so lack their {@link SourcePoint#counts}
 */
public record ReplayMark(
        @Stored("dataflowId") int dataflowId,
        @Stored("timeNanos") long timeNanos,
        @Stored("points") List<SourcePoint> points,
        @Stored(value = "hasCounts", defaultJson = "true") boolean hasCounts) {
    public ReplayMark(int dataflowId, long timeNanos, List<SourcePoint> points) {
        this(dataflowId, timeNanos, points, true);
    }

    /**
     * Returns the mark of {@code points}. No earlier row exceeds a watermark by more than the lateness, the skew and its clock lead, so
     * there is none after a row with an unknown lead.
     */
    public static Optional<ReplayMark> ofWatermarks(int dataflowId, StreamEntry stream, List<SourcePoint> points) {
        long leadNanos = points.stream()
                .flatMap(point -> stream.getClockLeads(point.partition()).leads().stream()
                        .filter(lead -> lead.offsets().start() < point.offset()))
                .mapToLong(ClockLead::leadNanos)
                .reduce(0, Math::max);
        if (leadNanos == ClockLead.UNKNOWN_NANOS) {
            return Optional.empty();
        }
        StreamTable table = stream.table();
        long watermarkNanos =
                points.stream().mapToLong(SourcePoint::watermarkNanos).reduce(Long.MIN_VALUE, Math::max);
        long skewNanos = Objects.requireNonNullElse(table.maxFutureSkewNanos(), 0L);
        long timeNanos = watermarkNanos == Long.MIN_VALUE
                ? Long.MIN_VALUE
                : addSaturated(
                        addSaturated(watermarkNanos, table.latenessNanos() + 1), addSaturated(skewNanos, leadNanos));
        return Optional.of(new ReplayMark(dataflowId, timeNanos, points, false));
    }

    public Optional<SourcePoint> findPoint(int partition) {
        return points.stream().filter(point -> point.partition() == partition).findFirst();
    }

    /** Returns the offset of {@code partition}, which is 0 if the partition was added after this mark. */
    public long getOffset(int partition) {
        return findPoint(partition).map(SourcePoint::offset).orElse(0L);
    }
}
