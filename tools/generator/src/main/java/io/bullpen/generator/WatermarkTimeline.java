package io.bullpen.generator;

import java.util.Arrays;
import java.util.OptionalLong;

/** The scheduled send times at which the lowest watermark of a shard's partitions rose. Any thread may call it. */
final class WatermarkTimeline {
    /** With at most one entry per tick, half of this covers 17 minutes. */
    private static final int MAX_ENTRY_COUNT = 1 << 21;

    // Entry 0 is a lower bound: the send times of watermarks up to it are unknown.
    private long[] watermarks = {Long.MIN_VALUE};
    private long[] sendTimes = {Long.MIN_VALUE};
    private int entryCount = 1;

    synchronized void recordWatermark(long watermarkNanos, long sendTimeNanos) {
        if (watermarkNanos <= watermarks[entryCount - 1]) {
            return;
        }
        if (entryCount == watermarks.length) {
            int firstKept = entryCount == MAX_ENTRY_COUNT ? entryCount / 2 : 0;
            entryCount -= firstKept;
            watermarks = Arrays.copyOfRange(watermarks, firstKept, firstKept + 2 * entryCount);
            sendTimes = Arrays.copyOfRange(sendTimes, firstKept, firstKept + 2 * entryCount);
        }
        watermarks[entryCount] = watermarkNanos;
        sendTimes[entryCount] = sendTimeNanos;
        entryCount++;
    }

    synchronized OptionalLong findSendTimeNanos(long watermarkNanos) {
        int found = Arrays.binarySearch(watermarks, 0, entryCount, watermarkNanos);
        int index = found >= 0 ? found : -found - 1;
        return index == 0 || index == entryCount ? OptionalLong.empty() : OptionalLong.of(sendTimes[index]);
    }
}
