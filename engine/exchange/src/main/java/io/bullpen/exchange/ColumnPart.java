package io.bullpen.exchange;

import io.bullpen.data.Vector;

/** One column of one {@link RowBlock}. Row {@code r} of that block is at the index {@code r + rowOffset} of {@code words}. */
record ColumnPart(PackedColumn fields, long[][] words, int rowOffset) {
    static ColumnPart ofBlock(RowBlock block, int columnIndex) {
        return new ColumnPart(block.layout().getColumn(columnIndex), block.words(), 0);
    }

    /** Packs {@code rows}, which replace a column of {@code block}. */
    static ColumnPart ofVector(Vector rows, RowBlock block) {
        RowLayout layout = new RowLayout(1);
        layout.addColumn(0, ColumnBounds.measureRows(rows, block.getRowCount()));
        long[][] words = new long[layout.getWordCount()][block.getRowCount()];
        layout.getColumn(0).packRows(rows, block.getRowCount(), words);
        return new ColumnPart(layout.getColumn(0), words, -block.getFirstRow());
    }
}
