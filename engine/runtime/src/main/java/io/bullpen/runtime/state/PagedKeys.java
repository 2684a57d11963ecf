package io.bullpen.runtime.state;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.SqlType;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.state.HashIndex;
import io.bullpen.state.StateSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the keys of a table that is too large for the heap. They are in {@link KeyRecords}, whose pages can be evicted, and
 * a {@link HashIndex} of about 16 bytes per key finds them. The heap has only the recent ones.
 */
final class PagedKeys {
    private static final int MAX_DICTIONARY_BYTES = 1 << 20;
    private static final int DICTIONARY_DIVISOR = 128;
    private static final int HASHED_KEYS_PER_BATCH = 1024;

    private final List<SqlType> types;
    private final StateSpace space;
    private final KeyRecords records;
    private final KeyIds ids;
    private final HashIndex index;

    /** The dictionaries of gathered keys. They last for several batches, so that consumers can cache results by code. */
    private final @Nullable StringDictionary[] dictionaries;

    private KeyIndex cache;

    /** The ID in the table for each of {@link #cache}. */
    private IntArrayList idsByCacheId = new IntArrayList();

    /** {@code records} has all of {@code ids}, and is alone in {@code space}. */
    PagedKeys(List<SqlType> types, StateSpace space, KeyRecords records, KeyIds ids) {
        this.types = types;
        this.space = space;
        this.records = records;
        this.ids = ids;
        dictionaries = new StringDictionary[types.size()];
        cache = createCache();
        index = space.getHashIndex();
        int[] allIds = ids.listIds();
        index.reserveIds(allIds.length);
        for (int start = 0; start < allIds.length; start += HASHED_KEYS_PER_BATCH) {
            int[] batch = Arrays.copyOfRange(allIds, start, Math.min(start + HASHED_KEYS_PER_BATCH, allIds.length));
            index.addIds(records.hashRecords(batch), batch);
            space.releaseAddresses();
        }
    }

    KeyIndex getCache() {
        return cache;
    }

    void clearCache() {
        cache = createCache();
        idsByCacheId = new IntArrayList();
    }

    long getRetainedBytes() {
        long byteCount = cache.getRetainedBytes() + (long) idsByCacheId.elements().length * Integer.BYTES;
        for (StringDictionary dictionary : dictionaries) {
            byteCount += dictionary == null ? 0 : dictionary.getRetainedBytes();
        }
        return byteCount;
    }

    void internKeys(Vector[] keys, int rowCount, int[] keyIds) {
        int firstMiss = idsByCacheId.size();
        cache.internKeys(keys, rowCount, keyIds);
        if (idsByCacheId.size() > firstMiss) {
            try {
                resolveMisses(firstMiss);
                space.releaseAddresses();
            } finally {
                space.abandonAddresses();
            }
        }
        int[] tableIds = idsByCacheId.elements();
        for (int row = 0; row < rowCount; row++) {
            keyIds[row] = tableIds[keyIds[row]];
        }
    }

    /** Replaces the rows of {@code keys} by the keys of {@code keyIds}. */
    void gatherKeys(int[] keyIds, int keyCount, Vector[] keys) {
        for (int i = 0; i < keys.length; i++) {
            if (types.get(i).kind() == TypeKind.VARCHAR) {
                keys[i].setDictionary(Objects.requireNonNullElseGet(dictionaries[i], StringDictionary::new));
            }
        }
        try {
            records.readKeys(keyIds, keyCount, keys);
            space.releaseAddresses();
        } finally {
            space.abandonAddresses();
        }
        long maxBytes = Math.min(
                MAX_DICTIONARY_BYTES, space.getStore().getReservation().getThreadShareBytes() / DICTIONARY_DIVISOR);
        for (int i = 0; i < keys.length; i++) {
            boolean kept = types.get(i).kind() == TypeKind.VARCHAR
                    && !keys[i].getDictionary().exceeds(maxBytes);
            dictionaries[i] = kept ? keys[i].getDictionary() : null;
        }
    }

    /** Removes the keys of the distinct {@code keyIds}. */
    void removeKeys(int[] keyIds) {
        for (int start = 0; start < keyIds.length; start += HASHED_KEYS_PER_BATCH) {
            int[] batch = Arrays.copyOfRange(keyIds, start, Math.min(start + HASHED_KEYS_PER_BATCH, keyIds.length));
            int[] hashes = records.hashRecords(batch);
            index.prefetchSlots(hashes, hashes.length);
            for (int i = 0; i < batch.length; i++) {
                index.removeId(hashes[i], batch[i]);
                records.removeRecord(batch[i]);
                ids.freeId(batch[i]);
            }
            space.releaseAddresses();
        }
        clearCache();
    }

    /** Follows the removal of IDs. */
    void removeUnusedKeys() {
        index.retainIds(ids::isUsed);
        clearCache();
    }

    void close() {
        index.clear();
    }

    private KeyIndex createCache() {
        return new KeyIndex(
                types,
                /* shared= */ true,
                () -> {
                    idsByCacheId.add(HashIndex.NOT_FOUND);
                    return idsByCacheId.size() - 1;
                });
    }

    /** Finds or adds the keys of the cache from {@code firstMiss} on, which are distinct. Their records are read as one batch. */
    private void resolveMisses(int firstMiss) {
        Vector[] cached = cache.listColumns();
        int[] hashes = new int[idsByCacheId.size() - firstMiss];
        Arrays.setAll(hashes, i -> KeyRecords.hashRecord(records.encodeKey(cached, firstMiss + i)));
        int[] candidates = new int[hashes.length];
        index.findFirstIds(hashes, hashes.length, candidates);
        int[] knownIds = Arrays.stream(candidates).filter(id -> id >= 0).toArray();
        long[] addresses = records.locateRecords(knownIds, knownIds.length);
        for (int i = 0, known = 0; i < hashes.length; i++) {
            ByteSlice record = records.encodeKey(cached, firstMiss + i);
            int id = candidates[i];
            if (id >= 0 && !records.hasRecord(id, addresses[known++], record)) {
                id = index.findId(hashes[i], other -> records.hasRecord(other, record));
            }
            if (id < 0) {
                id = ids.allocateId();
                records.writeRecord(id, record);
                index.addId(hashes[i], id);
            }
            idsByCacheId.set(firstMiss + i, id);
        }
    }
}
