package io.bullpen.session;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.SqlScript;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One client's reservations for messages, parsed scripts, prepared statements and portals. All clients of the process share
 * a third of its heap. Any thread may call it.
 */
public final class StatementMemory implements AutoCloseable {
    /** A token, and the objects that the parser builds from it. */
    public static final long BYTES_PER_TOKEN = 100;

    /** A text, the copy that is split from its script, and its decoded literals. */
    public static final long BYTES_PER_CHARACTER = 3;

    private static final long CAPACITY_BYTES = Runtime.getRuntime().maxMemory() / 3;

    /** A client can always have this much, so that others cannot block its small statements. */
    private static final long GUARANTEED_BYTES = 64 << 10;

    private static final AtomicLong TOTAL_BYTES = new AtomicLong();

    // Guarded by this.
    private final Map<Object, Long> bytesByKey = new HashMap<>();
    private long clientBytes;
    private boolean closed;

    public static long estimateTokenBytes(String sql) {
        return BYTES_PER_TOKEN * SqlScript.countTokens(sql);
    }

    /** Reserves memory for one request. A small one always passes, so that a client can free what it holds. */
    public void reserveIfLarge(Object key, long byteCount) {
        if (byteCount > GUARANTEED_BYTES) {
            reserveBytes(key, byteCount);
        }
    }

    /** Replaces the reservation of {@code key}, or throws and keeps it. */
    public synchronized void reserveBytes(Object key, long byteCount) {
        if (closed) {
            return;
        }
        long addedBytes = byteCount - bytesByKey.getOrDefault(key, 0L);
        long limitBytes =
                addedBytes <= 0 || clientBytes + addedBytes <= GUARANTEED_BYTES ? Long.MAX_VALUE : CAPACITY_BYTES;
        long usedBytes = TOTAL_BYTES.getAndUpdate(used -> used + addedBytes > limitBytes ? used : used + addedBytes);
        if (usedBytes + addedBytes > limitBytes) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    ("the request needs %d MiB, and running or prepared statements leave %d MiB; split it, close some,"
                                    + " or give the coordinator a larger heap")
                            .formatted(
                                    Math.ceilDiv(addedBytes, 1 << 20), Math.max(0, CAPACITY_BYTES - usedBytes) >> 20));
        }
        bytesByKey.put(key, byteCount);
        clientBytes += addedBytes;
    }

    public synchronized void releaseBytes(Object key) {
        Long byteCount = bytesByKey.remove(key);
        if (byteCount != null) {
            clientBytes -= byteCount;
            TOTAL_BYTES.addAndGet(-byteCount);
        }
    }

    /** Releases all reservations, and makes later ones have no effect. */
    @Override
    public synchronized void close() {
        List.copyOf(bytesByKey.keySet()).forEach(this::releaseBytes);
        closed = true;
    }
}
