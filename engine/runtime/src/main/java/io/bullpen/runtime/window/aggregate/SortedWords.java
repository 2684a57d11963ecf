package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.VectorRows;
import io.bullpen.functions.aggregate.ArgumentRow;
import io.bullpen.functions.aggregate.RankedValues;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A multiset of single-word values, as an ascending array with a count per distinct value. New values wait in a buffer. A merge takes
 * linear time, at about a nanosecond per value, so a sliding window can be merged from its parts instead of being kept as a tree.
 *
 * <p>It holds the bits of a DOUBLE as a word that has their order.
 */
final class SortedWords extends RankedValues {
    private static final int MIN_BUFFER_LIMIT = 256;
    private static final long OBJECT_BYTES = 88;

    private final SqlType type;
    private long[] words = LongArrays.EMPTY_ARRAY;
    private long[] counts = LongArrays.EMPTY_ARRAY;
    private int distinctCount;
    private long[] buffer = LongArrays.EMPTY_ARRAY;
    private int bufferedCount;
    private long valueCount;

    SortedWords(SqlType type) {
        this.type = type;
    }

    /** Converts the bits of a value to a word that has its order, or back. */
    static long convertOrder(SqlType type, long word) {
        return type.kind() == TypeKind.DOUBLE ? VectorRows.toOrderedWord(word) : word;
    }

    void addValue(long bits) {
        if (bufferedCount == buffer.length) {
            // The buffer takes at most about as much memory as the arrays.
            if (bufferedCount >= Math.max(MIN_BUFFER_LIMIT, distinctCount)) {
                sortBuffer();
            } else {
                buffer = Arrays.copyOf(buffer, Math.max(2, 2 * bufferedCount));
            }
        }
        buffer[bufferedCount++] = convertOrder(type, bits);
        valueCount++;
    }

    /** Adds the first {@code addedCount} of the distinct, ascending {@code addedWords}, each as often as {@code addedCounts} says. */
    void addEntries(long[] addedWords, long[] addedCounts, int addedCount) {
        for (int i = 0; i < addedCount; i++) {
            valueCount += addedCounts[i];
        }
        mergeEntries(addedWords, addedCounts, addedCount);
    }

    /** Sorts the buffer, so that {@link #getWords} and {@link #getCounts} begin with that many elements. */
    int countDistinct() {
        sortBuffer();
        buffer = LongArrays.EMPTY_ARRAY;
        return distinctCount;
    }

    long[] getWords() {
        return words;
    }

    long[] getCounts() {
        return counts;
    }

    @Override
    public void addRow(ArgumentRow row) {
        throw new UnsupportedOperationException("an accumulator adds values with addValue");
    }

    @Override
    public long getRetainedBytes() {
        return OBJECT_BYTES + (2L * words.length + buffer.length) * Long.BYTES;
    }

    @Override
    protected SqlType getType() {
        return type;
    }

    @Override
    protected long size() {
        return valueCount;
    }

    @Override
    protected int findNode(long rank) {
        if (countDistinct() == valueCount) {
            return (int) rank;
        }
        int node = 0;
        for (long remaining = rank - counts[0]; remaining >= 0; remaining -= counts[node]) {
            node++;
        }
        return node;
    }

    @Override
    protected long getHighWord(int node) {
        return getLowWord(node) >> 63;
    }

    @Override
    protected long getLowWord(int node) {
        return convertOrder(type, words[node]);
    }

    private void sortBuffer() {
        if (bufferedCount == 0) {
            return;
        }
        Arrays.sort(buffer, 0, bufferedCount);
        long[] bufferCounts = new long[bufferedCount];
        int last = 0;
        for (int i = 0; i < bufferedCount; i++) {
            last += buffer[i] == buffer[last] ? 0 : 1;
            buffer[last] = buffer[i];
            bufferCounts[last]++;
        }
        bufferedCount = 0;
        mergeEntries(buffer, bufferCounts, last + 1);
    }

    /** Merges in place from the end. Each value that both sides have leaves a gap before the merged entries, which it then closes. */
    private void mergeEntries(long[] addedWords, long[] addedCounts, int addedCount) {
        int end = distinctCount + addedCount;
        if (end > words.length) {
            words = Arrays.copyOf(words, Math.addExact(end, end / 4));
            counts = Arrays.copyOf(counts, words.length);
        }
        long[] ownWords = words;
        long[] ownCounts = counts;
        int own = distinctCount;
        int added = addedCount;
        int target = end;
        while (added > 0 && own > 0) {
            long word = addedWords[--added];
            for (; own > 0 && ownWords[own - 1] > word; own--) {
                ownWords[--target] = ownWords[own - 1];
                ownCounts[target] = ownCounts[own - 1];
            }
            long count = addedCounts[added];
            if (own > 0 && ownWords[own - 1] == word) {
                count += ownCounts[--own];
            }
            ownWords[--target] = word;
            ownCounts[target] = count;
        }
        System.arraycopy(addedWords, 0, ownWords, 0, added);
        System.arraycopy(addedCounts, 0, ownCounts, 0, added);
        int prefixCount = own + added;
        if (prefixCount < target) {
            System.arraycopy(ownWords, target, ownWords, prefixCount, end - target);
            System.arraycopy(ownCounts, target, ownCounts, prefixCount, end - target);
        }
        distinctCount = prefixCount + end - target;
    }
}
