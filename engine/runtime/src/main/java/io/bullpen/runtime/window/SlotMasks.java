package io.bullpen.runtime.window;

import io.bullpen.data.Vector;
import io.bullpen.runtime.RowMask;
import java.util.Arrays;

/** The masks of 64 slots of {@link DeferredRows} in one batch, which become a word per row with a bit per slot. */
final class SlotMasks {
    /** By slot, and after {@link #transpose} by the row's index within its 64. */
    private final long[][] words = new long[Long.SIZE][RowMask.countWords(Vector.BATCH_CAPACITY)];

    private long usedSlots;

    boolean isEmpty() {
        return usedSlots == 0;
    }

    void clear() {
        usedSlots = 0;
    }

    /** Returns the array to which the caller writes the mask of {@code slot}, of which only the low six bits count. */
    long[] addSlot(int slot) {
        usedSlots |= 1L << slot;
        return words[slot % Long.SIZE];
    }

    /** Transposes each block of 64 rows and slots, by swapping ever smaller quadrants of all blocks at once. */
    void transpose(int wordCount) {
        for (long unused = ~usedSlots; unused != 0; unused &= unused - 1) {
            Arrays.fill(words[Long.numberOfTrailingZeros(unused)], 0, wordCount, 0);
        }
        long lowBits = 0xFFFF_FFFFL;
        for (int width = Long.SIZE / 2; width > 0; width /= 2, lowBits ^= lowBits << width) {
            for (int index = 0; index < Long.SIZE; index = (index + width + 1) & ~width) {
                swapBits(words[index], words[index + width], width, lowBits, wordCount);
            }
        }
    }

    /** Writes the words of {@code count} of {@code rows} to {@code target}, from {@code start} on, and returns their union. */
    long gatherSignatures(int[] rows, int count, long[] target, int start) {
        long union = 0;
        for (int i = 0; i < count; i++) {
            long signature = words[rows[i] & (Long.SIZE - 1)][rows[i] >>> 6];
            target[start + i] = signature;
            union |= signature;
        }
        return union;
    }

    private static void swapBits(long[] first, long[] second, int width, long lowBits, int wordCount) {
        for (int i = 0; i < wordCount; i++) {
            long left = first[i];
            long right = second[i];
            long difference = ((left >>> width) ^ right) & lowBits;
            first[i] = left ^ (difference << width);
            second[i] = right ^ difference;
        }
    }
}
