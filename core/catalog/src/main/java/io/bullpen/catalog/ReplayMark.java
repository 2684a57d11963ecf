package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.List;
import java.util.Optional;

/**
 * An entry of a stream's sparse index from event time to offsets.
 *
 * @param dataflowId the dataflow that has read these offsets
 * @param points for each partition, a point no later than its first accepted row at or after {@code timeNanos}
 */
public record ReplayMark(
        @Stored("dataflowId") int dataflowId,
        @Stored("timeNanos") long timeNanos,
        @Stored("points") List<SourcePoint> points) {
    public Optional<SourcePoint> findPoint(int partition) {
        return points.stream().filter(point -> point.partition() == partition).findFirst();
    }

    /** Returns the offset of {@code partition}, which is 0 if the partition was added after this mark. */
    public long getOffset(int partition) {
        return findPoint(partition).map(SourcePoint::offset).orElse(0L);
    }
}
