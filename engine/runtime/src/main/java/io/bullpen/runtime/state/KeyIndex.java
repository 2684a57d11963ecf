package io.bullpen.runtime.state;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keys on the heap, as columns by ID and as a hash table. It only grows. */
final class KeyIndex {
    private static final int INITIAL_SLOT_COUNT = 16;
    private static final int PREFETCHED_SLOT_COUNT = 512;

    /** A smaller table is at most one eighth full, because there a collision costs more than a cache line. */
    private static final int MIN_HALF_FULL_SLOT_COUNT = 1 << 13;

    private final KeyColumn[] columns;
    private final IntSupplier idAllocator;
    private final DigitIndex digitIndex;

    /** Open-addressed table of (32 hash bits, ID + 1), in which 0 is an empty slot. */
    private long[] slots = new long[INITIAL_SLOT_COUNT];

    private long[] hashes = {};
    private int keyCount;

    /** For a single string column, the ID of each code. Is null while they are equal. */
    private int @Nullable [] idsByCode;

    /** {@code idAllocator} returns the ID of each new key. The inputs of a {@code shared} index may have different dictionaries. */
    KeyIndex(List<SqlType> types, boolean shared, IntSupplier idAllocator) {
        this.idAllocator = idAllocator;
        columns = types.stream().map(KeyColumn::new).toArray(KeyColumn[]::new);
        digitIndex = new DigitIndex(columns);
        if (shared) {
            streamInterners().forEach(StringInterner::cacheAllSources);
        }
    }

    int countKeys() {
        return keyCount;
    }

    void internKeys(Vector[] keys, int rowCount, int[] keyIds) {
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

    Vector getColumn(int columnIndex) {
        return columns[columnIndex].getStored();
    }

    Vector[] listColumns() {
        return Arrays.stream(columns).map(KeyColumn::getStored).toArray(Vector[]::new);
    }

    Vector[] gatherRows(Vector[] keys, int[] rows, int rowCount) {
        Vector[] gathered = new Vector[columns.length];
        for (int i = 0; i < gathered.length; i++) {
            gathered[i] = new Vector(getColumn(i).getType());
            gathered[i].gather(keys[i], rows, rowCount);
        }
        return gathered;
    }

    boolean hasFullDictionary() {
        for (KeyColumn column : columns) {
            StringInterner interner = column.getInterner();
            if (interner != null && interner.getDictionary().isFull()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the memory that grows with the keys, and so would be freed with them. */
    long getKeyBytes() {
        long byteCount = (long) slots.length * Long.BYTES
                + digitIndex.getRetainedBytes()
                + (idsByCode == null ? 0 : (long) idsByCode.length * Integer.BYTES);
        for (KeyColumn column : columns) {
            byteCount += column.getKeyBytes();
        }
        return byteCount;
    }

    long getRetainedBytes() {
        long byteCount = getKeyBytes() + (long) hashes.length * Long.BYTES;
        for (KeyColumn column : columns) {
            StringInterner interner = column.getInterner();
            byteCount += interner == null ? 0 : interner.getCacheBytes();
        }
        return byteCount;
    }

    private Stream<StringInterner> streamInterners() {
        return Arrays.stream(columns).flatMap(column -> Stream.ofNullable(column.getInterner()));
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
        int code = keyCount++;
        int id = idAllocator.getAsInt();
        Vector stored = getColumn(0);
        stored.ensureCapacity(id + 1);
        stored.getWords()[id] = code;
        stored.setMark(id, mark);
        if (id != code || idsByCode != null) {
            idsByCode =
                    IntArrays.grow(idsByCode == null ? IntStream.range(0, code).toArray() : idsByCode, code + 1);
            idsByCode[code] = id;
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
        if (keyCount * (slots.length < MIN_HALF_FULL_SLOT_COUNT ? 8 : 2) >= slots.length) {
            long[] entries = slots;
            slots = new long[entries.length * 2];
            for (long entry : entries) {
                if (entry != 0) {
                    insertEntry(entry);
                }
            }
        }
        int id = idAllocator.getAsInt();
        keyCount++;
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
