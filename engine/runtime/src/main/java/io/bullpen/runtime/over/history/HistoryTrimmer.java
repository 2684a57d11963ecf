package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_ROWS;
import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_SHIFT;

import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Discards the rows of a key that have left all frames. A lane with a rare filter would keep many chunks for a few rows each, so
 * such chunks are merged. A cursor into a merged chunk moves with its row, and one into an expired chunk is reset.
 */
final class HistoryTrimmer {
    private final RecordTable records;
    private final ChunkLog chunks;
    private final RowFormats formats;
    private final ChunkDecoder decoder;
    private final Retention retention;
    private final KeyRecord record;
    private final SlotTable slots;
    private final IntArrayList cursorOffsets = new IntArrayList();
    private final List<IntConsumer> removalListeners = new ArrayList<>();

    /** For each chunk of the key, its reference, and the rows that some frame has. */
    private long[] references = {};

    private long[] liveRows = {};

    HistoryTrimmer(
            RecordTable records,
            ChunkLog chunks,
            RowFormats formats,
            ChunkDecoder decoder,
            SlotTable slots,
            Retention retention) {
        this.slots = slots;
        this.records = records;
        this.chunks = chunks;
        this.formats = formats;
        this.decoder = decoder;
        this.retention = retention;
        record = new KeyRecord(records, chunks);
    }

    void addCursor(int slotOffset) {
        cursorOffsets.add(slotOffset);
    }

    void addRemovalListener(IntConsumer listener) {
        removalListeners.add(listener);
    }

    void removeKey(int keyId) {
        if (record.tryLoad(keyId)) {
            record.discardChunks(record.directory.size());
            records.removeRecord(keyId);
            removeDerivedState(keyId);
        }
    }

    /** Removes the slots and the cached states of a key whose rows have changed outside a tile. */
    void removeDerivedState(int keyId) {
        slots.removeKey(keyId);
        removalListeners.forEach(listener -> listener.accept(keyId));
    }

    /** Trims a key whose directory has been full, and gives that room in proportion to what remains. */
    void trimKey(int keyId) {
        if (!record.tryLoad(keyId)) {
            return;
        }
        if (retention.isRange()) {
            discardExpiredChunks(readLatestTime(record.directory.size() - (record.countOpenRows() == 0 ? 1 : 0)));
        } else {
            discardUnusedRows();
        }
        int chunkCount = record.directory.size();
        record.directoryCapacity = chunkCount + chunkCount / (retention.isRange() ? 8 : 2) + 1;
        record.openCapacity = KeyRecord.chooseOpenCapacity(record.countOpenRows());
        record.removeExpiredBoundaries();
        record.store();
    }

    /** Frees the rows of a key that have expired at {@code timeNanos}, and the pages that only a few of its chunks keep. */
    void sweepKey(int keyId, long timeNanos) {
        if (!record.tryLoad(keyId)) {
            return;
        }
        boolean changed = false;
        if (retention.isRange()) {
            int lastIndex = record.directory.size() - (record.countOpenRows() == 0 ? 1 : 0);
            if (lastIndex < 0 || countExpiredChunks(lastIndex + 1, timeNanos) > lastIndex) {
                removeKey(keyId);
                return;
            }
            changed = discardExpiredChunks(timeNanos) > 0;
        }
        for (int index = 0; chunks.isFragmented() && index < record.directory.size(); index++) {
            long entry = chunks.relocateChunk(record.directory.getLong(index));
            changed |= record.directory.set(index, entry) != entry;
        }
        if (changed) {
            record.removeExpiredBoundaries();
            record.store();
        }
    }

    /**
     * A lane whose filter has passed no recent row has yet to subtract the expired rows of its last frame. They stay until that whole
     * frame has expired, because a reset cursor reads the rest of its frame again.
     */
    private int discardExpiredChunks(long timeNanos) {
        int count = countExpiredChunks(record.directory.size(), timeNanos);
        int unusedCount = count;
        long slotRecord = count > 0 ? slots.findRecord(record.keyId) : Memory.ZEROS;
        for (int index = 0; slotRecord != Memory.ZEROS && index < cursorOffsets.size(); index++) {
            long slot = Memory.getLong(slotRecord + cursorOffsets.getInt(index));
            if (FrameCursor.hasStart(slot)) {
                unusedCount = Math.min(unusedCount, (FrameCursor.getStart(slot) - record.first) >>> CHUNK_SHIFT);
            }
        }
        if (unusedCount < count) {
            long earlierNanos = Retention.subtractRange(timeNanos, retention.rangeNanos());
            count = Math.max(unusedCount, countExpiredChunks(count, earlierNanos));
            resetCursors(count);
        }
        record.discardChunks(count);
        return count;
    }

    /** Returns how many of the first {@code limit} chunks precede the first one with a row in a frame at {@code timeNanos}. */
    private int countExpiredChunks(int limit, long timeNanos) {
        long startNanos = Retention.subtractRange(timeNanos, retention.rangeNanos());
        int count = 0;
        while (count < limit && readLatestTime(count) < startNanos) {
            count++;
        }
        return count;
    }

