package io.bullpen.runtime.over.history;

import io.bullpen.data.Hashing;
import io.bullpen.state.Memory;

/**
 * The offsets in the record of a key that has rings. A record describes itself, so one with an earlier layout can be read.
 *
 * <pre>
 * record:    | stamp | epoch | format: 16 bits | lane count: 16 bits | boundary count: 32 bits | lane words | rings | boundaries |
 * lane word: | row limit: 10 bits | rows before the last boundary: 10 bits | row count: 12 bits | offset of the next row in the ring: 32 bits |
 * boundary:  | epoch | lane: 32 bits | how many of the lane's first rows have at most that epoch: 32 bits |
 * </pre>
 *
 * <p>A ring has the last rows of its lane, and NULLs in place of those that are missing. Rows are stored as whole words, so a ring has
 * spare rows for the bytes that this overwrites, and a spare word. The row count stops at {@link #MAX_ROW_COUNT}.
 */
final class RingLayout {
    /** Is equal to {@link #stamp} if the record has this layout. */
    static final int STAMP = 0;

    /** The epoch of the rows after the last boundary of their lane. */
    static final int EPOCH = 8;

    static final int FORMAT = 16;
    static final int LANE_COUNT = 18;
    static final int BOUNDARY_COUNT = 20;
    static final int BOUNDARY_BYTES = 16;
    static final int MAX_ROW_COUNT = 0xfff;
    private static final int HIDDEN_SHIFT = 44;
    private static final int LIMIT_SHIFT = 54;
    private static final int LANE_WORDS = 24;

    final int format;
    final int rowSize;
    final long stamp;
    private final int[] rowLimits;

    /** Has a further element, the offset of the boundaries. */
    private final int[] ringOffsets;

    /** {@code rowLimits} has an element per lane. Layouts with different {@code seed}s have different stamps. */
    RingLayout(RowFormats formats, int format, int[] rowLimits, long seed) {
        this.format = format;
        this.rowLimits = rowLimits;
        rowSize = formats.getRowSizes()[format];
        ringOffsets = new int[rowLimits.length + 1];
        ringOffsets[0] = getLaneWordOffset(rowLimits.length);
        long hash = Hashing.mixWord(seed + format);
        for (int lane = 0; lane < rowLimits.length; lane++) {
            ringOffsets[lane + 1] = ringOffsets[lane] + getRingBytes(lane) + (rowLimits[lane] == 0 ? 0 : Long.BYTES);
            hash = Hashing.mixWord(hash + rowLimits[lane] + 1);
        }
        stamp = hash;
    }

    /** Returns the layout of {@code record}, with an arbitrary stamp. */
    static RingLayout readFrom(long record, RowFormats formats) {
        int[] rowLimits = new int[Memory.getShort(record + LANE_COUNT)];
        for (int lane = 0; lane < rowLimits.length; lane++) {
            rowLimits[lane] = (int) (Memory.getLong(record + getLaneWordOffset(lane)) >>> LIMIT_SHIFT);
        }
        return new RingLayout(formats, Memory.getShort(record + FORMAT), rowLimits, 0);
    }

    static int getLaneWordOffset(int lane) {
        return LANE_WORDS + lane * Long.BYTES;
    }

    static int getRowCount(long laneWord) {
        return (int) (laneWord >>> Integer.SIZE) & MAX_ROW_COUNT;
    }

    static long toLaneWord(int rowLimit, int hiddenCount, int rowCount, int nextOffset) {
        return (long) rowLimit << LIMIT_SHIFT
                | (long) hiddenCount << HIDDEN_SHIFT
                | (long) rowCount << Integer.SIZE
                | nextOffset;
    }

    static long advanceLaneWord(long laneWord, int addedCount, int nextOffset) {
        long rowCount = Math.min(getRowCount(laneWord) + addedCount, MAX_ROW_COUNT);
        return (laneWord & -1L << HIDDEN_SHIFT) | rowCount << Integer.SIZE | nextOffset;
    }

    /** Returns false if every call sees all of the last {@code limit} rows of a lane. */
    static boolean mayHideRows(long laneWord, int limit) {
        int hiddenCount = (int) (laneWord >>> HIDDEN_SHIFT) & ((1 << (LIMIT_SHIFT - HIDDEN_SHIFT)) - 1);
        return (-hiddenCount & (getRowCount(laneWord) - hiddenCount - limit)) < 0;
    }

    int getLaneCount() {
        return rowLimits.length;
    }

    int getRowLimit(int lane) {
        return rowLimits[lane];
    }

    int getRingOffset(int lane) {
        return ringOffsets[lane];
    }

    /** Includes the spare rows. */
    int getRingBytes(int lane) {
        if (rowLimits[lane] == 0 || rowSize == 0) {
            return 0;
        }
        return (rowLimits[lane] + Math.ceilDiv(-rowSize & (Long.BYTES - 1), rowSize)) * rowSize;
    }

    /** Returns the offset of the row that is {@code distance} rows before the next one, which is at most the row limit. */
    int findRow(int lane, long laneWord, int distance) {
        int offset = (int) laneWord - distance * rowSize;
        return ringOffsets[lane] + offset + (offset < 0 ? getRingBytes(lane) : 0);
    }

    /** Returns the offset of a boundary, which is the size of a record with {@code index} boundaries. */
    int getBoundaryOffset(int index) {
        return ringOffsets[rowLimits.length] + index * BOUNDARY_BYTES;
    }
}
