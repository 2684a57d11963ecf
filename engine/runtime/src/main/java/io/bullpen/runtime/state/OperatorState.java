package io.bullpen.runtime.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlType;
import io.bullpen.state.EntryLog;
import io.bullpen.state.RecordArray;
import io.bullpen.state.RecordTable;
import io.bullpen.state.StateFreezer;
import io.bullpen.state.StateSpace;
import io.bullpen.state.StateStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Everything of one operator that a checkpoint stores: a header, a key table and named structures. One thread at a time uses it. */
public final class OperatorState implements AutoCloseable {
    private final StateSpace space;
    private final Map<String, KeyTable> valueTables = new LinkedHashMap<>();
    private final Map<String, Object> caches = new HashMap<>();
    private final Set<String> unopenedNames = new HashSet<>();
    private StoredKeys keys;
    private ByteSlice header;
    private @Nullable StateSpace cacheSpace;

    /** Takes over a reference to each of {@code keys} and {@code space}. */
    public OperatorState(StoredKeys keys, StateSpace space, ByteSlice header) {
        this.keys = keys;
        this.space = space;
        this.header = header;
    }

    /** Returns a new state with a key table of its own. */
    public static OperatorState create(StateStore store, List<SqlType> keyTypes) {
        return new OperatorState(new StoredKeys(store.createSpace(), keyTypes), store.createSpace(), ByteSlice.EMPTY);
    }

    /** Is {@link #create} in a store of its own, with unlimited memory. */
    public static OperatorState createForTest(List<SqlType> keyTypes) {
        return create(StateStore.createUnlimited(), keyTypes);
    }

    public StateStore getStore() {
        return space.getStore();
    }

    /** Returns what the last user wrote, which is empty for a new state. */
    public ByteSlice getHeader() {
        return header;
    }

    public void setHeader(ByteSlice header) {
        this.header = header;
    }

    /** Returns the key table, which other operators may share. */
    public KeyTable getKeys() {
        return keys.getTable();
    }

    public StoredKeys getStoredKeys() {
        return keys;
    }

    /** Takes over a reference to a {@linkplain StoredKeys#copyKeys copy} of the key table, while no operator uses this state. */
    public void replaceKeys(StoredKeys copy) {
        keys.close();
        keys = copy;
    }

    public RecordTable openTable(String name) {
        return space.openTable(name);
    }

    public RecordArray openArray(String name, int recordBytes) {
        return space.openArray(name, recordBytes);
    }

    public EntryLog openLog(String name) {
        return space.openLog(name);
    }

    /** Returns a table of this operator alone, which gives values stable IDs. Its user frees them with {@link KeyTable#retainIds}. */
    public KeyTable openValueTable(String name, List<SqlType> types) {
        RecordTable records = space.openTable(name);
        unopenedNames.remove(name);
        return valueTables.computeIfAbsent(name, _ -> {
            KeyTable table = new KeyTable(types, /* shared= */ true, new KeyRecords(records));
            table.loadKeys();
            return table;
        });
    }

    /**
     * Returns an object on the heap that lasts as long as a structure would in this process, and is part of no checkpoint. Its user
     * counts its memory. {@code name} must determine its class.
     */
    @SuppressWarnings("unchecked")
    public <T> T openCache(String name, Supplier<T> factory) {
        unopenedNames.remove(name);
        return (T) caches.computeIfAbsent(name, _ -> factory.get());
    }

    /** Returns a table that is part of no checkpoint, and so is empty after a restore. It otherwise lasts as long as any structure. */
    public RecordTable openCacheTable(String name) {
        if (cacheSpace == null) {
            cacheSpace = getStore().createTransientSpace();
        }
        return cacheSpace.openTable(name);
    }

    public boolean hasStructure(String name) {
        return space.hasStructure(name);
    }

    /** Invalidates all addresses in the structures, whose pages can then be evicted. */
    public void releaseAddresses() {
        forEachSpace(StateSpace::releaseAddresses);
    }

    /** Is {@link #releaseAddresses} after a failure. It throws nothing. */
    public void abandonAddresses() {
        forEachSpace(StateSpace::abandonAddresses);
    }

    /** Starts to record which structures are opened. */
    public void markStructuresUnopened() {
        forEachSpace(StateSpace::markStructuresUnopened);
        unopenedNames.addAll(valueTables.keySet());
        unopenedNames.addAll(caches.keySet());
    }

    /** Deletes the structures that have not been opened since {@link #markStructuresUnopened}. */
    public void dropUnopenedStructures() {
        forEachSpace(StateSpace::dropUnopenedStructures);
        valueTables.keySet().removeAll(unopenedNames);
        caches.keySet().removeAll(unopenedNames);
        unopenedNames.clear();
    }

    /** Does the work of {@link #freezeSpaces} that fits the current part of {@code freezer}, and returns true if none remains. */
    public boolean tryFreezeSpaces(StateFreezer freezer) {
        writeNewKeys();
        return freezer.tryFreezeSpace(keys.getSpace()) && freezer.tryFreezeSpace(space);
    }

    /** Returns the directory of two spaces: that of the key table, and that of the structures. */
    public ByteSlice freezeSpaces(StateFreezer freezer) {
        writeNewKeys();
        return freezer.freezeSpaces(List.of(keys.getSpace(), space));
    }

    /** Returns the size of the structures, in memory and on disk. */
    public long getLiveBytes() {
        return space.getLiveBytes() + (cacheSpace == null ? 0 : cacheSpace.getLiveBytes());
    }

    /** Returns the part of {@link #getLiveBytes} that cannot be evicted. */
    public long getPinnedBytes() {
        return space.getPinnedBytes() + (cacheSpace == null ? 0 : cacheSpace.getPinnedBytes());
    }

    /** Returns the heap of the value tables. */
    public long getHeapBytes() {
        long byteCount = 0;
        for (KeyTable table : valueTables.values()) {
            byteCount += table.getRetainedBytes();
        }
        return byteCount;
    }

    @Override
    public void close() {
        forEachSpace(StateSpace::close);
        keys.close();
    }

    private void writeNewKeys() {
        keys.writeNewKeys();
        valueTables.values().forEach(KeyTable::writeNewKeys);
    }

    private void forEachSpace(Consumer<StateSpace> action) {
        action.accept(space);
        if (cacheSpace != null) {
            action.accept(cacheSpace);
        }
    }
}
