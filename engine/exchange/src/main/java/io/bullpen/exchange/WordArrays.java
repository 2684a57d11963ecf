package io.bullpen.exchange;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/**
 * Packed rows, with one array for each of their words. Reordering them takes a pass per word, during which that one array stays in the
 * L2 cache. Rows whose words are adjacent would need one pass, but a miss for every row.
 */
final class WordArrays implements WordSource {
    private final List<long[]> arrays = new ArrayList<>();

    /** Returns the array of {@code wordIndex}. Its contents are lost if it has to grow to {@code rowCount} elements. */
    long[] getArray(int wordIndex, int rowCount) {
        while (arrays.size() <= wordIndex) {
            arrays.add(LongArrays.EMPTY_ARRAY);
        }
        if (arrays.get(wordIndex).length < rowCount) {
            arrays.set(wordIndex, LongArrays.grow(arrays.get(wordIndex), rowCount, 0));
        }
        return arrays.get(wordIndex);
    }

    @Override
    public void readWords(int wordIndex, int firstRow, long[] target, int start, int end) {
        System.arraycopy(getArray(wordIndex, 0), firstRow, target, start, end - start);
    }

    /** Returns a view of the rows at the indexes {@code rows}. */
    WordSource selectRows(int[] rows) {
        return (wordIndex, firstRow, target, start, end) ->
                gatherWords(getArray(wordIndex, 0), rows, firstRow - start, target, start, end);
    }

    long getRetainedBytes() {
        return arrays.stream().mapToLong(array -> array.length).sum() * Long.BYTES;
    }

    private static void gatherWords(long[] words, int[] rows, int rowOffset, long[] target, int start, int end) {
        for (int i = start; i < end; i++) {
            target[i] = words[rows[rowOffset + i]];
        }
    }
}
