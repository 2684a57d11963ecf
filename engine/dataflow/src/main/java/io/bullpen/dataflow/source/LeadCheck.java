package io.bullpen.dataflow.source;

import static io.bullpen.data.SaturatingMath.addSaturated;

import io.bullpen.catalog.Catalog;
import io.bullpen.catalog.ClockLead;
import io.bullpen.catalog.LeadPolicy;
import io.bullpen.catalog.ReadFrontier;
import io.bullpen.dataflow.protocol.LeadRequest;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.table.StreamTable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link ClockLead}s of one partition, and finds the records that need a higher or a lower one. The local clock changes
 * no outcome: it only selects the records at which a reader waits for the catalog.
 */
final class LeadCheck {
    /** An open lead is lowered once it is this much too high, by a reader that knows the arrivals at least this well. */
    private static final long PRECISION_MILLIS = 1000;

    private static final long NEVER = Long.MIN_VALUE;

    private final String table;
    private final int partition;
    private final boolean enabled;
    private final EndOffsetHistory history = new EndOffsetHistory();
    private Catalog catalog = Catalog.EMPTY;
    private @Nullable ReadFrontier frontier;
    private long releasedNanos = Long.MIN_VALUE;
    private long clockNanos;
    private long clockMillis;

    /** The offsets below this one share {@link #lead} and {@link #arrival}. */
    private long rangeEndOffset;

    private ClockLead lead;
    private EndOffsetHistory.Arrival arrival = history.advanceTo(0, 0);

    /** True if the broker has set the timestamp of the last record, which is then its arrival. */
    private boolean hasLogAppendTime;

    /** The time of the last record that {@link #needsHigherLead}. */
    private long aheadNanos;

    private long lastIncreaseMillis = NEVER;

    /** The first of the leads that were requested less than the hold time apart. */
    private long initialLeadNanos;

    /** Since then, no record has needed more than {@link #requiredNanos} of the open lead. */
    private long surplusSinceMillis = NEVER;

    private long requiredNanos;

    LeadCheck(StreamTable table, int partition) {
        this.table = table.name();
        this.partition = partition;
        enabled = table.maxFutureSkewNanos() != null;
        lead = new ClockLead(partition, new OffsetRange(0, 0), 0);
    }

    EndOffsetHistory getHistory() {
        return history;
    }

    void setCatalog(Catalog newCatalog) {
        catalog = newCatalog;
        frontier = null;
        rangeEndOffset = 0;
    }

    /** Takes the wall-clock time {@code nowNanos}, and the same instant on the clock of the history. */
    void setClock(long nowNanos, long elapsedMillis) {
        clockNanos = nowNanos;
        clockMillis = elapsedMillis;
        rangeEndOffset = 0;
    }

    /** Makes the other methods apply to the records from {@code offset} to the returned one. */
    long selectRange(long offset) {
        if (offset >= rangeEndOffset) {
            long previousNanos = lead.leadNanos();
            lead = catalog.getStream(table).getClockLeads(partition).findLead(offset);
            arrival = history.advanceTo(offset, clockMillis);
            rangeEndOffset = Math.min(lead.offsets().end(), arrival.endOffset());
            surplusSinceMillis = lead.leadNanos() == previousNanos ? surplusSinceMillis : NEVER;
        }
        return rangeEndOffset;
    }

    long subtractLead(long timeNanos) {
        return lead.subtractFrom(timeNanos);
    }

    /** Returns the highest time that the recorded lead covers. */
    long getLimitNanos() {
        return enabled && !hasLogAppendTime
                ? addSaturated(toEpochNanos(arrival.maxMillis()) + ClockLead.TOLERANCE_NANOS, lead.leadNanos())
                : Long.MAX_VALUE;
    }

    /** Returns true if {@code record}, which counts as {@code timeNanos} without a lead, cannot raise the watermark yet. */
    boolean needsHigherLead(RecordCursor record, long timeNanos, long watermarkNanos) {
        hasLogAppendTime = record.hasLogAppendTime();
        aheadNanos = timeNanos;
        return isAhead(record.getOffset(), watermarkNanos);
    }

