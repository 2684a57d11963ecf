package io.bullpen.exchange;

/**
 * Up to four adjacent words of packed rows, with an array for each that is indexed by row. They are moved in one pass, so that the
 * cache line of a row is loaded once. In a smaller group the last array repeats, which lets one loop serve all sizes.
 */
final class WordGroup {
    static final int MAX_SIZE = 4;

    private final int firstWord;
    private final int size;
    private final long[] first;
    private final long[] second;
    private final long[] third;
    private final long[] fourth;

    /** Creates the group that contains {@code wordIndex} in rows of {@code wordCount} words. */
    WordGroup(int wordIndex, int wordCount, WordArrays arrays, int rowCount) {
        firstWord = wordIndex - wordIndex % MAX_SIZE;
        size = Math.min(MAX_SIZE, wordCount - firstWord);
        first = arrays.getArray(firstWord, rowCount);
        second = arrays.getArray(firstWord + clampOffset(1), rowCount);
        third = arrays.getArray(firstWord + clampOffset(2), rowCount);
        fourth = arrays.getArray(firstWord + clampOffset(3), rowCount);
    }

    int getFirstWord() {
        return firstWord;
    }

    int getEndWord() {
        return firstWord + size;
    }

    long[] getArray(int wordIndex) {
        return switch (wordIndex - firstWord) {
            case 0 -> first;
            case 1 -> second;
            case 2 -> third;
            default -> fourth;
        };
    }

    /** Fills {@code [start, end)} of the arrays from the rows that {@code rows} lists from {@code firstIndex} on. */
    void gatherRows(PackedRows source, int[] rows, int firstIndex, int start, int end) {
        long[] words = source.words();
        int stride = source.layout().getWordCount();
        int secondOffset = clampOffset(1);
        int thirdOffset = clampOffset(2);
        int fourthOffset = clampOffset(3);
        for (int i = start; i < end; i++) {
            int index = rows[firstIndex - start + i] * stride + firstWord;
            first[i] = words[index];
            second[i] = words[index + secondOffset];
            third[i] = words[index + thirdOffset];
            fourth[i] = words[index + fourthOffset];
        }
    }

    /** Copies the first {@code rowCount} elements of the arrays to the rows of {@code target} from {@code firstRow} on. */
    void interleaveRows(int rowCount, PackedRows target, int firstRow) {
        long[] words = target.words();
        int stride = target.layout().getWordCount();
        int secondOffset = clampOffset(1);
        int thirdOffset = clampOffset(2);
        int fourthOffset = clampOffset(3);
        for (int i = 0, index = firstRow * stride + firstWord; i < rowCount; i++, index += stride) {
            words[index] = first[i];
            words[index + secondOffset] = second[i];
            words[index + thirdOffset] = third[i];
            words[index + fourthOffset] = fourth[i];
        }
    }

    private int clampOffset(int offset) {
        return Math.min(offset, size - 1);
    }
}
