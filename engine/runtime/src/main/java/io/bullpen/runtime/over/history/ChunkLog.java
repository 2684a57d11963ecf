package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.MaskKernels.LONGS;
import static io.bullpen.runtime.over.history.RowFormats.ADDRESS_BITS;
import static io.bullpen.runtime.over.history.RowFormats.ADDRESS_MASK;
import static io.bullpen.runtime.over.history.RowFormats.FORMAT_BITS;
import static io.bullpen.runtime.over.history.RowFormats.FORMAT_MASK;

import io.bullpen.state.EntryLog;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteOrder;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The chunks of a history. A chunk has up to 64 consecutive rows of one key, and a <em>tag</em> describes its layout. The last
 * chunk of a key is <em>open</em>, and part of its record. The others are <em>sealed</em> in a log, and never change.
 *
 * <pre>
 * chunk:           | for each lane: a bit per row: 64 bits | rows |
 * tag:             | lane count: 7 bits | format of the rows: 9 bits |
 * entry:           | position in the log / 8: 48 bits | tag |              is stored
 * chunk reference: | tag | address: 48 bits |                              is valid as long as an address
 * </pre>
 */
final class ChunkLog {
    static final int CHUNK_ROWS = Long.SIZE;
    static final int CHUNK_SHIFT = 6;
    static final int MAX_LANE_COUNT = 64;

    private static final int TAG_BITS = 16;
    private static final int TAG_MASK = (1 << TAG_BITS) - 1;
    private static final int ALIGNMENT_BITS = 3;
    private static final long MIN_GARBAGE_BYTES = 1 << 20;

    private final EntryLog log;
    private final RowFormats formats;
    private final int laneCount;

    /** Sealed chunks that are to be found together: the address of each one's entry, and the index of its result. */
    static final class Batch {
        long[] entries = {};
        int[] indexes = {};
        private long[] addresses = {};

        void reserveChunks(int count) {
            entries = LongArrays.grow(entries, count + 1, 0);
            indexes = IntArrays.grow(indexes, count + 1, 0);
            addresses = LongArrays.grow(addresses, count, 0);
        }
    }

    ChunkLog(EntryLog log, RowFormats formats, int laneCount) {
        this.log = log;
        this.formats = formats;
        this.laneCount = laneCount;
    }

    static long toReference(int tag, long address) {
        return (long) tag << ADDRESS_BITS | address;
    }

    static int getTag(long entry) {
        return (int) entry & TAG_MASK;
    }

    static long getPosition(long entry) {
        return entry >>> TAG_BITS << ALIGNMENT_BITS;
    }

    static int countLanes(long chunk) {
        return (int) (chunk >>> (ADDRESS_BITS + FORMAT_BITS));
    }

    /** Returns the rows of {@code lane}, which the chunk must have. */
    static long readMask(long chunk, int lane) {
        return Memory.getLong(getMaskAddress(chunk, lane));
    }

    static long getMaskAddress(long chunk, int lane) {
        return (chunk & ADDRESS_MASK) + (long) lane * Long.BYTES;
    }

    /** Returns the rows that are in any lane. */
    static long readUsedRows(long chunk) {
        long rows = 0;
        for (int lane = 0; lane < countLanes(chunk); lane++) {
            rows |= readMask(chunk, lane);
        }
        return rows;
    }

    /** Returns the {@linkplain RowFormats reference} of the chunk's first row. */
    static long getFirstRow(long chunk) {
        return (chunk & ((1L << (ADDRESS_BITS + FORMAT_BITS)) - 1)) + (long) countLanes(chunk) * Long.BYTES;
    }

    int getRowSize(long chunk) {
        return formats.getRowSizes()[(int) (chunk >>> ADDRESS_BITS) & FORMAT_MASK];
    }

    /** Returns the tag of new chunks, which is never 0. */
    int getCurrentTag() {
        return laneCount << FORMAT_BITS | formats.getCurrentFormat();
    }

    int computeBytes(int tag, int rowCount) {
        return (tag >>> FORMAT_BITS) * Long.BYTES + rowCount * formats.getRowSizes()[tag & FORMAT_MASK];
    }

    long getLiveBytes() {
        return log.getLiveBytes();
    }

