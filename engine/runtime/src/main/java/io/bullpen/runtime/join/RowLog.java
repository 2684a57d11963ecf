package io.bullpen.runtime.join;

import io.bullpen.data.Vector;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.state.EntryLog;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordArray;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * The rows of one input of a join. They never change, and expire in the order of their arrival, so they are a log. A <em>chunk</em>
 * has adjacent rows of one key in event order, and links to that key's previous chunk. A link to an expired position ends the
 * chain, so nothing is updated when rows expire.
 *
 * <pre>
 * chunk: | previous position | key ID: int32 | size in words: 26 bits, row count - 1: 6 bits | summary | rows | long strings |
 * </pre>
 */
final class RowLog {
    /** The key ID of rows that match nothing. */
    static final int NO_KEY = -1;

    static final int SUMMARY_OFFSET = 2 * Long.BYTES;

    private static final int KEY_OFFSET = Long.BYTES;
    private static final int SIZE_OFFSET = KEY_OFFSET + Integer.BYTES;
    private static final int COUNT_BITS = 6;
    private static final int MAX_SUMMARIZED_ROWS = 16;
    private static final int MAX_STRING_BYTES = 8 << 10;

    private final OperatorState state;
    private final RowFormat format;
    private final int rowBytes;
    private final int headerBytes;
    private final int maxChunkRows;
    private final EntryLog chunks;
    private final Segments segments;

    /** By key ID, the position of its newest chunk. If {@link #trails}, that of its newest {@linkplain #reachTime reached} one follows. */
    private final RecordArray heads;

    private final boolean trails;
    private final BufferPool.Borrower borrower;
    private final Supplier<Scratch> scratchBuffer;
    private long newestSegmentStart;
    private long newestSegmentBytes;
    private long openSegmentBytes;

    /** The arrays for one batch, which all joins of a pool use in turn. */
    private static final class Scratch {
        private long[] rowAddresses = {};
        private long[] stringAddresses = {};
        private long[] chunks = {};
    }

    /** Receives a chunk, whose address is valid until the visitor releases addresses. */
    @FunctionalInterface
    interface ChunkVisitor {
        void visitChunk(int keyId, long position, long address);
    }

    /** {@code trails} is true if results need rows only long after they arrive, so that a search should not pass all newer ones. */
    RowLog(String name, RowFormat format, boolean trails, OperatorState state, BufferPool pool) {
        borrower = pool.createBorrower();
        scratchBuffer = borrower.bindBuffer(Scratch.class, Scratch::new);
        this.state = state;
        this.format = format;
        this.trails = trails;
        rowBytes = format.getRowBytes();
        headerBytes = SUMMARY_OFFSET + format.chunkSummaryWords() * Long.BYTES;
        maxChunkRows = format.chunkSummaryWords() > 0 ? MAX_SUMMARIZED_ROWS : 1 << COUNT_BITS;
        chunks = state.openLog(name + ".chunks");
        heads = state.openArray(name + ".heads", trails ? 2 * Long.BYTES : Long.BYTES);
        segments = new Segments(state.openLog(name + ".segments"), chunks.getEndPosition());
    }

    static long getPrevious(long chunkAddress) {
        return Memory.getLong(chunkAddress);
    }

    static int getRowCount(long chunkAddress) {
        return (Memory.getInt(chunkAddress + SIZE_OFFSET) & ((1 << COUNT_BITS) - 1)) + 1;
    }

    RowFormat getFormat() {
        return format;
    }

    int getRowBytes() {
        return rowBytes;
    }

    /** Returns the distance from a chunk to its first row. */
    int getHeaderBytes() {
        return headerBytes;
    }

    long getLastRow(long chunkAddress) {
        return chunkAddress + headerBytes + (long) (getRowCount(chunkAddress) - 1) * rowBytes;
    }

    Segments getSegments() {
        return segments;
    }

    long getLiveBytes() {
        return chunks.getLiveBytes();
    }

