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

    private final long maxRowCount;

    /** The pages from which a further read could begin, in the order of their offsets and of their highest times. */
    private final Deque<Page> pages = new ArrayDeque<>();

    /** Earlier reads have supplied all rows below this time. */
    private long floorNanos = Long.MIN_VALUE;

    /** The current read discards the rows from this time on. */
    private long ceilingNanos = Long.MAX_VALUE;

    DeferredRows(long maxRowCount) {
        this.maxRowCount = maxRowCount;
    }

    /** Returns the time below which no row is missing, if the current read has reached {@code watermarkNanos}. */
    long limitWatermark(long watermarkNanos) {
        return Math.clamp(watermarkNanos, floorNanos, ceilingNanos);
    }

    boolean acceptsRow(EventRow row) {
        return floorNanos <= row.timeNanos() && row.timeNanos() < ceilingNanos;
    }

    /** Registers {@code page}, and shortens the sorted {@code rows} if too many are not below {@code watermarkNanos}. */
    void limitRows(Page page, List<EventRow> rows, long watermarkNanos) {
        if (pages.isEmpty() || pages.getLast().maxTimeNanos() < Math.min(page.maxTimeNanos(), ceilingNanos)) {
            pages.add(page);
        }
        // The rows at the floor are final, so keeping them makes every read advance.
        long minCeilingNanos = Math.max(limitWatermark(watermarkNanos), floorNanos + 1);
        pages.removeIf(earlier -> earlier.maxTimeNanos() < minCeilingNanos);
        while (rows.size() > maxRowCount
                && rows.get((int) (rows.size() - maxRowCount)).timeNanos() >= minCeilingNanos) {
            ceilingNanos = rows.get((int) (rows.size() - 1 - maxRowCount / 4)).timeNanos();
            rows.removeIf(row -> row.timeNanos() >= ceilingNanos);
        }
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
