package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_ROWS;
import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_SHIFT;

import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The record of one key in a history, and a copy of it on the heap for the operations that change its layout.
 *
 * <pre>
 * | header | open chunk | boundaries | directory: the entry of each sealed chunk, and room for more |
 * boundary: | epoch: 64 bits | position after the last row with that epoch: 64 bits |
 * </pre>
 *
 * <p>A <em>position</em> numbers the rows of the key, from a multiple of 64 in each chunk. Positions wrap around, so only their
 * differences count. The <em>epoch</em> of a row is the latest start of the calls that the history had when the row arrived. A
 * call sees no row whose epoch is below its own start.
 */
final class KeyRecord {
    static final int END = 0;
    static final int FIRST = 4;

    /** The highest end for which the open chunk and the directory have room. */
    static final int LIMIT = 8;

    static final int DIRECTORY_OFFSET = 12;

    /** The epoch of the rows after the last boundary. */
    static final int EPOCH = 16;

    /** Is 0 in a new record. */
    static final int TAG = 24;

    static final int OPEN_CHUNK = 32;
    private static final int OPEN_CAPACITY = 26;
    private static final int BOUNDARY_COUNT = 28;
    private static final int BOUNDARY_BYTES = 2 * Long.BYTES;
    private static final int MIN_OPEN_CAPACITY = 4;

    private final RecordTable records;
    private final ChunkLog chunks;

    final LongArrayList directory = new LongArrayList();

    /** Has two elements per boundary. */
    final LongArrayList boundaries = new LongArrayList();

    int keyId;
    int first;
    int end;
    int tag;
    long epoch;
    int openCapacity;
    int directoryCapacity;

    KeyRecord(RecordTable records, ChunkLog chunks) {
        this.records = records;
        this.chunks = chunks;
    }

    static int getTag(long record) {
        return Short.toUnsignedInt(Memory.getShort(record + TAG));
    }

    /** Makes the zeros at {@code record}, which has the size of {@link #getInitialBytes}, a record without rows. */
    static void initializeRecord(long record, int byteCount, int tag, long epoch) {
        Memory.putInt(record + LIMIT, MIN_OPEN_CAPACITY);
        Memory.putInt(record + DIRECTORY_OFFSET, byteCount);
        Memory.putLong(record + EPOCH, epoch);
        Memory.putShort(record + TAG, (short) tag);
        Memory.putShort(record + OPEN_CAPACITY, (short) MIN_OPEN_CAPACITY);
    }

    /** Returns the position of the first retained row that a call with {@code startNanos} sees, or the end. */
    static int findVisibleStart(long record, long startNanos) {
        if (Memory.getLong(record + EPOCH) < startNanos) {
            return Memory.getInt(record + END);
        }
        long boundary = record + Memory.getInt(record + DIRECTORY_OFFSET);
        for (int remaining = Memory.getInt(record + BOUNDARY_COUNT); remaining > 0; remaining--) {
            boundary -= BOUNDARY_BYTES;
            if (Memory.getLong(boundary) < startNanos) {
                return (int) Memory.getLong(boundary + Long.BYTES);
            }
        }
        return Memory.getInt(record + FIRST);
    }

    /** Returns the least capacity of an open chunk for {@code rowCount} rows. */
    static int chooseOpenCapacity(int rowCount) {
        int capacity = MIN_OPEN_CAPACITY;
        while (capacity < Math.min(rowCount, CHUNK_ROWS)) {
            capacity *= capacity < CHUNK_ROWS / 4 ? 4 : 2;
        }
        return capacity;
    }

    /** Returns the size of a record with the current tag and few rows. */
    int getInitialBytes() {
        return computeBoundaryOffset(chunks.getCurrentTag(), MIN_OPEN_CAPACITY);
    }

    /** Copies the record of a key, and returns false if it has no rows. */
    boolean tryLoad(int newKeyId) {
        keyId = newKeyId;
        long record = records.readRecord(keyId);
        first = Memory.getInt(record + FIRST);
        end = Memory.getInt(record + END);
        tag = getTag(record);
        epoch = Memory.getLong(record + EPOCH);
        openCapacity = Memory.getShort(record + OPEN_CAPACITY);
        int directoryOffset = Memory.getInt(record + DIRECTORY_OFFSET);
        directoryCapacity = tag == 0 ? 0 : (records.getRecordBytes(keyId) - directoryOffset) / Long.BYTES;
        directory.size((end - first) >>> CHUNK_SHIFT);
        Memory.readLongs(record + directoryOffset, directory.elements(), 0, directory.size());
        boundaries.size(2 * Memory.getInt(record + BOUNDARY_COUNT));
        long boundaryAddress = record + directoryOffset - (long) boundaries.size() * Long.BYTES;
        Memory.readLongs(boundaryAddress, boundaries.elements(), 0, boundaries.size());
        return tag != 0;
    }

