package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.history.ChunkCodec.CHUNK_ROWS;

import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.key.KeyChanges;
import io.bullpen.runtime.over.key.KeyRecords;
import io.bullpen.runtime.over.key.OperatorKeys;
import io.bullpen.state.StateLog;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a history that precede each key's ring, in packed chunks. A <em>reader</em>, of which each frame has one, keeps
 * the chunk at which a key's frame starts in a slot of the lanes. So a chunk is decoded once per frame.
 *
 * <pre>
 * field of the history: | number of the next chunk: 32 bits | row count: 32 bits |
 * field of a reader:    | number of the chunk in the slot: 32 bits | address of the slot, or 0: 32 bits |
 * </pre>
 */
final class SealedRows {
    /** Has one slot for all keys, and serves to read a key's rows once. */
    static final int SHARED_READER = -1;

    private final OperatorKeys keys;
    private final KeyRecords records;
    private final RingStore store;
    private final int field;
    private final Object2IntMap<Object> readersByFrame = new Object2IntOpenHashMap<>();
    private final IntList readers = new IntArrayList();
    private final ValueArray decoded = new ValueArray();
    private final ValueArray sealing = new ValueArray();

    /** Is null until the first chunk. */
    private @Nullable ChunkLog chunks;

    private int sharedKeyId = -1;
    private int sharedNumber;

    @FunctionalInterface
    interface KeyVisitor {
        void visitKey(int keyId, int endNumber, int rowCount, LongList newLocations);
    }

    /** {@code store} must reserve {@link ChunkCodec#CHUNK_ROWS} words. */
    SealedRows(OperatorKeys keys, RingStore store) {
        this.keys = keys;
        this.store = store;
        records = keys.getRecords();
        field = records.allocateField();
    }

    int getRowCount(int keyId) {
        return (int) records.getField(keyId, field);
    }

    /** Returns the reader for {@code frame}, which is any value that identifies the start of a frame. */
    int getReader(Object frame) {
        if (chunks == null) {
            return SHARED_READER;
        }
        return readersByFrame.computeIfAbsent(frame, _ -> {
            readers.add(records.allocateField());
            return readers.getInt(readers.size() - 1);
        });
    }

    /** Returns the fields of all readers. */
    IntList listReaders() {
        return readers;
    }

    /** Returns the address of the value that is {@code distance} before a key's ring. The rest of its chunk follows it. */
    int loadAddress(int keyId, int reader, int distance) {
        int number = getEndNumber(keyId) - 1 - (distance - 1) / CHUNK_ROWS;
        long cached = reader == SHARED_READER ? 0 : records.getField(keyId, reader);
        int slot = (int) cached != 0 && (int) (cached >> Integer.SIZE) == number
                ? (int) cached
                : loadChunk(keyId, reader, number);
        return slot + (-distance & (CHUNK_ROWS - 1));
    }

    /** Returns what {@link #loadAddress} would if the reader has the chunk, and otherwise some valid address. */
    int guessAddress(int keyId, int reader, int distance) {
        int slot = reader == SHARED_READER ? 0 : (int) records.getField(keyId, reader);
        return slot + (-distance & (CHUNK_ROWS - 1));
    }

    /** Appends the {@link ChunkCodec#CHUNK_ROWS} values from {@code position} of the cursor's key. */
    void sealChunk(int keyId, RunCursor cursor, int position) {
        if (chunks == null) {
            chunks = new ChunkLog(keys.createLog());
        }
        sealing.reset(CHUNK_ROWS, store.getLanes().length > 1);
        cursor.copyValues(position, CHUNK_ROWS, sealing, 0);
        int rowCount = getRowCount(keyId);
        chunks.appendChunk(keyId, getEndNumber(keyId), Math.ceilDiv(rowCount, CHUNK_ROWS), sealing);
        setCounts(keyId, getEndNumber(keyId) + 1, Math.addExact(rowCount, CHUNK_ROWS));
    }

    /** Becomes an owner of {@code log} and returns true, unless there is a log already. */
    boolean tryAdoptLog(StateLog log) {
        if (chunks != null) {
            return false;
        }
        chunks = new ChunkLog(log.retain());
        return true;
    }

