package io.bullpen.runtime.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.state.StateSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives each distinct key the lowest free ID, in order of first appearance. A key has any number of columns; with none, every
 * row has the ID 0. Values are equal if their bits are, and NULL equals NULL. The table copies what it stores, so IDs
 * stay valid when an input dictionary is replaced.
 *
 * <p>A <em>stored</em> table also has its keys in {@link KeyRecords}, to which it adds the new ones on request. One of
 * {@link StoredKeys} can then leave the heap, and is <em>paged</em>.
 */
public final class KeyTable {
    private static final int KEYS_PER_BATCH = 2048;

    private final List<SqlType> types;
    private final boolean shared;
    private final @Nullable KeyRecords records;
    private final KeyIds ids = new KeyIds();

    /** The IDs of the keys that {@link #records} has yet to get. */
    private final IntArrayList unwrittenIds = new IntArrayList(0);

    /** Is empty while the table is paged. */
    private KeyIndex index;

    private @Nullable PagedKeys pagedKeys;
    private Runnable growthListener = () -> {};
    private int sweepCount;

    public KeyTable(List<SqlType> types) {
        this(types, false, null);
    }

    /** Creates a table with the IDs of {@code records}, for which {@link #loadKeys} or {@link #pageKeys} follows. */
    KeyTable(List<SqlType> types, boolean shared, @Nullable KeyRecords records) {
        this.types = List.copyOf(types);
        this.shared = shared;
        this.records = records;
        index = createIndex();
        if (records != null) {
            ids.setIds(records.readIds());
        }
    }

    /** Returns a table for several users, whose inputs may have different dictionaries. */
    public static KeyTable createShared(List<SqlType> types) {
        return new KeyTable(types, true, null);
    }

    /** Returns new vectors that hold the given rows of {@code keys}, which have the types of this table. */
    public Vector[] gatherRows(Vector[] keys, int[] rows, int rowCount) {
        return index.gatherRows(keys, rows, rowCount);
    }

    public List<SqlType> getTypes() {
        return types;
    }

    /** Returns a limit above all IDs. */
    public int size() {
        return ids.getLimit();
    }

    public int countKeys() {
        return ids.getCount();
    }

    /** Returns the IDs that have a key, in ascending order. */
    public int[] listIds() {
        return ids.listIds();
    }

    /** Returns a number that changes with each {@link #retainIds}, after which cached IDs and columns are stale. */
    public int getSweepCount() {
        return sweepCount;
    }

    /** Writes the ID of each row's key to {@code keyIds}, and adds the keys that are new. */
    public void internKeys(Vector[] keys, int rowCount, int[] keyIds) {
        KeyIndex resident = getResidentKeys();
        int previousCount = resident.countKeys();
        if (pagedKeys == null) {
            index.internKeys(keys, rowCount, keyIds);
        } else {
            pagedKeys.internKeys(keys, rowCount, keyIds);
        }
        if (resident.countKeys() > previousCount) {
            growthListener.run();
        }
    }

    /**
     * Returns a read-only key column whose row index is the key ID. It is valid until keys are removed. The table of an
     * {@link OperatorState#getKeys} may be paged, and so offers only {@link #gatherColumn}.
     */
    public Vector getColumn(int columnIndex) {
        if (pagedKeys != null) {
            throw new IllegalStateException("the %d keys of the table are not on the heap".formatted(countKeys()));
        }
        return index.getColumn(columnIndex);
    }

    /** Replaces the contents of {@code target} by one column of the given keys. Another call may yield another dictionary. */
    public void gatherColumn(int columnIndex, int[] keyIds, int keyCount, Vector target) {
        if (pagedKeys == null) {
            target.gather(index.getColumn(columnIndex), keyIds, keyCount);
        } else {
            Vector[] keys = createVectors();
            keys[columnIndex] = target;
            pagedKeys.gatherKeys(keyIds, keyCount, keys);
        }
    }

    /** Returns new vectors that hold the given keys. */
    public Vector[] gatherKeys(int[] keyIds, int keyCount) {
        if (pagedKeys == null) {
            return gatherRows(index.listColumns(), keyIds, keyCount);
        }
        Vector[] keys = createVectors();
        pagedKeys.gatherKeys(keyIds, keyCount, keys);
        return keys;
    }

