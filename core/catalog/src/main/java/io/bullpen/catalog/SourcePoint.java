package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.List;

/**
 * The statement that the watermark of {@code partition} is at least {@code watermarkNanos} before {@code offset}.
 *
 * @param counts cumulative, so the difference between two points of one dataflow counts the records between them
 */
public record SourcePoint(
        @Stored("partition") int partition,
        @Stored("offset") long offset,
        @Stored("watermarkNanos") long watermarkNanos,
        @Stored("counts") RecordCounts counts) {
    /** Creates a point at which counting starts. */
    public SourcePoint(int partition, long offset, long watermarkNanos) {
        this(partition, offset, watermarkNanos, RecordCounts.ZERO);
    }

    /** Returns the point of {@code partition} among {@code points}, or else the beginning of the partition. */
    public static SourcePoint selectPoint(List<SourcePoint> points, int partition) {
        return points.stream()
                .filter(point -> point.partition == partition)
                .findFirst()
                .orElse(new SourcePoint(partition, 0, Long.MIN_VALUE));
    }

    SourcePoint withPartition(int newPartition) {
        return new SourcePoint(newPartition, offset, watermarkNanos, counts);
    }
}
