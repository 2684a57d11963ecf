package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_SHIFT;

import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The headers of the records to which a history has appended the current tile, by run of the tile. All its cursors read them. */
final class TileRecords {
    private final ChunkLog chunks;

    long[] records = {};
    long[] directories = {};
    int[] firstPositions = {};
    int[] sealedCounts = {};

    /** The position of the run's first row. */
    int[] runPositions = {};

    TileRecords(ChunkLog chunks) {
        this.chunks = chunks;
    }

    /** {@code addresses} has the record of each run of {@code selection}, after its rows were appended. */
    void loadRecords(RowSelection selection, long[] addresses) {
        int[] tileRuns = selection.getTileRuns();
        int[] starts = selection.getStarts();
        int length = tileRuns[selection.getRunCount() - 1] + 1;
        records = LongArrays.grow(records, length, 0);
        directories = LongArrays.grow(directories, length, 0);
        firstPositions = IntArrays.grow(firstPositions, length, 0);
        sealedCounts = IntArrays.grow(sealedCounts, length, 0);
        runPositions = IntArrays.grow(runPositions, length, 0);
        for (int run = 0; run < selection.getRunCount(); run++) {
            int tileRun = tileRuns[run];
            long record = addresses[run];
            int first = Memory.getInt(record + KeyRecord.FIRST);
            int end = Memory.getInt(record + KeyRecord.END);
            records[tileRun] = record;
            directories[tileRun] = record + Memory.getInt(record + KeyRecord.DIRECTORY_OFFSET);
            firstPositions[tileRun] = first;
            sealedCounts[tileRun] = (end - first) >>> CHUNK_SHIFT;
            runPositions[tileRun] = end - (starts[run + 1] - starts[run]);
        }
    }

    /** Returns the reference of the chunk that has {@code position}. */
    long findChunk(int tileRun, int position) {
        int index = (position - firstPositions[tileRun]) >>> CHUNK_SHIFT;
        if (index < sealedCounts[tileRun]) {
            return chunks.findChunk(Memory.getLong(directories[tileRun] + (long) index * Long.BYTES));
        }
        if (index > sealedCounts[tileRun]) {
            throw new IllegalStateException("position %d is in chunk %d of a key that has %d sealed chunks"
                    .formatted(position, index, sealedCounts[tileRun]));
        }
        return ChunkLog.toReference(chunks.getCurrentTag(), records[tileRun] + KeyRecord.OPEN_CHUNK);
    }
}
