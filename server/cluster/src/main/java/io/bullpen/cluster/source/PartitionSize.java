package io.bullpen.cluster.source;

import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayDeque;
import java.util.Deque;

/** Estimates the stored bytes at the end of one partition. Kafka reports sizes only to clients with a cluster permission. */
final class PartitionSize {
    private static final int RANGES_PER_LIMIT = 32;

    /** Adjacent ranges, newest first. */
    private final Deque<SizedRange> ranges = new ArrayDeque<>();

    private record SizedRange(OffsetRange offsets, double byteCount) {}

    /** Returns the part of the {@code retained} offsets that has no estimate yet. */
    OffsetRange findUnmeasuredOffsets(OffsetRange retained) {
        ranges.removeIf(range ->
                range.offsets().end() > retained.end() || range.offsets().end() <= retained.start());
        return ranges.isEmpty()
                ? retained
                : new OffsetRange(ranges.getFirst().offsets().end(), retained.end());
    }

    /** Adds the newest {@code offsets}, at a resolution that suits a search for {@code limitBytes}. */
    void addOffsets(OffsetRange offsets, double bytesPerOffset, long limitBytes) {
        SizedRange added = new SizedRange(offsets, bytesPerOffset * (offsets.end() - offsets.start()));
        if (!ranges.isEmpty() && (ranges.getFirst().byteCount() + added.byteCount()) * RANGES_PER_LIMIT < limitBytes) {
            SizedRange last = ranges.removeFirst();
            added = new SizedRange(
                    new OffsetRange(last.offsets().start(), offsets.end()), last.byteCount() + added.byteCount());
        }
        ranges.addFirst(added);
    }

    /** Returns the offset that {@code limitBytes} follow, or 0 if the partition is smaller. */
    long findOffsetBefore(long limitBytes) {
        double remainingBytes = (double) limitBytes;
        for (SizedRange range : ranges) {
            OffsetRange offsets = range.offsets();
            if (range.byteCount() > remainingBytes) {
                return offsets.end() - (long) ((offsets.end() - offsets.start()) * remainingBytes / range.byteCount());
            }
            remainingBytes -= range.byteCount();
        }
        return 0;
    }
}
