package io.bullpen.dataflow.source;

import io.bullpen.dataflow.protocol.BoundRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The end offsets that a reader has seen in one partition. They show when its unread records arrived, however late it reads them.
 * All times are of the monotonic clock.
 */
final class EndOffsetHistory {
    private static final int MAX_ARRIVAL_COUNT = 256;

    /** In offset order. Each begins at the end of its predecessor. */
    private final List<Arrival> arrivals = new ArrayList<>();

    private long lastEndOffset;
    private long lastRequestMillis = Arrival.UNKNOWN_MILLIS;

    /** The records from the preceding arrival to {@code endOffset} were appended between {@code minMillis} and {@code maxMillis}. */
    record Arrival(long endOffset, long minMillis, long maxMillis) {
        static final long UNKNOWN_MILLIS = Long.MIN_VALUE;

        long computeSpanMillis() {
            return minMillis == UNKNOWN_MILLIS ? Long.MAX_VALUE : maxMillis - minMillis;
        }

        Arrival mergeWith(Arrival next) {
            return new Arrival(next.endOffset, minMillis, next.maxMillis);
        }
    }

    /** Adds the answer to a request that was sent at {@code requestMillis}. Beyond the limit, merges the two closest arrivals. */
    void addSample(long endOffset, long requestMillis, long nowMillis) {
        if (requestMillis < lastRequestMillis && endOffset <= lastEndOffset) {
            return;
        }
        // After a truncation, later records take the higher offsets.
        while (!arrivals.isEmpty() && arrivals.getLast().endOffset() > endOffset) {
            arrivals.removeLast();
        }
        if (endOffset > lastEndOffset) {
            arrivals.add(new Arrival(endOffset, lastRequestMillis, nowMillis));
        }
        lastEndOffset = endOffset;
        lastRequestMillis = requestMillis;
        if (arrivals.size() > MAX_ARRIVAL_COUNT) {
            int closestIndex = 0;
            for (int index = 1; index + 1 < arrivals.size(); index++) {
                if (mergeAt(index).computeSpanMillis() < mergeAt(closestIndex).computeSpanMillis()) {
                    closestIndex = index;
                }
            }
            arrivals.set(closestIndex, mergeAt(closestIndex));
            arrivals.remove(closestIndex + 1);
        }
    }

    /** Returns the arrival of the record at {@code offset}, and removes the earlier ones. Without a sample, it is at most {@code nowMillis}. */
    Arrival advanceTo(long offset, long nowMillis) {
        while (!arrivals.isEmpty() && arrivals.getFirst().endOffset() <= offset) {
            arrivals.removeFirst();
        }
        return arrivals.isEmpty() ? new Arrival(Long.MAX_VALUE, lastRequestMillis, nowMillis) : arrivals.getFirst();
    }

    List<BoundRequest.EndOffsetSample> listSamples(long nowMillis) {
        return arrivals.stream()
                .map(arrival -> new BoundRequest.EndOffsetSample(
                        arrival.endOffset(), TimeUnit.MILLISECONDS.toNanos(nowMillis - arrival.maxMillis())))
                .toList();
    }

    private Arrival mergeAt(int index) {
        return arrivals.get(index).mergeWith(arrivals.get(index + 1));
    }
}
