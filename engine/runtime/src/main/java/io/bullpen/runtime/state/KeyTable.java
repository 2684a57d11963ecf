package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Assigns dense IDs to distinct keys, in order of first appearance. A key has any number of columns; with none, every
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

    public KeyTable(List<SqlType> types) {
        this.types = List.copyOf(types);
        columns = types.stream().map(KeyColumn::new).toArray(KeyColumn[]::new);
        digitIndex = new DigitIndex(columns);
    }

    /** Returns a table for several users, whose inputs may have different dictionaries. */
    public static KeyTable createShared(List<SqlType> types) {
        KeyTable table = new KeyTable(types);
        Arrays.stream(table.columns)
                .flatMap(column -> Stream.ofNullable(column.getInterner()))
                .forEach(StringInterner::cacheAllSources);
        return table;
    }

    public int size() {
        return size;
    }

    /** Writes the ID of each row's key to {@code keyIds}, and adds the keys that are new. */
    public void internKeys(Vector[] keys, int rowCount, int[] keyIds) {
        StringInterner interner = columns.length == 1 ? columns[0].getInterner() : null;
        if (interner != null) {
            internStrings(interner, keys[0], rowCount, keyIds);
        } else if (columns.length == 0 && size == 1) {
            Arrays.fill(keyIds, 0, rowCount, 0);
        } else if (digitIndex.tryFindIds(keys, rowCount, size, keyIds)) {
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
        return gatherRows(Arrays.stream(columns).map(KeyColumn::getStored).toArray(Vector[]::new), keyIds, keyCount);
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
    }

    /** Frees the strings of a table that is no longer used, also for the vectors that were gathered from it. */
    public void discardStrings() {
        Arrays.stream(columns)
                .flatMap(column -> Stream.ofNullable(column.getInterner()))
                .forEach(interner -> interner.getDictionary().discardEntries());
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
        for (KeyColumn column : columns) {
            byteCount += column.getRetainedBytes();
        }
        return byteCount;
    }

    private Vector[] createVectors() {
        return types.stream().map(Vector::new).toArray(Vector[]::new);
    }

    /** The codes of a single string column are already dense, so they serve as the IDs. */
    private void internStrings(StringInterner interner, Vector strings, int rowCount, int[] keyIds) {
        interner.internStrings(strings, rowCount, keyIds);
        int newSize = interner.getDictionary().size();
        Vector stored = getColumn(0);
        stored.ensureCapacity(newSize);
        for (int row = 0; size < newSize; row++) {
            if (keyIds[row] == size) {
                stored.getWords()[size] = size;
                stored.setMark(size, strings.getMark(row));
                size++;
            }
        }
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
        if (size * (slots.length < MIN_HALF_FULL_SLOT_COUNT ? 8 : 2) >= slots.length) {
            long[] entries = slots;
            slots = new long[entries.length * 2];
            for (long entry : entries) {
                if (entry != 0) {
                    insertEntry(entry);
                }
            }
        }
        for (KeyColumn column : columns) {
            column.storeInput(row, size);
        }
        insertEntry(((long) hash << Integer.SIZE) | (size + 1L));
        return size++;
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
