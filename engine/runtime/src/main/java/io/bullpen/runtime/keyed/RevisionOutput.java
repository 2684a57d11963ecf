package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.table.ReferenceRows;
import io.bullpen.runtime.state.RecordBytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.List;

/**
 * Passes the retractions and additions of {@link LatestRows} to a {@link WindowOutput}. If the rows are joined, it sorts them into batches of one
 * version of the tables.
 */
final class RevisionOutput {
    private static final int MAX_WAITING_BYTES = 1 << 19;

    private final WindowOutput output;
    private final List<ReferenceRows> tables;

    /** By the time of the last change of a table, the time of a version and then the rows that join it. */
    private final Long2ObjectSortedMap<ByteWriter> rowsByChange = new Long2ObjectRBTreeMap<>();

    private int waitingBytes;
    private long versionNanos;
    private long lastRejoinId;

    RevisionOutput(WindowOutput output, List<ReferenceRows> tables) {
        this.output = output;
        this.tables = tables;
        output.defineWords(LatestRows.WEIGHT, index -> 1 - 2 * (output.getTag(index) & 1));
        output.defineWords(LatestRows.REJOIN_ID, index -> output.getTag(index) >> 1);
        output.defineColumn(LatestRows.VERSION_TIME, target -> target.fillRows(output.size(), versionNanos));
    }

    /** Returns true if a table changes after {@code earlierNanos}, and at or before {@code laterNanos}. */
    boolean hasChangeBetween(long earlierNanos, long laterNanos) {
        return findLastChangeNanos(laterNanos) > earlierNanos;
    }

    long createRejoinId() {
        return ++lastRejoinId;
    }

    /** Adds the row of {@code byteCount} bytes at {@code address} to a snapshot, or retracts it. It joins the tables as of {@code joinNanos}. */
    void addRow(
            int keyId,
            long snapshotNanos,
            boolean retracts,
            long rejoinId,
            long joinNanos,
            long address,
            int byteCount) {
        long tag = rejoinId << 1 | (retracts ? 1 : 0);
        if (tables.isEmpty()) {
            output.addResult(keyId, 0, snapshotNanos, tag);
            output.setLastRow(address, byteCount);
            return;
        }
        ByteWriter rows = rowsByChange.computeIfAbsent(findLastChangeNanos(joinNanos), (long _) -> new ByteWriter());
        int previousLength = rows.getLength();
        if (previousLength == 0) {
            rows.writeLong(joinNanos);
        }
        rows.writeInt(keyId);
        rows.writeLong(snapshotNanos);
        rows.writeLong(tag);
        rows.writeVarint(byteCount);
        RecordBytes.appendBytes(address, byteCount, rows);
        waitingBytes += rows.getLength() - previousLength;
    }

    /** Follows the last row of a key and snapshot. */
    void finishKey() {
        if (waitingBytes > MAX_WAITING_BYTES) {
            emitRows();
        }
    }

    /** The versions ascend, so the retraction of a row that is joined again precedes its addition. */
    void emitRows() {
        for (ByteWriter bytes : rowsByChange.values()) {
            var rows = new ByteReader(bytes.toSlice());
            versionNanos = rows.readLong();
            while (rows.getRemaining() > 0) {
                output.addResult(rows.readInt(), 0, rows.readLong(), rows.readLong());
                ByteSlice row = rows.readSlice();
                output.setLastRow(row.array(), row.offset(), row.length());
            }
            output.emitBatch();
        }
        output.emitBatch();
        rowsByChange.clear();
        waitingBytes = 0;
        if ((int) lastRejoinId != 0) {
            lastRejoinId = ((lastRejoinId >>> Integer.SIZE) + 1) << Integer.SIZE;
        }
    }

    private long findLastChangeNanos(long timeNanos) {
        long changeNanos = Long.MIN_VALUE;
        for (ReferenceRows table : tables) {
            changeNanos = Math.max(changeNanos, table.findLastChangeNanos(timeNanos));
        }
        return changeNanos;
    }
}
