package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.MaskKernels.LONGS;

import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.over.block.FrameRows;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import jdk.incubator.vector.LongVector;

/**
 * The rings of one lane, for those runs of some rows of each tile whose keys have rings. Unlike chunks, they receive the tile after
 * all cursors have read them. A vector loop per run lists addresses, so that a loop over all rows can access them without a branch.
 */
public final class LaneRings {
    /** A list needs this many spare elements. */
    static final int SPARE_ELEMENTS = LONGS.length();

    private static final long[] INDEXES = LongStream.range(0, LONGS.length()).toArray();

    /** In the list of rows to store, the bits above an address hold the index of the row. */
    private static final int ROW_SHIFT = 44;

    private final RowHistory history;
    private final TileRecords records;
    private final int lane;
    private final FrameRows rows;
    private final Supplier<RingRuns> runBuffer;
    private final BufferPool.Borrower scratchBorrower;
    private final Supplier<AddressList> addressBuffer;
    private long loadedTileNumber;

    /** The runs that have rings, with the record and the lane word of each before the tile. */
    private static final class RingRuns {
        int count;
        int[] runs = {};
        long[] records = {};
        long[] laneWords = {};
    }

    private static final class AddressList {
        long[] elements = {};
    }

    public LaneRings(RowHistory history, int lane, FrameRows rows) {
        this.history = history;
        this.lane = lane;
        this.rows = rows;
        records = history.getTileRecords();
        runBuffer = rows.getBorrower().bindBuffer(RingRuns.class, RingRuns::new);
        scratchBorrower = rows.createScratchBorrower();
        addressBuffer = scratchBorrower.bindBuffer(AddressList.class, AddressList::new);
    }

    /** Appends the rows, which must be all of the lane. */
    public void appendRows() {
        if (!records.hasRings() || rows.readSelection().getRowCount() == 0) {
            return;
        }
        RowSelection selection = rows.readSelection();
        long[] stored = reserveAddresses();
        int count = advanceRings(selection.getStarts(), loadRuns(), stored);
        storeRows(stored, count, selection.getTileRows(), records.getPackedRows());
        scratchBorrower.returnBuffers();
    }

    boolean hasRing(int run) {
        return getRecord(run) != Memory.ZEROS;
    }

    /** Returns how many of the {@code limit} rows before a run a call with {@code startNanos} sees. */
    int countVisibleRows(int run, int limit, long startNanos) {
        return Math.min(limit, RingTable.countVisibleRows(getRecord(run), history.getRingLayout(), lane, startNanos));
    }

    /** Returns false if a call with {@code startNanos} sees all rows of every ring. */
    boolean canHideRows(long startNanos) {
        return startNanos > history.getRetention().lanes().get(lane).startNanos();
    }

    /** Passes each run with rings to {@code consumer}, unless {@code onlyHiding} and all calls see its {@code limit} last rows. */
    void visitRuns(int limit, boolean onlyHiding, IntConsumer consumer) {
        RingRuns ringRuns = loadRuns();
        for (int index = 0; index < ringRuns.count; index++) {
            if (!onlyHiding || RingLayout.mayHideRows(ringRuns.laneWords[index], limit)) {
                consumer.accept(ringRuns.runs[index]);
            }
        }
    }

    /** Returns the {@linkplain RowFormats reference} of the row that is {@code distance} rows before a run. */
    long findRow(int run, int distance) {
        RingLayout layout = history.getRingLayout();
        long laneWord = Memory.getLong(getRecord(run) + RingLayout.getLaneWordOffset(lane));
        return (long) layout.format << RowFormats.ADDRESS_BITS
                | (getRecord(run) + layout.findRow(lane, laneWord, distance));
    }

    /**
     * For each of the first {@code distance} rows of a run with rings, lists the reference of the row that is {@code distance} rows
     * before it, from the run's element of {@code listStarts} on. Other elements stay, or become the reference of a row of NULLs.
     */
    void listEarlierRows(int distance, int[] listStarts, long[] references) {
        RingRuns ringRuns = loadRuns();
        int[] runs = ringRuns.runs;
        long[] runRecords = ringRuns.records;
        long[] laneWords = ringRuns.laneWords;
        int[] starts = rows.readSelection().getStarts();
        RingLayout layout = history.getRingLayout();
        long firstReference = (long) layout.format << RowFormats.ADDRESS_BITS | layout.getRingOffset(lane);
        int ringBytes = layout.getRingBytes(lane);
        int rowSize = layout.rowSize;
        LongVector indexes = LongVector.fromArray(LONGS, INDEXES, 0);
        LongVector steps = indexes.mul(rowSize);
        LongVector ringSizes = LongVector.broadcast(LONGS, ringBytes);
        LongVector nullRows = LongVector.broadcast(LONGS, history.getFormats().getNullRow());
        long[] lines = reserveAddresses();
        int lineCount = 0;
        for (int index = 0, runCount = ringRuns.count; index < runCount; index++) {
            int run = runs[index];
            int count = Math.min(starts[run + 1] - starts[run], distance);
            long ring = runRecords[index] + firstReference;
            int offset = (int) laneWords[index] - distance * rowSize;
            int row = 0;
            do {
                LongVector offsets = steps.add(offset + row * rowSize);
                LongVector wrapped = offsets.blend(offsets.add(ringSizes), offsets.lt(0));
                nullRows.blend(wrapped.add(ring), indexes.lt(count - row)).intoArray(references, listStarts[run] + row);
                int lastOffset = offset + (Math.min(row + LONGS.length(), count) - 1) * rowSize;
                lines[lineCount++] = (ring & RowFormats.ADDRESS_MASK) + lastOffset + ((lastOffset >> 31) & ringBytes);
                row += LONGS.length();
            } while (row < count);
        }
        Memory.prefetch(lines, lineCount, 0);
        scratchBorrower.returnBuffers();
    }

