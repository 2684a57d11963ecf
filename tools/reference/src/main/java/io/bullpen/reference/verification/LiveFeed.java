package io.bullpen.reference.verification;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** A feed beside which a verification runs. */
@FunctionalInterface
public interface LiveFeed {
    /** Readers decide a record within this time, so the snapshot before the last one rarely changes. */
    Duration POLL_INTERVAL = Duration.ofSeconds(2);

    LiveFeed ENDED = _ -> false;

    /** Waits for further records, and returns false once the feed has ended. No source has grown for {@code silence}. */
    boolean awaitRecords(Duration silence);

    /** Returns a feed that is polled until {@code hasEnded} accepts the time for which no source has grown. */
    static LiveFeed pollUntil(Predicate<Duration> hasEnded) {
        return silence -> {
            if (hasEnded.test(silence)) {
                return false;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            return true;
        };
    }
}
