package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.state.RecordTable;
import java.util.BitSet;
import java.util.function.Consumer;

/** A part of a group's stored state, with at most one record per key. No method may be called during a tile. */
public interface KeyedStructure {
    RecordTable getRecords();

    default long getLiveBytes() {
        return getRecords().getLiveBytes();
    }

    /** Returns the heap that {@link #clearCache} frees. */
    default long getCacheBytes() {
        return 0;
    }

    default void clearCache() {}

    /** Sets the bit of each key that has state. */
    default void markKeys(BitSet keyIds) {
        getRecords().markIds(keyIds);
    }

    /** Precedes the tiles of a step that ends at {@code endNanos}. */
    default void beginStep(long endNanos) {}

    void removeKey(int keyId);

    /** Passes the state of a key to {@code consumer}, in parts of a bounded size. That may release the addresses of the state. */
    void exportKey(int keyId, Consumer<ByteSlice> consumer);

    /** Adds a part that the same structure of another state has exported, as if its rows followed those of the key. */
    void importPart(int keyId, ByteReader part);

    /** Returns true if {@link #sweepKey} may free memory. */
    default boolean needsSweep() {
        return false;
    }

    /** Returns true if {@link #sweepKey} would free many pages by moving what they still have. */
    default boolean isFragmented() {
        return false;
    }

    /** Discards what no later row of the key can need. {@code record} is the address at which its record can be read. */
    default void sweepKey(int keyId, long record) {}

    /** Sets the bits of the strings to which the structure refers by ID. */
    default void markStrings(BitSet stringIds) {}
}
