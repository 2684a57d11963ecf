package io.bullpen.exchange;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/** Scratch space with one array for each word of a packed row, indexed by row. */
final class WordArrays {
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

    long getRetainedBytes() {
        return arrays.stream().mapToLong(array -> array.length).sum() * Long.BYTES;
    }
}
