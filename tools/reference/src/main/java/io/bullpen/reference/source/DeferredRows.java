package io.bullpen.reference.source;

import io.bullpen.reference.execution.EventRow;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Limits the rows of one partition that wait for its watermark. The newest are discarded, and read again once they are due. */
final class DeferredRows {
    /** Consecutive records, with the watermark before the first and the highest time of their selected rows. */
    record Page(long offset, long watermarkNanos, long maxTimeNanos) {}

    /** The estimated heap of a boxed row, apart from its values. */
    private static final long ROW_BYTES = 72;

    private static final long VALUE_BYTES = 40;

    private final long maxBytes;

    /** An upper bound of the heap of the rows that are not below the watermark. */
    private long waitingBytes;

    /** The pages from which a further read could begin, in the order of their offsets and of their highest times. */
    private final Deque<Page> pages = new ArrayDeque<>();

    /** Earlier reads have supplied all rows below this time. */
    private long floorNanos = Long.MIN_VALUE;

    /** The current read discards the rows from this time on. */
    private long ceilingNanos = Long.MAX_VALUE;

    DeferredRows(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns the time below which no row is missing, if the current read has reached {@code watermarkNanos}. */
    long limitWatermark(long watermarkNanos) {
        return Math.clamp(watermarkNanos, floorNanos, ceilingNanos);
    }

    /** Adds {@code row} to {@code rows}, unless another read supplies it. */
    void offerRow(EventRow row, List<EventRow> rows) {
        if (floorNanos <= row.timeNanos() && row.timeNanos() < ceilingNanos) {
            rows.add(row);
            waitingBytes += estimateBytes(row);
        }
    }

    /** Registers {@code page}, and shortens the sorted {@code rows} if too many are not below {@code watermarkNanos}. */
    void limitRows(Page page, List<EventRow> rows, long watermarkNanos) {
        if (pages.isEmpty() || pages.getLast().maxTimeNanos() < Math.min(page.maxTimeNanos(), ceilingNanos)) {
            pages.add(page);
        }
        // The rows at the floor are final, so keeping them makes every read advance.
        long minCeilingNanos = Math.max(limitWatermark(watermarkNanos), floorNanos + 1);
        pages.removeIf(earlier -> earlier.maxTimeNanos() < minCeilingNanos);
        if (waitingBytes <= maxBytes) {
            return;
        }
        waitingBytes = 0;
        for (EventRow row : rows) {
            waitingBytes += row.timeNanos() >= minCeilingNanos ? estimateBytes(row) : 0;
            // The free quarter amortizes this pass over all rows.
            if (waitingBytes > maxBytes - maxBytes / 4) {
                ceilingNanos = row.timeNanos();
                break;
            }
        }
        rows.removeIf(row -> row.timeNanos() >= ceilingNanos);
    }

    private static long estimateBytes(EventRow row) {
        long byteCount = ROW_BYTES;
        for (Object value : row.values()) {
            byteCount += VALUE_BYTES + (value instanceof String text ? (long) Character.BYTES * text.length() : 0);
        }
        return byteCount;
    }

    /** Begins a further read and returns its first page, if {@code watermarkNanos} makes a discarded row final. */
    @Nullable
    Page beginReadIfDue(long watermarkNanos) {
        if (watermarkNanos <= ceilingNanos) {
            return null;
        }
        floorNanos = ceilingNanos;
        ceilingNanos = Long.MAX_VALUE;
        Page first = pages.stream()
                .filter(page -> page.maxTimeNanos() >= floorNanos)
                .findFirst()
                .orElseThrow();
        pages.clear();
        return first;
    }
}
