package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Hashing;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;

/**
 * One record per key with the cursors and sums of all frames of a history, a word each. They can be computed from the history, at
 * the cost of reading a frame. A slot is 0 for a key without rows. Adding a slot starts a new <em>generation</em>, and a record of
 * an earlier one gets {@link #UNKNOWN} there when it is next used.
 *
 * <pre>
 * record: | generation: 64 bits | the slot of {@link KeyRates} | slots |
 * header: | generation | slot count | for each slot: hash of its name | index | generation |
 * </pre>
 */
public final class SlotTable {
    public static final long UNKNOWN = Long.MIN_VALUE;

    static final int RATE_OFFSET = Long.BYTES;

    private final RecordTable records;
    private final Long2ObjectMap<Slot> storedSlots = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<Slot> openSlots = new Long2ObjectLinkedOpenHashMap<>();

    /** Index 0 is that of the generation, and index 1 that of the rate. */
    private final BitSet usedIndexes = BitSet.valueOf(new long[] {0b11});

    private long generation = 1;

    private record Slot(int index, long generation) {}

    SlotTable(RecordTable records) {
        this.records = records;
    }

    /** Returns the offset of a slot in each record. {@code name} must determine its contents. It must not be called during a tile. */
    public int openSlot(String name) {
        Slot slot = storedSlots.remove(hashName(name));
        if (slot == null) {
            slot = new Slot(usedIndexes.nextClearBit(0), ++generation);
            usedIndexes.set(slot.index());
        }
        openSlots.put(hashName(name), slot);
        return slot.index() * Long.BYTES;
    }

    public void closeSlot(String name) {
        usedIndexes.clear(openSlots.remove(hashName(name)).index());
    }

    boolean isEmpty() {
        return openSlots.isEmpty();
    }

    long getLiveBytes() {
        return records.getLiveBytes();
    }

    void writeTo(ByteWriter target) {
        target.writeVarint(generation);
        target.writeVarint(openSlots.size());
        for (Long2ObjectMap.Entry<Slot> entry : openSlots.long2ObjectEntrySet()) {
            target.writeLong(entry.getLongKey());
            target.writeVarint(entry.getValue().index());
            target.writeVarint(entry.getValue().generation());
        }
    }

    void readFrom(ByteReader source) {
        generation = source.readVarint();
        for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
            long nameHash = source.readLong();
            Slot slot = new Slot(source.readVarintAsInt(), source.readVarint());
            storedSlots.put(nameHash, slot);
            usedIndexes.set(slot.index());
        }
    }

    /** Writes the record of each key to {@code addresses}, which must then be passed to {@link #upgradeRecord}. */
    void writeRecords(int[] keyIds, int count, long[] addresses) {
        records.writeRecords(keyIds, count, getRecordBytes(), addresses);
    }

    /** Returns the address of the record with all slots. {@code hasRows} is false if the history has no earlier row of the key. */
    long upgradeRecord(int keyId, long record, boolean hasRows) {
        long recordGeneration = Memory.getLong(record);
        if (recordGeneration == generation) {
            return record;
        }
        long upgraded = recordGeneration == 0 ? record : records.resizeRecord(keyId, getRecordBytes());
        if (recordGeneration > 0 || hasRows) {
            for (Slot slot : openSlots.values()) {
                if (slot.generation() > recordGeneration) {
                    Memory.putLong(upgraded + (long) slot.index() * Long.BYTES, UNKNOWN);
                }
            }
        }
        Memory.putLong(upgraded, generation);
        return upgraded;
    }

    /** Returns the writable record of a key with all slots, or {@link Memory#ZEROS} if it has none. */
    long findRecord(int keyId) {
        return records.getRecordBytes(keyId) == 0
                ? Memory.ZEROS
                : upgradeRecord(keyId, records.writeRecord(keyId, 0), /* hasRows= */ true);
    }

    /** Makes all slots of a key unknown. */
    void removeKey(int keyId) {
        records.removeRecord(keyId);
    }

    private int getRecordBytes() {
        return usedIndexes.length() * Long.BYTES;
    }

    private static long hashName(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return Hashing.hashBytes(bytes, 0, bytes.length);
    }
}