    /** An import appends one lane after another, so the last row need not be the latest. */
    private long readLatestTime(int chunkIndex) {
        long chunk = record.findChunk(chunkIndex);
        int rowCount = chunkIndex < record.directory.size() ? CHUNK_ROWS : record.countOpenRows();
        long firstRow = ChunkLog.getFirstRow(chunk);
        int rowSize = chunks.getRowSize(chunk);
        int shift = formats.getFirstShift(firstRow);
        long base = formats.getFirstBase(firstRow);
        long latestNanos = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            latestNanos = Math.max(latestNanos, RowFormats.readFirstWord(firstRow + (long) row * rowSize, shift, base));
        }
        return latestNanos;
    }

    private void discardUnusedRows() {
        int sealedCount = record.directory.size();
        references = LongArrays.grow(references, sealedCount + 1, 0);
        liveRows = LongArrays.grow(liveRows, sealedCount + 1, 0);
        Arrays.fill(references, 0, sealedCount + 1, 0);
        Arrays.fill(liveRows, 0, sealedCount + 1, 0);
        long address = records.readRecord(record.keyId);
        for (int lane = 0; lane < retention.lanes().size(); lane++) {
            Retention.Lane needed = retention.lanes().get(lane);
            markLastRows(lane, needed.rowCount(), KeyRecord.findVisibleStart(address, needed.startNanos()));
        }
        // Merging rewrites the chunks that remain, so it must free more than as many.
        int mergedCount = 0;
        int bestGain = 0;
        for (int count = 1, rowCount = 0; count <= sealedCount; count++) {
            rowCount += Long.bitCount(liveRows[count - 1]);
            int gain = count - 2 * Math.ceilDiv(rowCount, CHUNK_ROWS);
            if (gain > bestGain) {
                bestGain = gain;
                mergedCount = count;
            }
        }
        if (mergedCount > 0) {
            mergeChunks(mergedCount);
        }
    }

    private void markLastRows(int lane, int rowCount, int visibleStart) {
        int start = visibleStart - record.first;
        int remaining = visibleStart == record.end ? 0 : rowCount;
        for (int index = record.directory.size(); remaining > 0 && index >= start >>> CHUNK_SHIFT; index--) {
            if (references[index] == 0) {
                references[index] = record.findChunk(index);
            }
            long bits =
                    ChunkLog.readMask(references[index], lane) & (index == start >>> CHUNK_SHIFT ? -1L << start : -1);
            int excess = Long.bitCount(bits) - remaining;
            liveRows[index] |= excess > 0 ? Long.expand(-1L << excess, bits) : bits;
            remaining = -excess;
        }
    }

    /** Replaces the first {@code count} chunks by as few as their live rows need. Later rows keep their positions. */
    private void mergeChunks(int count) {
        for (int index = 0; index < count; index++) {
            if (liveRows[index] != 0) {
                decoder.selectRows(references[index], liveRows[index]);
            }
        }
        RowBuffer rows = decoder.decodeRows();
        long[] entries = new long[Math.ceilDiv(rows.rowCount, CHUNK_ROWS)];
        movePositions(count, entries.length);
        record.discardChunks(count);
        formats.packRows(rows);
        for (int index = 0; index < entries.length; index++) {
            int firstRow = index * CHUNK_ROWS;
            entries[index] = chunks.sealRows(rows, firstRow, Math.min(CHUNK_ROWS, rows.rowCount - firstRow));
        }
        record.directory.addElements(0, entries);
        record.first -= entries.length * CHUNK_ROWS;
    }

    /** Moves the boundaries and the cursors. Every cursor has passed the tile, so all rows of its frame are live. */
    private void movePositions(int mergedCount, int remainingCount) {
        for (int index = 1; index < record.boundaries.size(); index += 2) {
            int position = (int) record.boundaries.getLong(index);
            record.boundaries.set(index, translatePosition(position, mergedCount, remainingCount));
        }
        long slotRecord = slots.findRecord(record.keyId);
        for (int index = 0; slotRecord != Memory.ZEROS && index < cursorOffsets.size(); index++) {
            long address = slotRecord + cursorOffsets.getInt(index);
            long slot = Memory.getLong(address);
            if (FrameCursor.hasStart(slot)) {
                int start = translatePosition(FrameCursor.getStart(slot), mergedCount, remainingCount);
                Memory.putLong(address, FrameCursor.toSlot(FrameCursor.getSize(slot), start));
            }
        }
    }

    /** Returns the position with the same live rows before it, once {@code mergedCount} chunks have become {@code remainingCount}. */
    private int translatePosition(int position, int mergedCount, int remainingCount) {
        int offset = position - record.first;
        if (offset >>> CHUNK_SHIFT >= mergedCount) {
            return position;
        }
        int rank = Long.bitCount(liveRows[offset >>> CHUNK_SHIFT] & ~(-1L << offset));
        for (int chunk = 0; chunk < offset >>> CHUNK_SHIFT; chunk++) {
            rank += Long.bitCount(liveRows[chunk]);
        }
        return record.first + (mergedCount - remainingCount) * CHUNK_ROWS + rank;
    }

    /** Resets the cursors that start in the first {@code chunkCount} chunks. */
    private void resetCursors(int chunkCount) {
        long slotRecord = slots.findRecord(record.keyId);
        for (int index = 0; slotRecord != Memory.ZEROS && index < cursorOffsets.size(); index++) {
            long slot = Memory.getLong(slotRecord + cursorOffsets.getInt(index));
            if (FrameCursor.hasStart(slot)
                    && (FrameCursor.getStart(slot) - record.first) >>> CHUNK_SHIFT < chunkCount) {
                Memory.putLong(slotRecord + cursorOffsets.getInt(index), SlotTable.UNKNOWN);
            }
        }
    }
}
