package io.bullpen.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Entries of one structure with similar sizes, as a matrix with a row per entry. Column n has byte n of each entry, so it has one
 * byte of one field, whatever the fields are. Its rows are ordered by descending size, and coded in {@link ColumnTile}s.
 *
 * <pre>
 * headers: | a predictor per column: byte | those of each tile |
 * </pre>
 */
final class ByteColumns {
    /** A sample has a word of 8 rows for this many rows. Trying all predictors on it costs about as much as coding 64 rows. */
    private static final int ROWS_PER_SAMPLED_WORD = 256;

    private static final int MIN_SAMPLED_WORDS = 2;

    private IntArrayList offsets = new IntArrayList();
    private IntArrayList sizes = new IntArrayList();
    private int minSize = Integer.MAX_VALUE;
    private int columnCount;

    /** {@code byteCount} must be a multiple of 8 if columns are written. */
    void addEntry(int offset, int byteCount) {
        offsets.add(offset);
        sizes.add(byteCount);
        minSize = Math.min(minSize, byteCount);
        columnCount = Math.max(columnCount, byteCount);
    }

    int countEntries() {
        return offsets.size();
    }

    /** Appends the entries of {@code pages} as they are. */
    void writeRows(byte[] pages, ByteWriter target) {
        for (int row = 0; row < offsets.size(); row++) {
            target.writeBytes(pages, offsets.getInt(row), sizes.getInt(row));
        }
    }

    void readRows(ByteReader source, byte[] pages) {
        for (int row = 0; row < offsets.size(); row++) {
            var entry = source.readBytes(sizes.getInt(row));
            System.arraycopy(entry.array(), entry.offset(), pages, offsets.getInt(row), entry.length());
        }
    }

    /** Appends the columns of the entries of {@code pages}, of which there are at least 8. {@code tile} is only a buffer. */
    void writeColumns(byte[] pages, ColumnTile tile, ByteWriter headers, ByteWriter planes) {
        sortRows();
        tile.beginMatrix(columnCount);
        byte[] predictors = choosePredictors(pages, tile);
        headers.writeBytes(predictors, 0, columnCount);
        for (int firstRow = 0; firstRow < offsets.size(); firstRow += ColumnTile.ROW_COUNT) {
            selectRows(tile, firstRow);
            tile.gatherRows(pages);
            tile.writeColumns(predictors, headers, planes);
        }
    }

    void readColumns(byte[] pages, ColumnTile tile, ByteReader headers, ByteReader planes) {
        sortRows();
        tile.beginMatrix(columnCount);
        byte[] predictors = headers.readBytes(columnCount).copyBytes();
        for (int firstRow = 0; firstRow < offsets.size(); firstRow += ColumnTile.ROW_COUNT) {
            selectRows(tile, firstRow);
            tile.readColumns(predictors, headers, planes);
            tile.scatterRows(pages);
        }
    }

    private byte[] choosePredictors(byte[] pages, ColumnTile tile) {
        int wordCount = Math.clamp(offsets.size() / ROWS_PER_SAMPLED_WORD, MIN_SAMPLED_WORDS, BitPlanes.LINE_WORDS);
        int stride = (offsets.size() - Long.BYTES) / wordCount;
        for (int index = 0; index < ColumnTile.ROW_COUNT; index++) {
            int row = Math.min(index / Long.BYTES, wordCount) * stride + index % Long.BYTES;
            tile.setRow(index, offsets.getInt(row), index < wordCount * Long.BYTES ? sizes.getInt(row) : 0);
        }
        tile.gatherRows(pages);
        return ColumnPredictors.choosePredictors(tile, columnCount, wordCount);
    }

    private void selectRows(ColumnTile tile, int firstRow) {
        for (int index = 0; index < ColumnTile.ROW_COUNT; index++) {
            int row = Math.min(firstRow + index, offsets.size() - 1);
            tile.setRow(index, offsets.getInt(row), row == firstRow + index ? sizes.getInt(row) : 0);
        }
    }

    /** Is a counting sort, which keeps the order of equal sizes. */
    private void sortRows() {
        if (minSize == columnCount) {
            return;
        }
        int[] nextRows = new int[(columnCount - minSize) / Long.BYTES + 2];
        sizes.forEach(size -> nextRows[(columnCount - size) / Long.BYTES + 1]++);
        for (int index = 1; index < nextRows.length; index++) {
            nextRows[index] += nextRows[index - 1];
        }
        int[] sortedOffsets = new int[sizes.size()];
        int[] sortedSizes = new int[sizes.size()];
        for (int index = 0; index < sizes.size(); index++) {
            int row = nextRows[(columnCount - sizes.getInt(index)) / Long.BYTES]++;
            sortedOffsets[row] = offsets.getInt(index);
            sortedSizes[row] = sizes.getInt(index);
        }
        offsets = IntArrayList.wrap(sortedOffsets);
        sizes = IntArrayList.wrap(sortedSizes);
    }
}