    long findChunk(long entry) {
        return toReference(getTag(entry), log.getAddress(getPosition(entry)));
    }

    /** Writes the reference of each of the first {@code count} chunks of {@code batch} to its element of {@code target}. */
    void resolveEntries(Batch batch, int count, long[] target) {
        long[] entries = batch.entries;
        long[] addresses = batch.addresses;
        for (int i = 0; i < count; i++) {
            entries[i] = Memory.getLong(entries[i]);
            addresses[i] = getPosition(entries[i]);
        }
        log.getAddresses(addresses, count, addresses);
        for (int i = 0; i < count; i++) {
            target[batch.indexes[i]] = toReference(getTag(entries[i]), addresses[i]);
        }
    }

    /** Appends a copy of a chunk that has room for all rows, and returns its entry. */
    long sealChunk(long chunk) {
        int tag = (int) (chunk >>> ADDRESS_BITS);
        long position = log.appendEntry(computeEntryBytes(tag));
        Memory.copyBytes(chunk & ADDRESS_MASK, log.getAddress(position), computeEntryBytes(tag));
        return toEntry(position, tag);
    }

    /** Appends a chunk with {@code count} packed rows from {@code firstRow}, a multiple of 64, and returns its entry. */
    long sealRows(RowBuffer rows, int firstRow, int count) {
        long position = log.appendEntry(computeEntryBytes(getCurrentTag()));
        long address = log.getAddress(position);
        Memory.clearBytes(address, computeEntryBytes(getCurrentTag()));
        writeRows(rows, firstRow, count, address, 0);
        return toEntry(position, getCurrentTag());
    }

    void discardChunk(long entry) {
        log.discardEntry(getPosition(entry), computeEntryBytes(getTag(entry)));
    }

    /** Returns true if many pages are kept by a few chunks each. */
    boolean isFragmented() {
        return log.getAllocatedBytes() > MIN_GARBAGE_BYTES + log.getLiveBytes() * 3 / 2;
    }

    /** Moves a chunk to the end of the log if most of its page has been discarded, and returns its entry. */
    long relocateChunk(long entry) {
        if (!log.isSparse(getPosition(entry))) {
            return entry;
        }
        long movedEntry = sealChunk(findChunk(entry));
        discardChunk(entry);
        return movedEntry;
    }

    /**
     * Stores {@code count} packed rows from {@code firstRow}, which are in one word of their lanes, in the chunk at {@code address}.
     * That has the current tag and {@code rowIndex} rows, and 7 spare bytes.
     */
    void writeRows(RowBuffer rows, int firstRow, int count, long address, int rowIndex) {
        long[] laneWords = rows.laneWords;
        int firstWord = (firstRow >> CHUNK_SHIFT) * laneCount;
        long rowBits = -1L >>> -count << rowIndex;
        int rotation = (rowIndex - firstRow) & (CHUNK_ROWS - 1);
        int lane = 0;
        for (; lane < LONGS.loopBound(laneCount); lane += LONGS.length()) {
            long laneAddress = address + (long) lane * Long.BYTES;
            LongVector.fromArray(LONGS, laneWords, firstWord + lane)
                    .lanewise(VectorOperators.ROL, rotation)
                    .and(rowBits)
                    .or(LongVector.fromMemorySegment(LONGS, Memory.SEGMENT, laneAddress, ByteOrder.LITTLE_ENDIAN))
                    .intoMemorySegment(Memory.SEGMENT, laneAddress, ByteOrder.LITTLE_ENDIAN);
        }
        for (; lane < laneCount; lane++) {
            Memory.addLong(
                    address + (long) lane * Long.BYTES,
                    Long.rotateLeft(laneWords[firstWord + lane], rotation) & rowBits);
        }
        formats.writeRows(rows, firstRow, count, address + computeBytes(getCurrentTag(), rowIndex));
    }

    void clearMasks(long address) {
        Memory.clearBytes(address, (long) laneCount * Long.BYTES);
    }

    /** Includes a spare word, because fields are read and written as whole words. */
    private int computeEntryBytes(int tag) {
        return computeBytes(tag, CHUNK_ROWS) + Long.BYTES;
    }

    private static long toEntry(long position, int tag) {
        return position >>> ALIGNMENT_BITS << TAG_BITS | tag;
    }
}
