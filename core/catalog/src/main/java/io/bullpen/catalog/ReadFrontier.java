package io.bullpen.catalog;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * How far stored output and state depend on one source partition, without the progress of the running generations. A
 * new {@link ArrivalBound} or {@link ClockLead} must change the effect of no record that the frontier has passed.
 *
 * @param offset the highest offset that the catalog shows as read or bounded
 * @param releasedNanos a time above all output that earlier generations committed
 */
public record ReadFrontier(long offset, long releasedNanos) {
    /** Returns the frontier for arrival bounds. */
    public static ReadFrontier of(Catalog catalog, String table, int partition) {
        return compute(
                catalog,
                table,
                partition,
                catalog.getStream(table).getArrivalBounds(partition).getEndOffset());
    }

    /** Returns the frontier for clock leads. A record within an arrival bound can still get one. */
    public static ReadFrontier ofLeads(Catalog catalog, String table, int partition) {
        return compute(
                catalog,
                table,
                partition,
                catalog.getStream(table).getClockLeads(partition).decidedOffset());
    }

    private static ReadFrontier compute(Catalog catalog, String table, int partition, long decidedOffset) {
        StreamEntry stream = catalog.getStream(table);
        LongStream.Builder offsets = LongStream.builder();
        LongStream.Builder times = LongStream.builder();
        offsets.add(decidedOffset);
        // The records from before an upgrade keep the rules of release 0.1.0, which had no bounds.
        List<Long> legacyEnds = stream.schemaHistory().legacyEndOffsets();
        if (legacyEnds == null || partition < legacyEnds.size()) {
            offsets.add(legacyEnds == null ? Long.MAX_VALUE : legacyEnds.get(partition));
        }
        stream.committedSideOutputs().getOrDefault(partition, List.of()).forEach(range -> offsets.add(range.end()));
        stream.marks().forEach(mark -> mark.findPoint(partition).ifPresent(point -> offsets.add(point.offset())));
        for (DataflowEntry dataflow : catalog.listDataflows(table)) {
            int partitionId = dataflow.getInput(table).toPartitionId(partition);
            Generation.Recovery recovery = dataflow.proposeGeneration().recovery();
            offsets.add(SourcePoint.selectPoint(recovery.checkpoint().replayPoints(), partitionId)
                    .offset());
            offsets.add(recovery.sideOutputOffsets().getOrDefault(partitionId, 0L));
            Optional.ofNullable(recovery.readPositions().get(partitionId))
                    .ifPresent(position -> offsets.add(position.offset()));
            // A dataflow is at its start time before any watermark has reached that time.
            long committedNanos = recovery.computeEarliestCutNanos();
            if (committedNanos > dataflow.startNanos()) {
                times.add(committedNanos);
            }
            dataflow.merges().stream()
                    .filter(merge -> !merge.isPending())
                    .forEach(merge -> times.add(merge.timeNanos()));
        }
        return new ReadFrontier(
                offsets.build().max().orElse(0), times.build().max().orElse(Long.MIN_VALUE));
    }

    /**
     * Returns true if a reader has consumed the record at {@code recordOffset}, before which the partition's watermark is
     * {@code watermarkNanos}. Output above that watermark proves it even if the reader never committed its offset.
     */
    public boolean hasPassed(long recordOffset, long watermarkNanos) {
        return offset > recordOffset || releasedNanos > watermarkNanos;
    }

    /**
     * Returns the offset from which neither the reader at {@code furthestPoint} nor committed output depends on a record, or
     * {@code Long.MAX_VALUE} if that reader has not reached the watermark of that output.
     */
    public long findUnreadOffset(SourcePoint furthestPoint) {
        return releasedNanos > furthestPoint.watermarkNanos()
                ? Long.MAX_VALUE
                : Math.max(offset, furthestPoint.offset());
    }
}
