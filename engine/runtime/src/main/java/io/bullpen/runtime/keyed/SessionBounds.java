package io.bullpen.runtime.keyed;

import io.bullpen.runtime.state.OperatorState;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordArray;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;

/**
 * The start and the end of each key's latest session. The end of a key without one is {@code Long.MIN_VALUE}.
 *
 * <pre>
 * record: | start: int64 | end XOR Long.MIN_VALUE: int64 |
 * </pre>
 */
final class SessionBounds {
    private static final int RECORD_BYTES = 2 * Long.BYTES;

    private final OperatorState state;
    private final RecordArray records;
    private long[] addresses = {};

    SessionBounds(OperatorState state) {
        this.state = state;
        records = state.openArray("bounds", RECORD_BYTES);
    }

    static long getStartNanos(long address) {
        return Memory.getLong(address);
    }

    static long getEndNanos(long address) {
        return Memory.getLong(address + Long.BYTES) ^ Long.MIN_VALUE;
    }

    static void setBounds(long address, long startNanos, long endNanos) {
        Memory.putLong(address, startNanos);
        Memory.putLong(address + Long.BYTES, endNanos ^ Long.MIN_VALUE);
    }

    /** Returns a bound of the keys that have a session. */
    int getKeyLimit() {
        return records.getCapacity();
    }

    /** Returns the writable addresses of {@code keyIds}, in an array that the next call reuses. */
    long[] writeRecords(int[] keyIds, int keyCount) {
        records.ensureCapacity(state.getKeys().size());
        addresses = LongArrays.grow(addresses, keyCount, 0);
        records.writeRecords(keyIds, keyCount, addresses);
        return addresses;
    }

    long readRecord(int keyId) {
        return keyId < getKeyLimit() ? records.readRecord(keyId) : Memory.ZEROS;
    }

    /** Marks the keys whose sessions end after {@code timeNanos}. */
    void markKeys(long timeNanos, BitSet keyIds) {
        for (int start = 0, count; start < getKeyLimit(); start += count) {
            count = Math.min(records.countAdjacent(start), getKeyLimit() - start);
            long address = records.readRecord(start);
            for (int i = 0; i < count; i++) {
                if (getEndNanos(address + (long) i * RECORD_BYTES) > timeNanos) {
                    keyIds.set(start + i);
                }
            }
            state.releaseAddresses();
        }
    }

    void copyBounds(SessionBounds source, int[] sourceIds, int[] targetIds) {
        long[] targets = writeRecords(targetIds, targetIds.length);
        for (int i = 0; i < sourceIds.length; i++) {
            // Source tables that are shared with other operators can have the same keys, of which at most one has a
            // session.
            if (getEndNanos(source.readRecord(sourceIds[i])) > getEndNanos(targets[i])) {
                Memory.copyBytes(source.readRecord(sourceIds[i]), targets[i], RECORD_BYTES);
            }
        }
    }

    void importBlock(LegacyBlock block) {
        long[] starts = block.readWords("$start");
        long[] ends = block.readWords("$expiry");
        long[] targets = writeRecords(block.keyIds(), block.keyIds().length);
        for (int i = 0; i < block.keyIds().length; i++) {
            setBounds(targets[i], starts[i], ends[i]);
        }
    }

    long getRetainedBytes() {
        return (long) addresses.length * Long.BYTES;
    }
}