    /** Returns the position of the rows that the last {@link #closeSegment} ended, which may be none. */
    long getNewestSegmentStart() {
        return newestSegmentStart;
    }

    /** Returns the size of those rows, without their long strings. */
    long getNewestSegmentBytes() {
        return newestSegmentBytes;
    }

    long getHeapBytes() {
        return segments.getHeapBytes();
    }

    /** Returns the position of the key's newest reached chunk, which may have expired. */
    long getHead(int keyId) {
        return keyId != NO_KEY && keyId < heads.getCapacity()
                ? Memory.getLong(heads.readRecord(keyId) + (trails ? Long.BYTES : 0))
                : 0;
    }

    /** Returns the address of the chunk at {@code position}, or 0 if that has expired. */
    long findChunk(long position) {
        return position < segments.getFirstPosition() ? 0 : chunks.getAddress(position);
    }

    /** Loads the newest chunks of {@code count} keys, from the disk in one batch, and into the cache with overlapping misses. */
    void prefetchKeys(int[] keyIds, int count) {
        long[] positions = reserveScratch(count).chunks;
        int liveCount = 0;
        for (int i = 0; i < count; i++) {
            positions[liveCount] = getHead(keyIds[i]);
            liveCount += positions[liveCount] < segments.getFirstPosition() ? 0 : 1;
        }
        chunks.getAddresses(positions, liveCount, positions);
        Memory.prefetch(positions, liveCount, 0);
        borrower.returnBuffers();
    }

    /** Adds a batch to the open segment. {@code summaries} have evaluated it. */
    void appendRows(Vector[] columns, KeyRuns runs, RowSummaries summaries) {
        int count = runs.getRowCount();
        Scratch scratch = reserveScratch(count);
        long[] addresses = scratch.rowAddresses;
        long[] stringAddresses = scratch.stringAddresses;
        boolean hasLongStrings = StringFields.measureRows(columns, count, stringAddresses);
        heads.ensureCapacity(state.getKeys().size());
        int[] starts = runs.getStarts();
        int[] keyIds = runs.getKeyIds();
        long[] times = columns[0].getWords();
        long minNanos = Long.MAX_VALUE;
        long maxNanos = Long.MIN_VALUE;
        int chunkCount = 0;
        for (int run = 0; run < runs.getCount(); run++) {
            int runEnd = starts[run + 1];
            for (int row = starts[run]; row < runEnd; ) {
                int end = Math.min(row + maxChunkRows, runEnd);
                long stringBytes = 0;
                for (int i = row; hasLongStrings && i < end; i++) {
                    stringBytes += stringAddresses[i];
                    end = stringBytes < MAX_STRING_BYTES ? end : i + 1;
                }
                scratch.chunks[chunkCount++] = appendChunk(keyIds[run], row, end, stringBytes, scratch);
                row = end;
            }
            minNanos = Math.min(minNanos, times[starts[run]]);
            maxNanos = Math.max(maxNanos, times[runEnd - 1]);
        }
        openSegmentBytes += (long) count * rowBytes + (long) chunkCount * headerBytes;
        segments.extendOpenSegment(minNanos, maxNanos);
        format.writeRows(columns, count, addresses, stringAddresses);
        summaries.writeRows(addresses, count, format.getSummaryOffset());
        for (int i = 0, row = 0; format.chunkSummaryWords() > 0 && i < chunkCount; i++) {
            int end = row + getRowCount(scratch.chunks[i]);
            summaries.writeChunk(row, end, scratch.chunks[i] + SUMMARY_OFFSET);
            row = end;
        }
        borrower.returnBuffers();
    }

    /** Ends a segment, whose rows then expire together. The rows of a key in it are later than its rows in earlier ones. */
    void closeSegment() {
        newestSegmentStart = segments.getEndPosition();
        newestSegmentBytes = openSegmentBytes;
        openSegmentBytes = 0;
        segments.closeSegment(chunks.getEndPosition());
    }

