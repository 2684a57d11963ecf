package io.bullpen.runtime.tile;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the values of a narrow column for all of its consumers, which then find what they know of a value in an array. A value
 * keeps its number until the epoch changes.
 */
public final class ValueNumbers {
    /** The number of each value that collides with an earlier one. A marked row has any number. */
    public static final int NONE = 0;

    private static final int SLOT_BITS = 11;
    public static final int LIMIT = (1 << SLOT_BITS) + 1;
    private static final long GOLDEN_RATIO = 0x9E37_79B9_7F4A_7C15L;

    /** By slot, whose index plus 1 is the number. An empty slot has a word that belongs to another one. */
    private final long[] words = new long[1 << SLOT_BITS];

    private final boolean[] usedSlots = new boolean[words.length];
    private @Nullable StringDictionary dictionary;
    private int[] numbers = {};
    private long epoch;
    private boolean hashesWords;
    /** The rows without a number since the epoch began, less an eighth of all rows, or 0. */
    private long excessMissCount;

    ValueNumbers() {
        clearSlots();
    }

    public long getEpoch() {
        return epoch;
    }

    /** Returns the number of each row of the current batch. */
    public int[] getNumbers() {
        return numbers;
    }

    /**
     * Numbers the first {@code rowCount} rows of {@code values}, which is not wide, in {@code target}. Words whose magnitudes have only
     * a few bits are their own numbers.
     */
    void numberRows(Vector values, int rowCount, int magnitudeBits, int[] target) {
        StringDictionary strings = values.getType().kind() == TypeKind.VARCHAR ? values.getDictionary() : null;
        // Values that no longer occur may occupy the slots.
        if ((strings != null && !strings.equals(dictionary))
                || excessMissCount > 64L * LIMIT
                || (!hashesWords && magnitudeBits >= SLOT_BITS)) {
            hashesWords = magnitudeBits >= SLOT_BITS;
            dictionary = strings;
            clearSlots();
        }
        numbers = target;
        long[] rowWords = values.getWords();
        if (!hashesWords) {
            for (int row = 0; row < rowCount; row++) {
                target[row] = ((int) rowWords[row] & ((1 << SLOT_BITS) - 1)) + 1;
            }
            return;
        }
        long[] slotWords = words;
        for (int row = 0; row < rowCount; row++) {
            int slot = getSlot(rowWords[row]);
            long difference = slotWords[slot] ^ rowWords[row];
            target[row] = (slot + 1) & ~(int) ((difference | -difference) >> 63);
        }
        int missCount = 0;
        for (int row = 0; row < rowCount; row++) {
            if (target[row] == NONE && values.getMark(row) == Vector.PRESENT) {
                target[row] = addValue(rowWords[row]);
                missCount++;
            }
        }
        excessMissCount = Math.max(0, excessMissCount + missCount - rowCount / 8);
    }

    private int addValue(long word) {
        int slot = getSlot(word);
        if (!usedSlots[slot]) {
            usedSlots[slot] = true;
            words[slot] = word;
        }
        return words[slot] == word ? slot + 1 : NONE;
    }

    private void clearSlots() {
        Arrays.fill(words, -1);
        words[getSlot(-1)] = 0;
        Arrays.fill(usedSlots, false);
        excessMissCount = 0;
        epoch++;
    }

    /** Fibonacci hashing spreads consecutive numbers evenly, and also scaled decimals, whose low bits are all 0. */
    private static int getSlot(long word) {
        return (int) ((word * GOLDEN_RATIO + Long.MIN_VALUE) >>> (Long.SIZE - SLOT_BITS));
    }
}
