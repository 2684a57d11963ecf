package io.bullpen.catalog;

import io.bullpen.data.Stored;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A watermark that a dataflow must reach before it applies the advances from the offset of {@code point} on, because it
 * had committed output up to there when they were recorded. A replay that falls short of it reads a truncated partition.
 */
public record RequiredWatermark(
        @Stored("dataflowId") int dataflowId,
        @Stored("point") SourcePoint point) {
    /** Returns the requirements of {@code dataflow} after {@code stream} has received the {@code added} advances. */
    static Stream<RequiredWatermark> streamRequirements(
            StreamEntry stream, DataflowEntry dataflow, List<SourcePoint> added) {
        long committedNanos =
                dataflow.proposeGeneration().recovery().findReplayEnd().timeNanos();
        Map<Integer, RequiredWatermark> firstByPartition = new TreeMap<>();
        stream.requiredWatermarks().stream()
                .filter(earlier ->
                        earlier.dataflowId == dataflow.id() && earlier.point.watermarkNanos() == committedNanos)
                .forEach(earlier -> firstByPartition.put(earlier.point.partition(), earlier));
        for (SourcePoint advance : added) {
            int partition = advance.partition();
            // Output precedes a new partition, which joins at offset 0, and can also rest on an earlier advance.
            if (advance.offset() > 0
                    && committedNanos != Long.MIN_VALUE
                    && !firstByPartition.containsKey(partition)
                    && stream.computeWatermark(new SourcePoint(partition, advance.offset(), Long.MIN_VALUE))
                            < committedNanos) {
                firstByPartition.put(
                        partition,
                        new RequiredWatermark(
                                dataflow.id(), new SourcePoint(partition, advance.offset(), committedNanos)));
            }
        }
        return firstByPartition.values().stream();
    }
}