    /** Makes {@link #getHead} include every chunk with a row up to {@code timeNanos}. */
    void reachTime(long timeNanos) {
        if (trails) {
            segments.visitNewlyReached(
                    timeNanos,
                    segment -> visitChunks(segment, (keyId, position, _) -> {
                        Memory.putLong(heads.writeRecord(keyId) + Long.BYTES, position);
                    }));
        }
    }

    /** Visits the chunks of {@code segment} that have a key, oldest first, and then releases the addresses. */
    void visitChunks(Segments.Segment segment, ChunkVisitor visitor) {
        visitChunks(segment, visitor, () -> {});
    }

    /** {@code finisher} runs before each release of the addresses. */
    void visitChunks(Segments.Segment segment, ChunkVisitor visitor, Runnable finisher) {
        long maxMappedBytes = state.getStore().getPageShareBytes() / 8;
        long mappedBytes = 0;
        chunks.prefetchEntries(segment.start(), segment.end());
        for (long position = chunks.getNextPosition(segment.start(), 0); position < segment.end(); ) {
            long address = chunks.getAddress(position);
            int byteCount = (Memory.getInt(address + SIZE_OFFSET) >>> COUNT_BITS) * Long.BYTES;
            int keyId = Memory.getInt(address + KEY_OFFSET);
            if (keyId != NO_KEY) {
                visitor.visitChunk(keyId, position, address);
            }
            position = chunks.getNextPosition(position, byteCount);
            mappedBytes += byteCount;
            if (mappedBytes > maxMappedBytes || position >= segment.end()) {
                finisher.run();
                state.releaseAddresses();
                mappedBytes = 0;
            }
        }
    }

    void discardOldestSegment() {
        chunks.discardBefore(segments.removeOldest().end());
    }

    void markLiveKeys(BitSet keyIds) {
        for (int keyId = 0; keyId < heads.getCapacity(); keyId++) {
            if (Memory.getLong(heads.readRecord(keyId)) >= segments.getFirstPosition()) {
                keyIds.set(keyId);
            }
            if (heads.countAdjacent(keyId) == 1) {
                state.releaseAddresses();
            }
        }
    }

    private Scratch reserveScratch(int rowCount) {
        Scratch scratch = scratchBuffer.get();
        scratch.rowAddresses = LongArrays.grow(scratch.rowAddresses, rowCount, 0);
        scratch.stringAddresses = LongArrays.grow(scratch.stringAddresses, rowCount, 0);
        scratch.chunks = LongArrays.grow(scratch.chunks, rowCount, 0);
        return scratch;
    }

    /** Assigns the addresses of the rows from {@code start} to {@code end}, and returns that of their chunk. */
    private long appendChunk(int keyId, int start, int end, long stringBytes, Scratch scratch) {
        long[] addresses = scratch.rowAddresses;
        long[] stringAddresses = scratch.stringAddresses;
        int rowsEnd = headerBytes + (end - start) * rowBytes;
        int wordCount = Math.toIntExact(Math.ceilDiv(rowsEnd + stringBytes, Long.BYTES));
        long position = chunks.appendEntry(Math.multiplyExact(wordCount, Long.BYTES));
        long address = chunks.getAddress(position);
        long previous = 0;
        if (keyId != NO_KEY) {
            long head = heads.writeRecord(keyId);
            previous = Memory.getLong(head);
            Memory.putLong(head, position);
        }
        Memory.putLong(address, previous);
        Memory.putInt(address + KEY_OFFSET, keyId);
        Memory.putInt(address + SIZE_OFFSET, (wordCount << COUNT_BITS) | (end - start - 1));
        long rowAddress = address + headerBytes;
        for (int row = start; row < end; row++, rowAddress += rowBytes) {
            addresses[row] = rowAddress;
        }
        if (stringBytes > 0) {
            // The padding is uploaded too, and must not show what the frame held before.
            Memory.putLong(address + (wordCount - 1L) * Long.BYTES, 0);
            for (int row = start; row < end; row++) {
                long byteCount = stringAddresses[row];
                stringAddresses[row] = rowAddress;
                rowAddress += byteCount;
            }
        }
        return address;
    }
}
