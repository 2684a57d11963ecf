package io.bullpen.runtime.keyed;

import io.bullpen.data.SaturatingMath;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The keys that have had input since the last snapshot of a changing result. Each has a record that begins with the time of the snapshot that
 * its input belongs to, and whose other bytes are those of its operator.
 */
final class PendingKeys {
    static final int HEADER_BYTES = Long.BYTES;

    private static final String TABLE_NAME = "pending";

    private final RecordTable records;
    private final long intervalNanos;
    private final IntArrayList keyIds = new IntArrayList();
    private int scannedCount;
    private int keptCount;
    private long cachedSnapshotNanos;

    PendingKeys(OperatorState state, long intervalNanos) {
        this.intervalNanos = intervalNanos;
        records = state.openTable(TABLE_NAME);
        for (int keyId = records.getRecordCount() == 0 ? -1 : records.findNextId(0);
                keyId >= 0;
                keyId = records.findNextId(keyId + 1)) {
            keyIds.add(keyId);
        }
    }

    RecordTable getRecords() {
        return records;
    }

    /** Returns the time of the first snapshot that includes a row at {@code timeNanos}. */
    long findSnapshotNanos(long timeNanos) {
        if (timeNanos >= cachedSnapshotNanos || timeNanos < cachedSnapshotNanos - intervalNanos) {
            cachedSnapshotNanos =
                    SaturatingMath.addSaturated(timeNanos, intervalNanos - Math.floorMod(timeNanos, intervalNanos));
        }
        return cachedSnapshotNanos;
    }

    boolean containsKey(int keyId) {
        return records.getRecordBytes(keyId) > 0;
    }

    /** Returns the time of the snapshot of a key, or {@code Long.MAX_VALUE} if it is not pending. */
    long getSnapshotNanos(int keyId) {
        return containsKey(keyId) ? Memory.getLong(records.readRecord(keyId)) : Long.MAX_VALUE;
    }

    /** Makes a key pending for {@code snapshotNanos}, and returns the address of its record. A new one has {@code initialBytes}. */
    long addKey(int keyId, long snapshotNanos, int initialBytes) {
        if (!containsKey(keyId)) {
            keyIds.add(keyId);
        }
        long address = records.writeRecord(keyId, initialBytes);
        Memory.putLong(address, snapshotNanos);
        return address;
    }

    /**
     * Replaces {@code dueIds} by some of the keys whose snapshots are final after {@code step}. The caller removes their records before it continues.
     * Returns true if there are no further ones.
     */
    boolean tryListDueKeys(Step step, IntArrayList dueIds) {
        dueIds.clear();
        if (findSnapshotNanos(step.start().timeNanos()) > step.end().timeNanos()) {
            return true;
        }
        int end = Math.min(keyIds.size(), scannedCount + WholeKeyOperator.KEYS_PER_BATCH);
        for (; scannedCount < end; scannedCount++) {
            int keyId = keyIds.getInt(scannedCount);
            if (getSnapshotNanos(keyId) <= step.end().timeNanos()) {
                dueIds.add(keyId);
            } else {
                keyIds.set(keptCount++, keyId);
            }
        }
        if (end < keyIds.size()) {
            return false;
        }
        keyIds.size(keptCount);
        keyIds.trim(2 * end);
        scannedCount = 0;
        keptCount = 0;
        return true;
    }

    long getRetainedBytes() {
        return (long) keyIds.elements().length * Integer.BYTES;
    }

    /** Returns the records of another state. */
    static RecordTable openRecords(OperatorState source) {
        return source.openTable(TABLE_NAME);
    }
}