    /** Writes this copy to the record, and returns its address. The open chunk keeps its bytes. */
    long store() {
        int boundaryOffset = computeBoundaryOffset(tag, openCapacity);
        int directoryOffset = boundaryOffset + boundaries.size() * Long.BYTES;
        long record = records.resizeRecord(keyId, directoryOffset + directoryCapacity * Long.BYTES);
        int lastLimit = first + (directoryCapacity + 1) * CHUNK_ROWS - 1;
        Memory.putInt(record + END, end);
        Memory.putInt(record + FIRST, first);
        Memory.putInt(record + LIMIT, openCapacity < CHUNK_ROWS ? end - countOpenRows() + openCapacity : lastLimit);
        Memory.putInt(record + DIRECTORY_OFFSET, directoryOffset);
        Memory.putLong(record + EPOCH, epoch);
        Memory.putShort(record + TAG, (short) tag);
        Memory.putShort(record + OPEN_CAPACITY, (short) openCapacity);
        Memory.putInt(record + BOUNDARY_COUNT, boundaries.size() / 2);
        Memory.writeLongs(boundaries.elements(), 0, record + boundaryOffset, boundaries.size());
        Memory.writeLongs(directory.elements(), 0, record + directoryOffset, directory.size());
        return record;
    }

    int countOpenRows() {
        return end & (CHUNK_ROWS - 1);
    }

    /** Returns the reference of the chunk at {@code index}. The open one follows those of the directory. */
    long findChunk(int index) {
        return index < directory.size()
                ? chunks.findChunk(directory.getLong(index))
                : ChunkLog.toReference(tag, records.readRecord(keyId) + OPEN_CHUNK);
    }

    /** Replaces {@code target} by as many of the last rows of each lane as {@code retention} needs. */
    void listLastRows(Retention retention, LaneRows target) {
        target.reset(epoch);
        for (int lane = 0; lane < retention.lanes().size(); lane++) {
            int remaining = retention.lanes().get(lane).rowCount();
            int boundaryIndex = boundaries.size();
            long rowEpoch = epoch;
            for (int index = directory.size(); remaining > 0 && index >= 0; index--) {
                long chunk = findChunk(index);
                long bits = lane < ChunkLog.countLanes(chunk) ? ChunkLog.readMask(chunk, lane) : 0;
                for (; remaining > 0 && bits != 0; remaining--) {
                    int row = CHUNK_ROWS - 1 - Long.numberOfLeadingZeros(bits);
                    bits ^= 1L << row;
                    while (boundaryIndex > 0
                            && index * CHUNK_ROWS + row < (int) boundaries.getLong(boundaryIndex - 1) - first) {
                        boundaryIndex -= 2;
                        rowEpoch = boundaries.getLong(boundaryIndex);
                    }
                    target.addRow(ChunkLog.getFirstRow(chunk) + (long) row * chunks.getRowSize(chunk), rowEpoch);
                }
            }
            target.finishLane();
        }
    }

    /** Discards the first {@code count} sealed chunks. */
    void discardChunks(int count) {
        for (int index = 0; index < count; index++) {
            chunks.discardChunk(directory.getLong(index));
        }
        directory.removeElements(0, count);
        first += count * CHUNK_ROWS;
    }

    /** Removes the boundaries that no retained row precedes. */
    void removeExpiredBoundaries() {
        int index = 0;
        while (index < boundaries.size() && (int) boundaries.getLong(index + 1) - first <= 0) {
            index += 2;
        }
        boundaries.removeElements(0, index);
    }

    private int computeBoundaryOffset(int chunkTag, int capacity) {
        int spareBytes = Long.BYTES - 1;
        return (OPEN_CHUNK + chunks.computeBytes(chunkTag, capacity) + spareBytes + Long.BYTES - 1) & -Long.BYTES;
    }
}
