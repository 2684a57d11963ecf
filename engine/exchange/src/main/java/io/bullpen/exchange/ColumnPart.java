package io.bullpen.exchange;

/** One column of one {@link RowBlock}. Row {@code r} of that block is at the index {@code r + rowOffset} of {@code words}. */
record ColumnPart(PackedColumn fields, long[][] words, int rowOffset) {
    static ColumnPart ofBlock(RowBlock block, int columnIndex) {
        return new ColumnPart(block.layout().getColumn(columnIndex), block.words(), 0);
    }
}
