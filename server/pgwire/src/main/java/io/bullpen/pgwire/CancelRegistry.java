package io.bullpen.pgwire;

import io.bullpen.session.Cancellation;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The random keys with which a second connection cancels the statement of a first. Any thread may call it. */
final class CancelRegistry {
    private final SecureRandom random = new SecureRandom();
    private final Map<Long, Cancellation> cancellationsByKey = new ConcurrentHashMap<>();

    /** Returns a key whose halves are the protocol's process ID, which is not negative, and secret. */
    long register(Cancellation cancellation) {
        long key;
        do {
            key = random.nextLong() & Long.MAX_VALUE;
        } while (cancellationsByKey.putIfAbsent(key, cancellation) != null);
        return key;
    }

    void unregister(long key) {
        cancellationsByKey.remove(key);
    }

    /** Returns false if no connection has {@code key}. */
    boolean tryCancel(long key) {
        Cancellation cancellation = cancellationsByKey.get(key);
        if (cancellation != null) {
            cancellation.cancelStatement();
        }
        return cancellation != null;
    }
}