    /** Writes the values of the given keys. The caller records {@code keyCount}. */
    public void writeKeys(ByteWriter target, int[] keyIds, int keyCount) {
        for (Vector key : gatherKeys(keyIds, keyCount)) {
            VectorCodec.writeRows(target, key, keyCount);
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

    /** Removes the keys whose bits in {@code liveIds} are not set, and frees their memory. The others keep their IDs. */
    public void retainIds(BitSet liveIds) {
        BitSet retainedIds = ids.copyIds();
        if (records != null) {
            retainedIds.stream().filter(id -> !liveIds.get(id)).forEach(records::removeRecord);
        }
        retainedIds.and(liveIds);
        ids.setIds(retainedIds);
        unwrittenIds.removeIf(id -> !liveIds.get(id));
        if (pagedKeys == null) {
            Vector[] previous = index.listColumns();
            rebuildIndex(batch -> gatherRows(previous, batch, batch.length));
        } else {
            pagedKeys.removeUnusedKeys();
        }
        sweepCount++;
    }

    /** Removes all but the given distinct keys and frees their memory. The key {@code keyIds[i]} gets the ID i. */
    public void retainKeys(int[] keyIds, int keyCount) {
        Vector[] retained = gatherKeys(keyIds, keyCount);
        clear();
        internKeys(retained, keyCount, new int[keyCount]);
    }

    /** Removes all keys and frees their memory. */
    public void clear() {
        retainIds(new BitSet());
    }

    public boolean hasFullDictionary() {
        return index.hasFullDictionary();
    }

    /** Returns the memory on the heap. */
    public long getRetainedBytes() {
        return (pagedKeys == null ? index.getRetainedBytes() : pagedKeys.getRetainedBytes())
                + (long) unwrittenIds.elements().length * Integer.BYTES;
    }

    /** Sets the action that follows each {@link #internKeys} that has added keys to the heap. */
    void setGrowthListener(Runnable listener) {
        growthListener = listener;
    }

    boolean isPaged() {
        return pagedKeys != null;
    }

    /** Returns the keys that are on the heap. */
    KeyIndex getResidentKeys() {
        return pagedKeys == null ? index : pagedKeys.getCache();
    }

    int countUnwrittenKeys() {
        return unwrittenIds.size();
    }

    /** Adds the new keys to the records of a stored table. */
    void writeNewKeys() {
        KeyRecords target = Objects.requireNonNull(records);
        Vector[] columns = index.listColumns();
        unwrittenIds.forEach(id -> target.writeRecord(id, target.encodeKey(columns, id)));
        unwrittenIds.clear();
        unwrittenIds.trim();
    }

    /** Removes the keys of the distinct {@code keyIds} from a paged table, in time that is proportional to their number. */
    void removePagedKeys(int[] keyIds) {
        Objects.requireNonNull(pagedKeys).removeKeys(keyIds);
        sweepCount++;
    }

    /** Frees the heap of a stored table, whose records are alone in {@code space}. */
    void pageKeys(StateSpace space) {
        if (pagedKeys == null) {
            writeNewKeys();
            index = createIndex();
            pagedKeys = new PagedKeys(types, space, Objects.requireNonNull(records), ids);
        } else {
            pagedKeys.clearCache();
        }
    }

    /** Brings all keys of a new or paged table from its records to the heap. */
    void loadKeys() {
        if (pagedKeys != null) {
            pagedKeys.close();
            pagedKeys = null;
        }
        rebuildIndex(batch -> {
            Vector[] keys = createVectors();
            Objects.requireNonNull(records).readKeys(batch, batch.length, keys);
            return keys;
        });
    }

    /** Passes all keys to {@code consumer}, in batches with their IDs. */
    void forEachBatch(BiConsumer<int[], Vector[]> consumer) {
        forEachBatch(batch -> gatherKeys(batch, batch.length), consumer);
    }

    private void forEachBatch(Function<int[], Vector[]> keyReader, BiConsumer<int[], Vector[]> consumer) {
        int[] allIds = listIds();
        for (int start = 0; start < allIds.length; start += KEYS_PER_BATCH) {
            int[] batch = Arrays.copyOfRange(allIds, start, Math.min(start + KEYS_PER_BATCH, allIds.length));
            consumer.accept(batch, keyReader.apply(batch));
        }
    }

    private void rebuildIndex(Function<int[], Vector[]> keyReader) {
        int unwrittenCount = unwrittenIds.size();
        index = createIndex();
        forEachBatch(keyReader, (batch, keys) -> {
            ids.assignIds(batch);
            index.internKeys(keys, batch.length, new int[batch.length]);
            unwrittenIds.size(unwrittenCount);
        });
    }

    private KeyIndex createIndex() {
        return new KeyIndex(types, shared, () -> {
            int id = ids.allocateId();
            if (records != null) {
                unwrittenIds.add(id);
            }
            return id;
        });
    }

    private Vector[] createVectors() {
        return types.stream().map(Vector::new).toArray(Vector[]::new);
    }
}