    private long[] reserveAddresses() {
        AddressList list = addressBuffer.get();
        list.elements = LongArrays.grow(list.elements, rows.readSelection().getRowCount() + SPARE_ELEMENTS, 0);
        return list.elements;
    }

    private long getRecord(int run) {
        return records.ringRecords[rows.readSelection().getTileRuns()[run]];
    }

    private RingRuns loadRuns() {
        RingRuns ringRuns = runBuffer.get();
        if (loadedTileNumber != rows.getTile().getNumber()) {
            loadedTileNumber = rows.getTile().getNumber();
            listRuns(rows.readSelection(), ringRuns);
        }
        return ringRuns;
    }

    private void listRuns(RowSelection selection, RingRuns target) {
        int runCount = selection.getRunCount();
        target.runs = IntArrays.grow(target.runs, runCount, 0);
        target.records = LongArrays.grow(target.records, runCount, 0);
        target.laneWords = LongArrays.grow(target.laneWords, runCount, 0);
        int[] runs = target.runs;
        long[] runRecords = target.records;
        long[] laneWords = target.laneWords;
        long[] tileRecords = records.ringRecords;
        int[] tileRuns = selection.getTileRuns();
        int count = 0;
        for (int run = 0; run < runCount; run++) {
            long record = tileRecords[tileRuns[run]];
            runs[count] = run;
            runRecords[count] = record;
            count += (int) (-record >>> 63);
        }
        int wordOffset = RingLayout.getLaneWordOffset(lane);
        for (int index = 0; index < count; index++) {
            laneWords[index] = Memory.getLong(runRecords[index] + wordOffset);
        }
        target.count = count;
    }

    /** Stores the new lane words, lists the last rows of each run with their addresses in {@code stored}, and returns their count. */
    private int advanceRings(int[] starts, RingRuns ringRuns, long[] stored) {
        int[] runs = ringRuns.runs;
        long[] runRecords = ringRuns.records;
        long[] laneWords = ringRuns.laneWords;
        RingLayout layout = history.getRingLayout();
        int wordOffset = RingLayout.getLaneWordOffset(lane);
        int ringOffset = layout.getRingOffset(lane);
        int ringBytes = layout.getRingBytes(lane);
        int rowLimit = layout.getRowLimit(lane);
        int rowSize = layout.rowSize;
        LongVector indexes = LongVector.fromArray(LONGS, INDEXES, 0);
        LongVector steps = indexes.mul(rowSize);
        LongVector rowSteps = indexes.mul(1L << ROW_SHIFT);
        LongVector ringSizes = LongVector.broadcast(LONGS, ringBytes);
        int storedCount = 0;
        for (int index = 0, runCount = ringRuns.count; index < runCount; index++) {
            int end = starts[runs[index] + 1];
            int count = Math.min(end - starts[runs[index]], rowLimit);
            int offset = (int) laneWords[index] - ringBytes;
            long first = ((long) (end - count) << ROW_SHIFT) + runRecords[index] + ringOffset;
            int row = 0;
            do {
                LongVector offsets = steps.add(offset + row * rowSize);
                offsets.blend(offsets.add(ringSizes), offsets.lt(0))
                        .add(rowSteps)
                        .add(first + ((long) row << ROW_SHIFT))
                        .intoArray(stored, storedCount + row);
                row += LONGS.length();
            } while (row < count);
            storedCount += count;
            offset += count * rowSize;

            Memory.putLong(
                    runRecords[index] + wordOffset,
                    RingLayout.advanceLaneWord(laneWords[index], count, offset + ((offset >> 31) & ringBytes)));
        }
        return storedCount;
    }

    private static void storeRows(long[] stored, int count, int[] tileRows, RowBuffer packed) {
        long addressMask = (1L << ROW_SHIFT) - 1;
        if (packed.sliceCount == 1) {
            long[] slice = packed.slices[0];
            for (int index = 0; index < count; index++) {
                Memory.putLong(stored[index] & addressMask, slice[tileRows[(int) (stored[index] >>> ROW_SHIFT)]]);
            }
            return;
        }
        for (int index = 0; index < count; index++) {
            int tileRow = tileRows[(int) (stored[index] >>> ROW_SHIFT)];
            for (int slice = 0; slice < packed.sliceCount; slice++) {
                Memory.putLong(
                        (stored[index] & addressMask) + (long) slice * Long.BYTES, packed.slices[slice][tileRow]);
            }
        }
    }
}
