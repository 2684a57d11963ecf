package io.bullpen.exchange;

/** Rows whose words are adjacent in one array. Row r starts at the index {@code r * layout.getWordCount()}. */
record PackedRows(
        RowLayout layout,
        @SuppressWarnings("ArrayRecordComponent") long[] words) {
    /** Returns the rows at the indexes {@code rows}, which the caller no longer changes. */
    WordSource selectRows(int[] rows) {
        int stride = layout.getWordCount();
        return (wordIndex, firstRow, target, start, end) ->
                gatherWords(words, stride, wordIndex, rows, firstRow - start, target, start, end);
    }

    private static void gatherWords(
            long[] words, int stride, int wordIndex, int[] rows, int rowOffset, long[] target, int start, int end) {
        for (int i = start; i < end; i++) {
            target[i] = words[rows[rowOffset + i] * stride + wordIndex];
        }
    }
}
