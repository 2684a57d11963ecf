package io.bullpen.cluster.protocol;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/** The last round trips of one link. The fastest of them counts, because one can wait behind a large message. */
public final class RoundTrips {
    /** A step and its commit need about ten messages in sequence, so this much adds over half a second to every result. */
    public static final int MAX_EXTRA_MILLIS = 100;

    private static final int COUNT = 3;

    private final Deque<Long> durationsMillis = new ArrayDeque<>();

    public void addRoundTrip(long durationMillis) {
        durationsMillis.addLast(durationMillis);
        if (durationsMillis.size() > COUNT) {
            durationsMillis.removeFirst();
        }
    }

    /** Returns 0 until there are enough round trips. */
    public long getMillis() {
        return durationsMillis.size() < COUNT ? 0 : Collections.min(durationsMillis);
    }
}
