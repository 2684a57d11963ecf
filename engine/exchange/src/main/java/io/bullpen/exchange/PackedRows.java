package io.bullpen.exchange;

/** Rows whose words are adjacent in one array. Row r starts at the index {@code r * layout.getWordCount()}. */
record PackedRows(
        RowLayout layout,
        @SuppressWarnings("ArrayRecordComponent") long[] words) {
    /** Returns the rows at the indexes {@code rows}, which the caller no longer changes. */
    WordSource selectRows(int[] rows) {
        return (group, firstRow, start, end) -> group.gatherRows(this, rows, firstRow, start, end);
    }
}