    /** Repeats the last {@link #needsHigherLead} with the current catalog and clock. */
    boolean isAhead(long offset, long watermarkNanos) {
        var _ = selectRange(offset);
        if (aheadNanos <= getLimitNanos()) {
            return false;
        }
        if (frontier == null) {
            frontier = ReadFrontier.ofLeads(catalog, table, partition);
        }
        return releasedNanos <= watermarkNanos && !frontier.hasPassed(offset, watermarkNanos);
    }

    /** Is {@link ReadFrontier#releasedNanos} for the steps of the running generation. */
    void setReleased(long timeNanos) {
        releasedNanos = timeNanos;
    }

    void onIncrease() {
        lastIncreaseMillis = clockMillis;
    }

    /** Takes the highest time of some accepted records of the selected range. */
    void admitTime(long timeNanos) {
        if (lead.leadNanos() == 0 || !lead.isOpen()) {
            return;
        }
        boolean punctual =
                hasLogAppendTime || timeNanos <= toEpochNanos(arrival.maxMillis()) + ClockLead.TOLERANCE_NANOS / 2;
        long leadNanos = punctual ? 0 : computeLeadNanos(timeNanos);
        if (arrival.computeSpanMillis() > PRECISION_MILLIS
                || (!punctual && leadNanos > lead.leadNanos() - TimeUnit.MILLISECONDS.toNanos(PRECISION_MILLIS))) {
            surplusSinceMillis = NEVER;
        } else if (surplusSinceMillis == NEVER) {
            surplusSinceMillis = clockMillis;
            requiredNanos = leadNanos;
        } else {
            requiredNanos = Math.max(requiredNanos, leadNanos);
        }
    }

    /** Returns the request for the record at {@code offset}, which {@link #isAhead}. */
    LeadRequest requestIncrease(long offset, long waitStartMillis) {
        var _ = selectRange(offset);
        long leadNanos = computeLeadNanos(aheadNanos);
        long quietMillis = lastIncreaseMillis == NEVER ? Long.MAX_VALUE : waitStartMillis - lastIncreaseMillis;
        initialLeadNanos =
                quietMillis >= getPolicy().computeHoldMillis() ? leadNanos : Math.min(initialLeadNanos, leadNanos);
        // Doubling the growth keeps a run of ever later records from costing one transaction each.
        var observed = new ClockLead(
                partition, new OffsetRange(offset, offset + 1), addSaturated(leadNanos, leadNanos - initialLeadNanos));
        return new LeadRequest(
                clockNanos, getPolicy().chooseLead(observed, arrival.endOffset(), quietMillis), /* increase= */ true);
    }

    /** A reader that is behind requests nothing, because it cannot tell what its unread records need. */
    @Nullable
    LeadRequest findDecrease(long nextOffset) {
        var _ = selectRange(nextOffset);
        if (surplusSinceMillis == NEVER
                || !lead.isOpen()
                || clockMillis - surplusSinceMillis < getPolicy().computeHoldMillis()
                || clockMillis - arrival.maxMillis() > PRECISION_MILLIS) {
            return null;
        }
        var lower = new ClockLead(partition, new OffsetRange(nextOffset, Long.MAX_VALUE), requiredNanos);
        return new LeadRequest(clockNanos, lower, /* increase= */ false);
    }

    private LeadPolicy getPolicy() {
        return new LeadPolicy(catalog.getStream(table), partition);
    }

    private long computeLeadNanos(long timeNanos) {
        return arrival.minMillis() == EndOffsetHistory.Arrival.UNKNOWN_MILLIS
                ? ClockLead.UNKNOWN_NANOS
                : addSaturated(timeNanos, -toEpochNanos(arrival.minMillis()));
    }

    private long toEpochNanos(long elapsedMillis) {
        return clockNanos - TimeUnit.MILLISECONDS.toNanos(clockMillis - elapsedMillis);
    }
}
