package io.bullpen.faults.history;

import io.bullpen.reference.store.CommittedRecord;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The source records whose durability the brokers confirmed to a producer. Any thread may call it. */
public final class Acknowledgements {
    /** Each array is indexed by offset, and has 0 where no record was acknowledged. */
    private final Map<Integer, int[]> valueHashesByPartition = new HashMap<>();

    private long recordCount;

    public synchronized void addRecord(int partition, long offset, byte[] value) {
        ensureCapacity(partition, offset)[(int) offset] = hashValue(value);
        recordCount++;
    }

    /** Counts both records if two were acknowledged with one offset. */
    public synchronized long getRecordCount() {
        return recordCount;
    }

    public synchronized boolean containsRecord(int partition, CommittedRecord record) {
        return ensureCapacity(partition, record.offset())[(int) record.offset()] == hashValue(record.value());
    }

    private int[] ensureCapacity(int partition, long offset) {
        int[] hashes = valueHashesByPartition.getOrDefault(partition, new int[0]);
        if (offset >= hashes.length) {
            hashes = Arrays.copyOf(hashes, Math.toIntExact(2 * offset + 1));
            valueHashesByPartition.put(partition, hashes);
        }
        return hashes;
    }

    private static int hashValue(byte @Nullable [] value) {
        return Arrays.hashCode(value) | Integer.MIN_VALUE;
    }
}
