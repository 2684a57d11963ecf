package io.bullpen.runtime.expression;

import io.bullpen.data.Hashing;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A hash index of the rows of immutable key columns. Strings match by value, whatever their dictionaries. */
public final class RowIndex {
    public static final int NO_MATCH = -1;

    private final Vector[] keys;
    private final long[] keyHashes;
    /** An open-addressed table of row indexes, at most a quarter full so that most misses end at the first slot. */
    private final int[] slots;

    private long[] probeHashes = {};

    /** Indexes {@code keys}, which have no marks. */
    public RowIndex(Vector[] keys, int rowCount) {
        this.keys = keys;
        keyHashes = new long[rowCount];
        Hashing.hashRows(keys, rowCount, keyHashes);
        slots = new int[Integer.highestOneBit(rowCount + 1) * 8];
        Arrays.fill(slots, NO_MATCH);
        for (int row = 0; row < rowCount; row++) {
            slots[findSlot(keys, row, keyHashes[row])] = row;
        }
    }

    /** Writes to {@code matches} the indexed row that equals each row of {@code probes}, or NO_MATCH. */
    public void findRows(Vector[] probes, int rowCount, int[] matches) {
        probeHashes = LongArrays.grow(probeHashes, rowCount, 0);
        Hashing.hashRows(probes, rowCount, probeHashes);
        for (int row = 0; row < rowCount; row++) {
            matches[row] = slots[findSlot(probes, row, probeHashes[row])];
        }
    }

    private int findSlot(Vector[] probes, int row, long hash) {
        int mask = slots.length - 1;
        for (int slot = (int) hash & mask; ; slot = (slot + 1) & mask) {
            int candidate = slots[slot];
            if (candidate == NO_MATCH
                    || (keyHashes[candidate] == hash && VectorRows.areRowsEqual(keys, candidate, probes, row))) {
                return slot;
            }
        }
    }
}
