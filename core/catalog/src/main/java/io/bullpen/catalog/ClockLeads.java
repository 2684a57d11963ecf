package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The clock leads of one partition. None is ever evicted, because a replay needs it.
 *
 * @param decidedOffset the offset below which a reader has consumed the records, so that their leads are final
 * @param leads positive, disjoint and in offset order
 */
public record ClockLeads(
        @Stored("partition") int partition,
        @Stored("decidedOffset") long decidedOffset,
        @Stored("leads") List<ClockLead> leads) {
    private static final Comparator<ClockLead> BY_END_OFFSET =
            Comparator.comparingLong(lead -> lead.offsets().end());

    /** Returns the lead of the record at {@code offset}, which may be 0, with the offsets from there on that share it. */
    public ClockLead findLead(long offset) {
        int found = Collections.binarySearch(leads, createZeroLead(offset, offset + 1), BY_END_OFFSET);
        int index = found < 0 ? -found - 1 : found;
        if (index == leads.size()) {
            return createZeroLead(offset, Long.MAX_VALUE);
        }
        ClockLead next = leads.get(index);
        return next.offsets().start() > offset
                ? createZeroLead(offset, next.offsets().start())
                : next.withOffsets(offset, next.offsets().end());
    }

    /** Returns the lead of the records that have yet to arrive. */
    public long getOpenLeadNanos() {
        return findLead(Long.MAX_VALUE - 1).leadNanos();
    }

    /** Returns the parts of {@code required} whose recorded lead is lower. */
    public List<ClockLead> listIncreases(ClockLead required) {
        List<ClockLead> increases = new ArrayList<>();
        long offset = required.offsets().start();
        while (offset < required.offsets().end()) {
            ClockLead recorded = findLead(offset);
            long endOffset =
                    Math.min(recorded.offsets().end(), required.offsets().end());
            if (recorded.leadNanos() < required.leadNanos()) {
                increases.add(required.withOffsets(offset, endOffset));
            }
            offset = endOffset;
        }
        return increases;
    }

    /** Raises the leads of the offsets of {@code required} to at least its own. */
    public ClockLeads withIncreases(ClockLead required) {
        ClockLeads raised = this;
        for (ClockLead increase : listIncreases(required)) {
            raised = raised.withLead(increase);
        }
        return raised;
    }

    /** Replaces the leads of the offsets of {@code replacement}. */
    public ClockLeads withLead(ClockLead replacement) {
        OffsetRange replaced = replacement.offsets();
        List<ClockLead> all = new ArrayList<>();
        leads.forEach(lead -> addPart(all, lead, 0, replaced.start()));
        addPart(all, replacement, 0, Long.MAX_VALUE);
        leads.forEach(lead -> addPart(all, lead, replaced.end(), Long.MAX_VALUE));
        return new ClockLeads(partition, decidedOffset, List.copyOf(all));
    }

    ClockLeads withDecidedOffset(long offset) {
        return new ClockLeads(partition, Math.max(decidedOffset, offset), leads);
    }

    /** Removes the leads that end at or below {@code offset}. */
    ClockLeads removeLeadsBelow(long offset) {
        return new ClockLeads(
                partition,
                decidedOffset,
                leads.stream().filter(lead -> lead.offsets().end() > offset).toList());
    }

    /** Returns the leads of the records below {@code endOffset}. */
    public ClockLeads truncateAt(long endOffset) {
        return new ClockLeads(partition, Math.min(decidedOffset, endOffset), leads)
                .withLead(createZeroLead(endOffset, Long.MAX_VALUE));
    }

    private ClockLead createZeroLead(long startOffset, long endOffset) {
        return new ClockLead(partition, new OffsetRange(startOffset, endOffset), 0);
    }

    private static void addPart(List<ClockLead> target, ClockLead lead, long minOffset, long maxOffset) {
        long startOffset = Math.max(lead.offsets().start(), minOffset);
        long endOffset = Math.min(lead.offsets().end(), maxOffset);
        if (startOffset < endOffset && lead.leadNanos() > 0) {
            target.add(lead.withOffsets(startOffset, endOffset));
        }
    }
}