    /** Gives a key without sealed rows the last {@code rowCount} of the chunks at {@code locations} of {@code source}. */
    void attachChunks(int keyId, int rowCount, StateLog source, LongList locations) {
        for (int i = 0; i < locations.size(); i++) {
            Objects.requireNonNull(chunks).attachChunk(keyId, getEndNumber(keyId) + i, i, source, locations.getLong(i));
        }
        setCounts(keyId, getEndNumber(keyId) + locations.size(), rowCount);
    }

    /** Visits the keys whose sealed rows may differ from those at the previous call, or all if {@code changes} are complete. */
    void visitChangedKeys(KeyChanges changes, KeyVisitor visitor) {
        ChunkLog log = Objects.requireNonNull(chunks);
        BitSet relocatedKeys = log.getRelocatedKeys();
        BitSet visitedKeys = (BitSet) relocatedKeys.clone();
        Arrays.stream(changes.keyIds())
                .filter(keyId -> records.getField(keyId, field) != 0)
                .forEach(visitedKeys::set);
        LongList locations = new LongArrayList();
        visitedKeys.stream().forEach(keyId -> {
            int rowCount = getRowCount(keyId);
            log.listNewLocations(
                    keyId,
                    getEndNumber(keyId),
                    Math.ceilDiv(rowCount, CHUNK_ROWS),
                    changes.complete() || relocatedKeys.get(keyId),
                    locations);
            visitor.visitKey(keyId, getEndNumber(keyId), rowCount, locations);
        });
        log.markWritten();
    }

    /** Discards all but the last {@code keptCount} rows of a key. */
    void trimKey(int keyId, int keptCount) {
        int rowCount = getRowCount(keyId);
        if (keptCount < rowCount) {
            setCounts(keyId, getEndNumber(keyId), keptCount);
            if (Math.ceilDiv(keptCount, CHUNK_ROWS) < Math.ceilDiv(rowCount, CHUNK_ROWS)) {
                discardChunks(keyId, Math.ceilDiv(rowCount, CHUNK_ROWS), Math.ceilDiv(keptCount, CHUNK_ROWS));
            }
        }
    }

    void finishStep() {
        if (chunks != null) {
            chunks.prefetchFront();
        }
    }

    @Nullable
    StateLog getLog() {
        return chunks == null ? null : chunks.getLog();
    }

    long getDirectoryBytes() {
        return chunks == null ? 0 : chunks.getDirectoryBytes();
    }

    void releaseFields() {
        records.releaseField(field);
        readers.forEach(records::releaseField);
    }

    void closeLog() {
        if (chunks != null) {
            chunks.getLog().close();
            chunks = null;
        }
    }

    private int getEndNumber(int keyId) {
        return (int) (records.getField(keyId, field) >> Integer.SIZE);
    }

    private void setCounts(int keyId, int endNumber, int rowCount) {
        records.setField(keyId, field, ((long) endNumber << Integer.SIZE) | rowCount);
    }

    private void discardChunks(int keyId, int chunkCount, int keptCount) {
        Objects.requireNonNull(chunks).discardChunks(keyId, getEndNumber(keyId), chunkCount, keptCount);
        for (int i = 0; keptCount == 0 && i < readers.size(); i++) {
            store.freeSlot((int) records.getField(keyId, readers.getInt(i)), CHUNK_ROWS);
            records.setField(keyId, readers.getInt(i), 0);
        }
    }

    /** Returns the address of the slot. */
    private int loadChunk(int keyId, int reader, int number) {
        int slot;
        if (reader == SHARED_READER) {
            slot = RingStore.RESERVED_ADDRESS;
            if (keyId == sharedKeyId && number == sharedNumber) {
                return slot;
            }
            sharedKeyId = keyId;
            sharedNumber = number;
        } else {
            slot = (int) records.getField(keyId, reader);
            slot = slot != 0 ? slot : store.allocateSlot(CHUNK_ROWS);
            records.setField(keyId, reader, ((long) number << Integer.SIZE) | slot);
        }
        RingLane[] lanes = store.getLanes();
        decoded.reset(CHUNK_ROWS, lanes.length > 1);
        Objects.requireNonNull(chunks).readChunk(keyId, number, decoded);
        for (int lane = 0; lane < lanes.length; lane++) {
            lanes[lane].storeWords(decoded.getLane(lane), 0, slot, CHUNK_ROWS);
        }
        return slot;
    }
}
