package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.state.EntryLog;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A {@link KeyTable} and the log from which a restore builds it again. Only new keys are appended, and all after a sweep.
 *
 * <pre>
 * entry: | byte count: int32 | key count: varint | IDs, as by DifferenceCodec | each column, as by VectorCodec |
 * </pre>
 */
final class KeyJournal {
    private static final int KEYS_PER_ENTRY = 2048;

    private final KeyTable table;
    private final EntryLog log;
    private int sweepCount;

    /** Reads the keys that {@code log} has. */
    KeyJournal(EntryLog log, List<SqlType> types) {
        this.log = log;
        table = KeyTable.createShared(types);
        for (long position = log.getFirstPosition(); position != log.getEndPosition(); ) {
            long address = log.getAddress(position);
            byte[] bytes = new byte[Memory.getInt(address)];
            Memory.readBytes(address + Integer.BYTES, bytes, 0, bytes.length);
            readKeys(new ByteReader(ByteSlice.of(bytes)));
            position = log.getNextPosition(position, Integer.BYTES + bytes.length);
        }
        table.finishRestore();
        table.trackNewIds();
    }

    KeyTable getTable() {
        return table;
    }

    /** Appends the new keys, until at most {@code maxRemainingCount} are left. */
    void writeNewKeys(int maxRemainingCount) {
        if (sweepCount != table.getSweepCount()) {
            sweepCount = table.getSweepCount();
            log.discardBefore(log.getEndPosition());
        }
        IntArrayList newIds = table.trackNewIds();
        int start = 0;
        for (; start < newIds.size() - maxRemainingCount; start += KEYS_PER_ENTRY) {
            writeKeys(Arrays.copyOfRange(newIds.elements(), start, Math.min(start + KEYS_PER_ENTRY, newIds.size())));
        }
        newIds.removeElements(0, Math.min(start, newIds.size()));
        if (newIds.isEmpty()) {
            newIds.trim();
        }
    }

    private void writeKeys(int[] ids) {
        ByteWriter entry = new ByteWriter();
        entry.writeVarint(ids.length);
        DifferenceCodec.writeWords(entry, Arrays.stream(ids).asLongStream().toArray(), ids.length);
        table.writeKeys(entry, ids, ids.length);
        long address = log.getAddress(log.appendEntry(Integer.BYTES + entry.getLength()));
        Memory.putInt(address, entry.getLength());
        Memory.writeBytes(entry.getArray(), 0, address + Integer.BYTES, entry.getLength());
    }

    private void readKeys(ByteReader source) {
        long[] ids = new long[source.readVarintAsInt()];
        DifferenceCodec.readWords(source, ids, ids.length);
        table.restoreKeys(
                table.readKeys(source, ids.length),
                Arrays.stream(ids).mapToInt(id -> (int) id).toArray());
    }
}
