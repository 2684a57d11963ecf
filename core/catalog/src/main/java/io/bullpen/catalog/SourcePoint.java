package io.bullpen.catalog;

/**
 * The statement that the watermark of {@code partition} is at least {@code watermarkNanos} before {@code offset}.
 *
 * @param counts cumulative, so the difference between two points of one dataflow counts the records between them
 */
public record SourcePoint(int partition, long offset, long watermarkNanos, RecordCounts counts) {
    /** Creates a point at which counting starts. */
    public SourcePoint(int partition, long offset, long watermarkNanos) {
        this(partition, offset, watermarkNanos, RecordCounts.ZERO);
    }
}
