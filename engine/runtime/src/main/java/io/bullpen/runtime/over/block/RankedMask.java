package io.bullpen.runtime.over.block;

import io.bullpen.data.Vector;
import io.bullpen.runtime.RowMask;

/** A subset of a tile that numbers its rows. */
public final class RankedMask {
    private final RowMask mask = new RowMask();

    /** For each word of the mask, the number of rows before it. */
    private final int[] ranks = new int[RowMask.countWords(Vector.BATCH_CAPACITY)];

    public RowMask getMask() {
        return mask;
    }

    public void copyFrom(RowMask source) {
        copyFrom(source.getWords(), source.getWordCount() * Long.SIZE);
    }

    /** Returns the number of rows in the subset. */
    int copyFrom(long[] words, int tileRowCount) {
        mask.copyFrom(words, tileRowCount);
        int rank = 0;
        for (int word = 0, wordCount = mask.getWordCount(); word < wordCount; word++) {
            ranks[word] = rank;
            rank += Long.bitCount(words[word]);
        }
        return rank;
    }

    public int countRowsBefore(int tileRow) {
        return ranks[tileRow >> 6] + Long.bitCount(mask.getWords()[tileRow >> 6] & ~(-1L << tileRow));
    }
}
