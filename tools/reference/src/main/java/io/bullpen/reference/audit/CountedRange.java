package io.bullpen.reference.audit;

import io.bullpen.catalog.RecordCounts;
import io.bullpen.catalog.ReplayMark;
import io.bullpen.catalog.SourcePoint;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.Optional;

/** Offsets of one source partition, with the counts that a dataflow has checkpointed for them. */
public record CountedRange(String table, int dataflowId, int partition, OffsetRange offsets, RecordCounts counts) {
    /** The {@code dataflowId} of a range for which the engine has kept no counts, and which has the reference's. */
    static final int NO_DATAFLOW = -1;

    /**
     * Returns the shortest range between two of {@code marks} that covers the retained part of {@code period}.
     *
     * @param marks those of one dataflow, in time order
     * @param firstOffset the first offset that retention has not removed
     */
    static Optional<CountedRange> findRange(
            String table, int partition, List<ReplayMark> marks, long firstOffset, AuditPeriod period) {
        ReplayMark first = null;
        ReplayMark last = null;
        long minOffset = firstOffset;
        for (ReplayMark mark : marks) {
            // A checkpoint that is read during a change of generation can be older than the last recorded mark.
            if (getPoint(mark, partition).offset() < minOffset) {
                continue;
            }
            minOffset = getPoint(mark, partition).offset();
            if (first == null || period.startsAfter(mark)) {
                first = mark;
            } else {
                last = mark;
            }
            if (period.endsBefore(mark, partition)) {
                break;
            }
        }
        if (first == null || last == null) {
            return Optional.empty();
        }
        SourcePoint start = getPoint(first, partition);
        SourcePoint end = getPoint(last, partition);
        return Optional.of(new CountedRange(
                table,
                first.dataflowId(),
                partition,
                new OffsetRange(start.offset(), end.offset()),
                end.counts().minus(start.counts())));
    }

    /** A partition that was added after {@code mark} is read from its beginning. */
    static SourcePoint getPoint(ReplayMark mark, int partition) {
        return mark.findPoint(partition).orElse(new SourcePoint(partition, 0, Long.MIN_VALUE));
    }
}
