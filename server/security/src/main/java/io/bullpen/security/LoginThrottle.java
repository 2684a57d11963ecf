package io.bullpen.security;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Limits the rate of failed logins, for each pair of client address and user, and for each address. There is no limit
 * for a user alone, with which any host could lock that user out. Any thread may call it.
 */
final class LoginThrottle {
    private static final Duration MAX_DELAY = Duration.ofSeconds(3);
    private static final int MAX_KEY_COUNT = 20_000;

    private final TokenBuckets userBuckets = new TokenBuckets(10, Duration.ofSeconds(1));
    private final TokenBuckets addressBuckets = new TokenBuckets(100, Duration.ofMillis(100));

    /**
     * Returns the time after which the client may learn the outcome of its attempt, or nothing if it must not learn it.
     * The result does not depend on {@code failed}, so a client gains nothing by disconnecting early.
     */
    synchronized Optional<Duration> recordAttempt(String user, String address, boolean failed, long nowNanos) {
        // The client chooses the length of the name.
        String userKey = address + " " + user.hashCode();
        long delayNanos =
                Math.max(userBuckets.getDelayNanos(userKey, nowNanos), addressBuckets.getDelayNanos(address, nowNanos));
        if (delayNanos > MAX_DELAY.toNanos()) {
            return Optional.empty();
        }
        if (failed) {
            userBuckets.takeToken(userKey, nowNanos);
            addressBuckets.takeToken(address, nowNanos);
        }
        return Optional.of(Duration.ofNanos(delayNanos));
    }

    /** A bucket for each key, represented by the time at which it is full again. It gains a token per interval. */
    private static final class TokenBuckets {
        private final int capacity;
        private final long intervalNanos;
        private final SequencedMap<String, Long> refillNanosByKey = new LinkedHashMap<>();

        TokenBuckets(int capacity, Duration interval) {
            this.capacity = capacity;
            intervalNanos = interval.toNanos();
        }

        long getDelayNanos(String key, long nowNanos) {
            return Math.max(0, getNanosUntilFull(key, nowNanos) - (capacity - 1) * intervalNanos);
        }

        void takeToken(String key, long nowNanos) {
            refillNanosByKey.putLast(key, nowNanos + getNanosUntilFull(key, nowNanos) + intervalNanos);
            if (refillNanosByKey.size() > MAX_KEY_COUNT) {
                refillNanosByKey.pollFirstEntry();
            }
        }

        private long getNanosUntilFull(String key, long nowNanos) {
            return Math.max(0, refillNanosByKey.getOrDefault(key, nowNanos) - nowNanos);
        }
    }
}
