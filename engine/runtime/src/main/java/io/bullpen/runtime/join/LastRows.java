package io.bullpen.runtime.join;

import io.bullpen.data.Vector;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;

/** The last right row of each key of an ASOF join, among those that have left its {@link RowLog}. A record is one row and its strings. */
final class LastRows {
    private final RecordTable records;
    private final RowFormat format;
    private final BitSet seenKeyIds = new BitSet();
    private long[] addresses = {};
    private long[] stringAddresses = {};

    LastRows(RecordTable records, RowFormat format) {
        this.records = records;
        this.format = format;
    }

    /** Returns the address of the key's row, or 0. */
    long findRow(int keyId) {
        return records.readRecord(keyId);
    }

    void prefetchKeys(int[] keyIds, int count) {
        addresses = LongArrays.grow(addresses, count, 0);
        records.readRecords(keyIds, count, addresses);
        Memory.prefetch(addresses, count, 0);
    }

    /**
     * Stores the last of each key's rows, unless a later one is stored. That happens when each shard has a copy of a split key's
     * row. Overwrites {@code keyIds}.
     */
    void putRows(Vector[] columns, int[] keyIds, int count) {
        addresses = LongArrays.grow(addresses, count, 0);
        records.readRecords(keyIds, count, addresses);
        int[] rows = new int[count];
        int first = count;
        for (int row = count - 1; row >= 0; row--) {
            if (!seenKeyIds.get(keyIds[row])
                    && (addresses[row] == Memory.ZEROS
                            || RowFormat.getTime(addresses[row]) <= columns[0].getWords()[row])) {
                seenKeyIds.set(keyIds[row]);
                rows[--first] = row;
            }
        }
        int[] selected = Arrays.copyOfRange(rows, first, count);
        for (int i = 0; i < selected.length; i++) {
            keyIds[i] = keyIds[selected[i]];
            seenKeyIds.clear(keyIds[i]);
        }
        writeRows(first == 0 ? columns : gatherRows(columns, selected), keyIds, selected.length);
    }

    /** Removes the rows before {@code firstNanos}, and marks the keys of the others. {@code releaser} releases the addresses. */
    void markLiveKeys(BitSet keyIds, long firstNanos, Runnable releaser) {
        for (int id = records.findNextId(0), count = 0;
                firstNanos > Long.MIN_VALUE && id >= 0;
                id = records.findNextId(id + 1)) {
            if (RowFormat.getTime(records.readRecord(id)) < firstNanos) {
                records.removeRecord(id);
            }
            if (++count % JoinInput.COPY_BATCH_ROWS == 0) {
                releaser.run();
            }
        }
        records.markIds(keyIds);
    }

    private void writeRows(Vector[] columns, int[] keyIds, int count) {
        int rowBytes = format.getRowBytes();
        stringAddresses = LongArrays.grow(stringAddresses, count, 0);
        if (StringFields.measureRows(columns, count, stringAddresses)) {
            for (int i = 0; i < count; i++) {
                addresses[i] = records.resizeRecord(keyIds[i], Math.toIntExact(rowBytes + stringAddresses[i]));
                stringAddresses[i] = addresses[i] + rowBytes;
            }
        } else {
            records.writeRecords(keyIds, count, rowBytes, addresses);
        }
        format.writeRows(columns, count, addresses, stringAddresses);
    }

    static Vector[] gatherRows(Vector[] columns, int[] rows) {
        Vector[] gathered = new Vector[columns.length];
        for (int index = 0; index < columns.length; index++) {
            gathered[index] = new Vector(columns[index].getType());
            gathered[index].gather(columns[index], rows, rows.length);
        }
        return gathered;
    }
}
