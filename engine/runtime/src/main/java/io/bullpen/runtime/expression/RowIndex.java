package io.bullpen.runtime.expression;

import io.bullpen.data.Hashing;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** A hash index of the rows of immutable key columns. Strings match by value, whatever their dictionaries. */
public final class RowIndex {
    public static final int NO_MATCH = -1;

    /** In a short list, nearly every miss then finds an empty slot, which makes that branch predictable. */
    private static final int MIN_SLOT_COUNT = 512;

    private final Vector[] keys;

    /** True if there is one key column, whose values are equal exactly if their words are. */
    private final boolean hasWordKey;

    private final long[] keyHashes;
    /** An open-addressed table of row indexes, at most a quarter full so that most misses end at the first slot. */
    private final int[] slots;

    private long[] probeHashes = {};

    /** Indexes {@code keys}, which have no marks. */
    public RowIndex(Vector[] keys, int rowCount) {
        this.keys = keys;
        keyHashes = new long[rowCount];
        hasWordKey = keys.length == 1
                && keys[0].getType().kind() != TypeKind.VARCHAR
                && keys[0].getType().kind() != TypeKind.DECIMAL;
        Hashing.hashRows(keys, rowCount, keyHashes);
        slots = new int[Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(rowCount + 1) * 8)];
        Arrays.fill(slots, NO_MATCH);
        for (int row = 0; row < rowCount; row++) {
            slots[hasWordKey ? findWordSlot(keys[0].getWords()[row]) : findSlot(keys, row, keyHashes[row])] = row;
        }
    }

    /** Writes to {@code matches} the indexed row that equals each row of {@code probes}, or NO_MATCH. */
    public void findRows(Vector[] probes, int rowCount, int[] matches) {
        if (hasWordKey) {
            Vector probe = probes[0];
            for (int row = 0; row < rowCount; row++) {
                matches[row] =
                        probe.getMark(row) == Vector.PRESENT ? slots[findWordSlot(probe.getWords()[row])] : NO_MATCH;
            }
            return;
        }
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

    private int findWordSlot(long word) {
        long[] words = keys[0].getWords();
        int mask = slots.length - 1;
        int slot = (int) Hashing.mixWord(word) & mask;
        while (slots[slot] != NO_MATCH && words[slots[slot]] != word) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }
}
