package io.bullpen.runtime.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntToLongFunction;

/** The keys of a join that have a result without further input. They are in buckets of time, so a step visits few that are not due. */
final class PendingKeys {
    static final long NEVER = Long.MAX_VALUE;

    /** A bucket spans 67 ms. */
    private static final int BUCKET_BITS = 26;

    private final Long2ObjectSortedMap<IntArrayList> keyIdsByBucket = new Long2ObjectRBTreeMap<>();
    private final LongArrayList nanosByKeyId = new LongArrayList();

    /** Returns a time before which the key has no result. */
    long getPendingNanos(int keyId) {
        return keyId < nanosByKeyId.size() ? nanosByKeyId.getLong(keyId) : NEVER;
    }

    /** Has no effect on a key that is already pending. */
    void scheduleKey(int keyId, long timeNanos) {
        while (nanosByKeyId.size() <= keyId) {
            nanosByKeyId.add(NEVER);
        }
        if (timeNanos != NEVER && nanosByKeyId.getLong(keyId) == NEVER) {
            nanosByKeyId.set(keyId, timeNanos);
            keyIdsByBucket
                    .computeIfAbsent(timeNanos >> BUCKET_BITS, _ -> new IntArrayList())
                    .add(keyId);
        }
    }

    /** Passes each key that is due before {@code endNanos} to {@code visitor}, which returns its next time. */
    void visitDueKeys(long endNanos, IntToLongFunction visitor) {
        Collection<IntArrayList> reached =
                keyIdsByBucket.headMap((endNanos >> BUCKET_BITS) + 1).values();
        List<IntArrayList> buckets = List.copyOf(reached);
        reached.clear();
        for (IntArrayList keyIds : buckets) {
            for (int i = 0; i < keyIds.size(); i++) {
                int keyId = keyIds.getInt(i);
                long timeNanos = nanosByKeyId.set(keyId, NEVER);
                scheduleKey(keyId, timeNanos < endNanos ? visitor.applyAsLong(keyId) : timeNanos);
            }
        }
    }

    void clear() {
        keyIdsByBucket.clear();
        nanosByKeyId.clear();
    }

    long getRetainedBytes() {
        return (long) nanosByKeyId.elements().length * (Long.BYTES + Integer.BYTES);
    }
}
