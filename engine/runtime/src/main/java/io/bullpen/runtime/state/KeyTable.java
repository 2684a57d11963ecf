package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns dense IDs to distinct keys, in order of first appearance, and first those that {@link #retainIds} has freed. A key has any number of columns; with none, every
 * row has the ID 0. Values are equal if their bits are, and NULL equals NULL. The table copies what it stores, so IDs
 * stay valid when an input dictionary is replaced.
 */
public final class KeyTable {
    private static final int INITIAL_SLOT_COUNT = 16;
    private static final int PREFETCHED_SLOT_COUNT = 512;

    /** A smaller table is at most one eighth full, because there a collision costs more than a cache line. */
    private static final int MIN_HALF_FULL_SLOT_COUNT = 1 << 13;

    private final List<SqlType> types;
    private final KeyColumn[] columns;

    /** Open-addressed table of (32 hash bits, ID + 1), in which 0 is an empty slot. */
    private long[] slots = new long[INITIAL_SLOT_COUNT];

    private DigitIndex digitIndex;
    private long[] hashes = {};
    private int size;
    private int keyCount;
    private int sweepCount;
    private boolean shared;

    /** The IDs that the next keys get, last first. */
    private final IntArrayList freeIds = new IntArrayList(0);

    /** The IDs below {@link #size} that have no key. */
    private final BitSet unusedIds = new BitSet(0);

    /** For a single string column, the ID of each code. Is null while they are equal. */
    private int @Nullable [] idsByCode;

    /** The IDs of the keys that no {@link KeyJournal} has yet, or null if there is no journal. */
    private @Nullable IntArrayList newIds;

    public KeyTable(List<SqlType> types) {
        this.types = List.copyOf(types);
        columns = types.stream().map(KeyColumn::new).toArray(KeyColumn[]::new);
        digitIndex = new DigitIndex(columns);
    }

    /** Returns a table for several users, whose inputs may have different dictionaries. */
    public static KeyTable createShared(List<SqlType> types) {
        KeyTable table = new KeyTable(types);
        table.shared = true;
        table.clear();
        return table;
    }

    public List<SqlType> getTypes() {
        return types;
    }

    /** Returns a limit above all IDs. */
    public int size() {
        return size;
    }

    public int countKeys() {
        return keyCount;
    }

    /** Returns the IDs that have a key, in ascending order. */
    public int[] listIds() {
        return IntStream.range(0, size).filter(id -> !unusedIds.get(id)).toArray();
    }

    /** Returns a number that changes with each {@link #retainIds}, after which cached IDs and columns are stale. */
    public int getSweepCount() {
        return sweepCount;
    }

    /** Removes the keys whose bits in {@code liveIds} are not set, and frees their memory. The others keep their IDs. */
    public void retainIds(BitSet liveIds) {
        int[] ids =
                liveIds.stream().filter(id -> id < size && !unusedIds.get(id)).toArray();
        Vector[] previous = listColumns();
        clear();
        restoreColumns(previous, ids);
        sweepCount++;
    }

    /** Gives an empty table the keys that {@code ids} have in {@code source}, with those IDs. */
    void restoreKeys(KeyTable source, int[] ids) {
        restoreColumns(source.listColumns(), ids);
    }

    /** Adds distinct new {@code keys} with the given IDs. {@link #finishRestore} follows the last call. */
    void restoreKeys(Vector[] keys, int[] ids) {
        for (int i = ids.length - 1; i >= 0; i--) {
            freeIds.add(ids[i]);
        }
        internKeys(keys, ids.length, new int[ids.length]);
    }

    void finishRestore() {
        for (int id = unusedIds.length() - 1; id >= 0; id = unusedIds.previousSetBit(id - 1)) {
            freeIds.add(id);
        }
    }

    /** Returns the list to which the IDs of new keys are added from now on. */
    IntArrayList trackNewIds() {
        if (newIds == null) {
            newIds = new IntArrayList(0);
        }
        return newIds;
    }

    /** Writes the ID of each row's key to {@code keyIds}, and adds the keys that are new. */
    public void internKeys(Vector[] keys, int rowCount, int[] keyIds) {
        StringInterner interner = columns.length == 1 ? columns[0].getInterner() : null;
        if (interner != null) {
            internStrings(interner, keys[0], rowCount, keyIds);
        } else if (columns.length == 0 && keyCount == 1) {
            Arrays.fill(keyIds, 0, rowCount, 0);
        } else if (digitIndex.tryFindIds(keys, rowCount, keyCount, keyIds)) {
            internUnknownRows(keys, rowCount, keyIds);
        } else {
            internRows(keys, rowCount, keyIds);
        }
    }

    /** Returns a read-only key column whose row index is the key ID. It is valid until keys are removed. */
    public Vector getColumn(int columnIndex) {
        return columns[columnIndex].getStored();
    }

    /** Returns new vectors that hold the given keys. */
    public Vector[] gatherKeys(int[] keyIds, int keyCount) {
        return gatherRows(listColumns(), keyIds, keyCount);
    }

    /** Returns new vectors that hold the given rows of {@code keys}, which have the types of this table. */
    public Vector[] gatherRows(Vector[] keys, int[] rows, int rowCount) {
        Vector[] gathered = createVectors();
        for (int i = 0; i < gathered.length; i++) {
            gathered[i].gather(keys[i], rows, rowCount);
        }
        return gathered;
    }

    /** Writes the values of the given keys. The caller records {@code keyCount}. */
    public void writeKeys(ByteWriter target, int[] keyIds, int keyCount) {
        for (KeyColumn column : columns) {
            VectorCodec.writeRows(target, column.getStored(), keyIds, keyCount);
        }
    }

    /** Reads what {@link #writeKeys} wrote into new vectors, without adding the keys. */
    public Vector[] readKeys(ByteReader source, int keyCount) {
        Vector[] keys = createVectors();
        for (Vector key : keys) {
            VectorCodec.readRows(source, key, keyCount);
        }
        return keys;
    }

    /** Removes all but the given distinct keys and frees their memory. The key {@code keyIds[i]} gets the ID i. */
    public void retainKeys(int[] keyIds, int keyCount) {
        Vector[] retained = gatherKeys(keyIds, keyCount);
        clear();
        internKeys(retained, keyCount, new int[keyCount]);
    }

    /** Removes all keys and frees their memory. */
    public void clear() {
        Arrays.setAll(columns, i -> new KeyColumn(types.get(i)));
        slots = new long[INITIAL_SLOT_COUNT];
        digitIndex = new DigitIndex(columns);
        size = 0;
        keyCount = 0;
        freeIds.clear();
        unusedIds.clear();
        idsByCode = null;
        if (newIds != null) {
            newIds.clear();
        }
        if (shared) {
            Arrays.stream(columns)
                    .flatMap(column -> Stream.ofNullable(column.getInterner()))
                    .forEach(StringInterner::cacheAllSources);
        }
    }

    public boolean hasFullDictionary() {
        for (KeyColumn column : columns) {
            StringInterner interner = column.getInterner();
            if (interner != null && interner.getDictionary().isFull()) {
                return true;
            }
        }
        return false;
    }

    public long getRetainedBytes() {
        long byteCount = ((long) slots.length + hashes.length) * Long.BYTES + digitIndex.getRetainedBytes();
        byteCount += ((long) freeIds.elements().length + (idsByCode == null ? 0 : idsByCode.length)) * Integer.BYTES;
        for (KeyColumn column : columns) {
            byteCount += column.getRetainedBytes();
        }
        return byteCount;
    }

    private Vector[] createVectors() {
        return types.stream().map(Vector::new).toArray(Vector[]::new);
    }

    private Vector[] listColumns() {
        return Arrays.stream(columns).map(KeyColumn::getStored).toArray(Vector[]::new);
    }

    private void restoreColumns(Vector[] source, int[] ids) {
        for (int start = 0; start < ids.length; start += Vector.BATCH_CAPACITY) {
            int[] batch = Arrays.copyOfRange(ids, start, Math.min(start + Vector.BATCH_CAPACITY, ids.length));
            restoreKeys(gatherRows(source, batch, batch.length), batch);
        }
        finishRestore();
    }

    /** The codes of a single string column are already dense, so they serve as the IDs until one is reused. */
    private void internStrings(StringInterner interner, Vector strings, int rowCount, int[] keyIds) {
        interner.internStrings(strings, rowCount, keyIds);
        for (int row = 0; keyCount < interner.getDictionary().size(); row++) {
            if (keyIds[row] == keyCount) {
                addString(strings.getMark(row));
            }
        }
        int[] ids = idsByCode;
        for (int row = 0; ids != null && row < rowCount; row++) {
            keyIds[row] = ids[keyIds[row]];
        }
    }

    private void addString(byte mark) {
        int code = keyCount;
        int id = allocateId();
        Vector stored = getColumn(0);
        stored.ensureCapacity(size);
        stored.getWords()[id] = code;
        stored.setMark(id, mark);
        if (id != code || idsByCode != null) {
            idsByCode =
                    IntArrays.grow(idsByCode == null ? IntStream.range(0, code).toArray() : idsByCode, code + 1);
            idsByCode[code] = id;
        }
    }

    private int allocateId() {
        int id = freeIds.isEmpty() ? size : freeIds.popInt();
        if (id < size) {
            unusedIds.clear(id);
        } else {
            unusedIds.set(size, id);
            size = id + 1;
        }
        keyCount++;
        if (newIds != null) {
            newIds.add(id);
        }
        return id;
    }

    /** Interns the rows whose element of {@code keyIds} is negative, and adds them to {@code digitIndex}. */
    private void internUnknownRows(Vector[] keys, int rowCount, int[] keyIds) {
        int unknownCount = 0;
        for (int row = 0; row < rowCount; row++) {
            unknownCount += keyIds[row] >>> 31;
        }
        if (unknownCount == 0) {
            return;
        }
        int[] rows = new int[unknownCount];
        for (int row = 0, i = 0; i < unknownCount; row++) {
            rows[i] = row;
            i += keyIds[row] >>> 31;
        }
        int[] unknownIds = new int[unknownCount];
        internRows(gatherRows(keys, rows, unknownCount), unknownCount, unknownIds);
        for (int i = 0; i < unknownCount; i++) {
            keyIds[rows[i]] = unknownIds[i];
            digitIndex.storeId(rows[i], unknownIds[i]);
        }
    }

    private void internRows(Vector[] keys, int rowCount, int[] keyIds) {
        if (hashes.length < rowCount) {
            hashes = new long[Math.max(rowCount, hashes.length * 2)];
        }
        Arrays.fill(hashes, 0, rowCount, 0);
        for (int i = 0; i < columns.length; i++) {
            columns[i].hashInput(keys[i], rowCount, hashes, keyIds);
        }
        findCandidates(rowCount, keyIds);
        for (KeyColumn column : columns) {
            column.confirmCandidates(keyIds, rowCount);
        }
        for (int row = 0; row < rowCount; row++) {
            if (keyIds[row] < 0) {
                keyIds[row] = internRow(row, (int) hashes[row]);
            }
        }
    }

    /**
     * Writes the first ID with each row's hash, or -1. The first loop has no branch, so its cache misses overlap, and
     * the second finds its slots in the cache. Neither reads a stored key.
     */
    private void findCandidates(int rowCount, int[] keyIds) {
        int mask = slots.length - 1;
        for (int start = 0; start < rowCount; start += PREFETCHED_SLOT_COUNT) {
            int end = Math.min(start + PREFETCHED_SLOT_COUNT, rowCount);
            for (int row = start; row < end; row++) {
                keyIds[row] = getHash(slots[(int) hashes[row] & mask]);
            }
            for (int row = start; row < end; row++) {
                int hash = (int) hashes[row];
                int slot = hash & mask;
                for (int slotHash = keyIds[row];
                        slotHash != hash && slots[slot] != 0;
                        slotHash = getHash(slots[slot])) {
                    slot = (slot + 1) & mask;
                }
                keyIds[row] = (int) slots[slot] - 1;
            }
        }
    }

    private int internRow(int row, int hash) {
        int mask = slots.length - 1;
        for (int slot = hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
            int keyId = (int) slots[slot] - 1;
            if (getHash(slots[slot]) == hash && matchesInput(row, keyId)) {
                return keyId;
            }
        }
        return addKey(row, hash);
    }

    private boolean matchesInput(int row, int keyId) {
        for (KeyColumn column : columns) {
            if (!column.matchesInput(row, keyId)) {
                return false;
            }
        }
        return true;
    }

    private int addKey(int row, int hash) {
        if (keyCount * (slots.length < MIN_HALF_FULL_SLOT_COUNT ? 8 : 2) >= slots.length) {
            long[] entries = slots;
            slots = new long[entries.length * 2];
            for (long entry : entries) {
                if (entry != 0) {
                    insertEntry(entry);
                }
            }
        }
        int id = allocateId();
        for (KeyColumn column : columns) {
            column.storeInput(row, id);
        }
        insertEntry(((long) hash << Integer.SIZE) | (id + 1L));
        return id;
    }

    private void insertEntry(long entry) {
        int mask = slots.length - 1;
        int slot = getHash(entry) & mask;
        while (slots[slot] != 0) {
            slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
    }

    private static int getHash(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}
