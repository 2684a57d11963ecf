package io.bullpen.dataflow.source;

import io.bullpen.dataflow.protocol.BoundRequest;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The end offsets of a partition while its reader waits for an arrival bound. They show when the unread records existed, however
 * late a coordinator answers. All times are of the monotonic clock.
 */
final class EndOffsetHistory {
    private static final int MAX_SAMPLE_COUNT = 256;

    /** A shorter wait is answered with the current time, so that its bound can extend the last one. */
    private static final int MIN_REPORTED_WAIT_MILLIS = 2000;

    private final NavigableMap<Long, Long> millisByEndOffset = new TreeMap<>();
    private final long startMillis;
    private long lastSampleMillis;
    private long intervalMillis = 1000;

    EndOffsetHistory(long endOffset, long nowMillis) {
        startMillis = nowMillis;
        addSample(endOffset, nowMillis);
    }

    boolean isSampleDue(long nowMillis) {
        return nowMillis - lastSampleMillis >= intervalMillis;
    }

    /** Beyond {@link #MAX_SAMPLE_COUNT}, removes every second sample and doubles the interval. */
    void addSample(long endOffset, long nowMillis) {
        lastSampleMillis = nowMillis;
        // After a truncation, later records take the higher offsets.
        millisByEndOffset.tailMap(endOffset, false).clear();
        millisByEndOffset.putIfAbsent(endOffset, nowMillis);
        if (millisByEndOffset.size() > MAX_SAMPLE_COUNT) {
            List<Long> offsets = List.copyOf(millisByEndOffset.keySet());
            for (int index = 1; index < offsets.size(); index += 2) {
                millisByEndOffset.remove(offsets.get(index));
            }
            intervalMillis *= 2;
        }
    }

    List<BoundRequest.EndOffsetSample> listSamples(long nowMillis) {
        if (nowMillis - startMillis < MIN_REPORTED_WAIT_MILLIS) {
            return List.of();
        }
        return millisByEndOffset.entrySet().stream()
                .map(sample -> new BoundRequest.EndOffsetSample(
                        sample.getKey(), TimeUnit.MILLISECONDS.toNanos(nowMillis - sample.getValue())))
                .toList();
    }
}
