package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_SHIFT;

import io.bullpen.runtime.over.block.RankedMask;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The records of the keys to which a history has appended the current tile, by run of the tile. All its cursors read them. */
final class TileRecords {
    private final ChunkLog chunks;
    private final SlotTable slots;
    private final RankedMask appendedRows = new RankedMask();

    long[] records = {};
    long[] slotRecords = {};

    /** {@link Memory#ZEROS} for a key that has chunks. Of the other arrays, only {@link #slotRecords} applies to a key with rings. */
    long[] ringRecords = {};

    int[] firstPositions = {};

    /** The position of the run's first row. */
    int[] runPositions = {};

    /** The position of each row of the run, minus its index among the appended rows. */
    private int[] positionOffsets = {};

    private long[] directories = {};
    private int[] sealedCounts = {};
    private long openChunkOffset;
    private int runCount;
    private int ringRunCount;
    private @Nullable RowBuffer packedRows;

    TileRecords(ChunkLog chunks, SlotTable slots) {
        this.chunks = chunks;
        this.slots = slots;
    }

    boolean hasRings() {
        return ringRunCount > 0;
    }

    boolean hasOnlyRings() {
        return ringRunCount == runCount;
    }

    /** Returns the rows of all lanes for the rings, with an element for each row of the tile. */
    RowBuffer getPackedRows() {
        return Objects.requireNonNull(packedRows);
    }

    void setPackedRows(RowBuffer rows) {
        packedRows = rows;
    }

    /** Begins a tile in which {@code selection} has the rows of all lanes. */
    void loadRings(RowSelection selection, RingTable rings) {
        runCount = selection.getRunCount();
        ringRunCount = 0;
        if (runCount == 0) {
            return;
        }
        int tileRunLimit = selection.getTileRuns()[runCount - 1] + 1;
        reserveRuns(tileRunLimit);
        if (rings.isEmpty()) {
            Arrays.fill(ringRecords, 0, tileRunLimit, Memory.ZEROS);
        } else {
            ringRunCount = rings.findRecords(selection.getKeyIds(), runCount, selection.getTileRuns(), ringRecords);
        }
    }

    /** Precedes {@link #loadRecords}. {@code selection} has the rows that are appended to chunks. */
    void beginRecords(RowSelection selection) {
        appendedRows.copyFrom(selection.getMask());
        openChunkOffset = ChunkLog.toReference(chunks.getCurrentTag(), KeyRecord.OPEN_CHUNK);
    }

    /** {@code addresses} has the record of each run from {@code firstRun} to before {@code endRun}, after its rows were appended. */
    void loadRecords(RowSelection selection, int firstRun, int endRun, long[] addresses) {
        int[] tileRuns = selection.getTileRuns();
        int[] starts = selection.getStarts();
        for (int run = firstRun; run < endRun; run++) {
            int tileRun = tileRuns[run];
            long record = addresses[run];
            int first = Memory.getInt(record + KeyRecord.FIRST);
            int end = Memory.getInt(record + KeyRecord.END);
            records[tileRun] = record;
            directories[tileRun] = record + Memory.getInt(record + KeyRecord.DIRECTORY_OFFSET);
            firstPositions[tileRun] = first;
            sealedCounts[tileRun] = (end - first) >>> CHUNK_SHIFT;
            positionOffsets[tileRun] = end - starts[run + 1];
            runPositions[tileRun] = end - starts[run + 1] + starts[run];
        }
    }

    /** Follows {@link #loadRecords}, with the selection of {@link #loadRings}. {@code addresses} has the records of the slots. */
    void loadSlots(RowSelection selection, int firstRun, int endRun, long[] addresses) {
        int[] tileRuns = selection.getTileRuns();
        int[] keyIds = selection.getKeyIds();
        Memory.prefetch(addresses, firstRun, endRun, 0);
        for (int run = firstRun; run < endRun; run++) {
            int tileRun = tileRuns[run];
            boolean hasRows = ringRecords[tileRun] != Memory.ZEROS || runPositions[tileRun] != firstPositions[tileRun];
            slotRecords[tileRun] = slots.upgradeRecord(keyIds[run], addresses[run], hasRows);
        }
    }

    /** Returns the position of a row of the tile that has been appended. */
    int findPosition(int tileRun, int tileRow) {
        return positionOffsets[tileRun] + appendedRows.countRowsBefore(tileRow);
    }

    /** Returns the reference of the chunk that has {@code position}. */
    long findChunk(int tileRun, int position) {
        int index = (position - firstPositions[tileRun]) >>> CHUNK_SHIFT;
        return index < sealedCounts[tileRun]
                ? chunks.findChunk(Memory.getLong(directories[tileRun] + (long) index * Long.BYTES))
                : getOpenChunk(tileRun, index);
    }

    /**
     * Writes the reference of the chunk of each of the first {@code count} of {@code positions} to {@code target}. It is {@link #findChunk} in
     * loops whose cache misses overlap, and loads evicted pages as one batch.
     */
    void findChunks(int[] tileRuns, int[] positions, int count, ChunkLog.Batch batch, long[] target) {
        batch.reserveChunks(count);
        int sealedCount = 0;
        for (int i = 0; i < count; i++) {
            int tileRun = tileRuns[i];
            int index = (positions[i] - firstPositions[tileRun]) >>> CHUNK_SHIFT;
            batch.entries[sealedCount] = directories[tileRun] + (long) index * Long.BYTES;
            batch.indexes[sealedCount] = i;
            sealedCount += (index - sealedCounts[tileRun]) >>> 31;
            target[i] = records[tileRun] + openChunkOffset;
        }
        chunks.resolveEntries(batch, sealedCount, target);
    }

    private long getOpenChunk(int tileRun, int index) {
        if (index > sealedCounts[tileRun]) {
            throw new IllegalStateException("a cursor is in chunk %d of a key that has %d sealed chunks"
                    .formatted(index, sealedCounts[tileRun]));
        }
        return records[tileRun] + openChunkOffset;
    }

    private void reserveRuns(int length) {
        records = LongArrays.grow(records, length, 0);
        slotRecords = LongArrays.grow(slotRecords, length, 0);
        ringRecords = LongArrays.grow(ringRecords, length, 0);
        directories = LongArrays.grow(directories, length, 0);
        firstPositions = IntArrays.grow(firstPositions, length, 0);
        sealedCounts = IntArrays.grow(sealedCounts, length, 0);
        runPositions = IntArrays.grow(runPositions, length, 0);
        positionOffsets = IntArrays.grow(positionOffsets, length, 0);
    }
}
