package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A direct-mapped cache of the IDs of single-word values. A hit replaces the several passes of a key table. */
final class ValueIdCache {
    private static final int SLOT_BITS = 10;
    private static final int SLOT_COUNT = 1 << SLOT_BITS;
    private static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    private final long[] words = new long[SLOT_COUNT];

    /** Holds the ID plus 1, or 0 in an empty slot. */
    private final int[] entries = new int[SLOT_COUNT];

    private @Nullable StringDictionary dictionary;

    /** Prepares for the words of {@code values}, which are not wide. */
    void beginBatch(Vector values) {
        if (values.getType().kind() == TypeKind.VARCHAR
                && !values.getDictionary().equals(dictionary)) {
            dictionary = values.getDictionary();
            clear();
        }
    }

    /** Returns the ID of {@code word}, or -1. */
    int findId(long word) {
        int slot = getSlot(word);
        return words[slot] == word ? entries[slot] - 1 : -1;
    }

    void putId(long word, int id) {
        words[getSlot(word)] = word;
        entries[getSlot(word)] = id + 1;
    }

    void clear() {
        Arrays.fill(entries, 0);
    }

    /** Fibonacci hashing spreads consecutive numbers evenly, and also scaled decimals, whose low bits are all 0. */
    private static int getSlot(long word) {
        return (int) ((word * GOLDEN_RATIO) >>> (Long.SIZE - SLOT_BITS));
    }
}
