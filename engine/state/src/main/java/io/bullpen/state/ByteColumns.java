package io.bullpen.state;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Entries of one structure with similar sizes, as a matrix with a row per entry. Column n has byte n of each entry, so it has one
 * byte of one field, whatever the fields are. A column is stored as its difference from the earlier column that resembles it most,
 * or from its own previous row.
 */
final class ByteColumns {
    /** The distances of the earlier columns that are tried: the sizes of short rows in an entry, and then whole words. */
    private static final int MAX_BYTE_DISTANCE = 24;

    private static final int MAX_WORD_DISTANCE = 64;

    // Other predictors are distances.
    private static final int NO_PREDICTOR = 0;
    private static final int PREVIOUS_ROW = -1;

    private static final int MAX_SAMPLE_COUNT = 128;

    /** A sample costs as much as compressing about this many rows. */
    private static final int ROWS_PER_SAMPLE = 16;

    /** These rows fill a cache line of each column. */
    private static final int TILE_ROWS = 64;

    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final long LOW_BITS = 0x0101010101010101L;

    private final IntArrayList offsets = new IntArrayList();
    private final IntArrayList sizes = new IntArrayList();
    private int columnCount;

    /** {@code byteCount} must be a multiple of 8 if columns are written. */
    void addEntry(int offset, int byteCount) {
        offsets.add(offset);
        sizes.add(byteCount);
        columnCount = Math.max(columnCount, byteCount);
    }

    int countEntries() {
        return offsets.size();
    }

    /** Returns a limit of the bytes that {@link #writeColumns} appends, or else {@link #writeRows}. */
    int getMaxBytes(boolean transposed) {
        return transposed
                ? columnCount * (getHeight() + ByteWriter.MAX_VARINT_BYTES)
                : sizes.intStream().sum();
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

    /**
     * Appends the columns of the entries of {@code pages}. Those that are equally random are adjacent, and so share a Huffman table.
     *
     * <pre>
     * | for each column: its index: varint | its predictor: varint | for each column: the differences |
     * </pre>
     */
    void writeColumns(byte[] pages, ByteWriter target) {
        int height = getHeight();
        byte[] matrix = new byte[columnCount * height];
        gatherColumns(pages, matrix);
        int[] predictors = new int[columnCount];
        long[] columnsByCost = new long[columnCount];
        for (int column = 0; column < columnCount; column++) {
            long choice = choosePredictor(matrix, column);
            predictors[column] = (int) choice;
            columnsByCost[column] = (choice & ~0xffffffffL) | column;
        }
        Arrays.sort(columnsByCost);
        int[] columns =
                Arrays.stream(columnsByCost).mapToInt(entry -> (int) entry).toArray();
        for (int column : columns) {
            target.writeVarint(column);
            target.writeVarint(predictors[column]);
        }
        byte[] bytes = target.reserve(matrix.length);
        for (int column : columns) {
            subtractPrediction(matrix, column * height, predictors[column], bytes, target.getLength());
            target.setLength(target.getLength() + height);
        }
    }

    void readColumns(ByteReader source, byte[] pages) {
        int height = getHeight();
        int[] columns = new int[columnCount];
        int[] predictors = new int[columnCount];
        for (int index = 0; index < columnCount; index++) {
            columns[index] = source.readVarintAsInt();
            predictors[columns[index]] = source.readVarintAsInt();
        }
        byte[] matrix = new byte[columnCount * height];
        for (int column : columns) {
            var differences = source.readBytes(height);
            System.arraycopy(differences.array(), differences.offset(), matrix, column * height, height);
        }
        for (int column = 0; column < columnCount; column++) {
            addPrediction(matrix, column * height, predictors[column]);
        }
        scatterColumns(matrix, pages);
    }

    /** Rows and columns beyond the entries are zeros. */
    private int getHeight() {
        return Memory.alignSize(offsets.size());
    }

    /** Returns the estimated cost of {@code column} in the high half, and its best predictor in the low half. */
    private long choosePredictor(byte[] matrix, int column) {
        int height = getHeight();
        int start = column * height;
        int bestPredictor = NO_PREDICTOR;
        int bestCost = estimateCost(matrix, start, start, 0);
        // A difference of random bytes seems cheaper at times, and is not.
        int maxCost = bestCost * 7 / 8;
        for (int predictor = PREVIOUS_ROW;
                maxCost > 0 && predictor <= Math.min(column, MAX_WORD_DISTANCE);
                predictor += predictor == PREVIOUS_ROW ? 2 : predictor < MAX_BYTE_DISTANCE ? 1 : Long.BYTES) {
            int cost =
                    estimateCost(matrix, start, predictor == PREVIOUS_ROW ? start - 1 : start - predictor * height, -1);
            if (cost < maxCost) {
                bestPredictor = predictor;
                bestCost = cost;
                maxCost = cost;
            }
        }
        return (long) bestCost << Integer.SIZE | Integer.toUnsignedLong(bestPredictor);
    }

    /** Returns the sum of the bit lengths of a sample of differences. The first word is left out, because it has no previous row. */
    private int estimateCost(byte[] matrix, int start, int predictionStart, long predictionMask) {
        int height = getHeight();
        int wordCount = Math.clamp(height / ROWS_PER_SAMPLE / Long.BYTES, 2, MAX_SAMPLE_COUNT / Long.BYTES);
        int stride = Math.max(Long.BYTES, (height / wordCount) & -Long.BYTES);
        int cost = 0;
        for (int row = Long.BYTES; row < height; row += stride) {
            long differences = subtractBytes(
                    ByteReader.getLong(matrix, start + row),
                    ByteReader.getLong(matrix, predictionStart + row) & predictionMask);
            long bits = ((differences << 1) & ~LOW_BITS) ^ (((differences >>> 7) & LOW_BITS) * 0xff);
            bits |= (bits >>> 1) & ~HIGH_BITS;
            bits |= (bits >>> 2) & (LOW_BITS * 0x3f);
            bits |= (bits >>> 4) & (LOW_BITS * 0x0f);
            cost += Long.bitCount(bits) + 2 * Long.bitCount(bits & LOW_BITS);
        }
        return cost;
    }

    private void subtractPrediction(byte[] matrix, int start, int predictor, byte[] target, int targetStart) {
        int height = getHeight();
        if (predictor == NO_PREDICTOR) {
            System.arraycopy(matrix, start, target, targetStart, height);
            return;
        }
        long previous = 0;
        for (int row = 0; row < height; row += Long.BYTES) {
            long word = ByteReader.getLong(matrix, start + row);
            long prediction = predictor == PREVIOUS_ROW
                    ? word << Byte.SIZE | previous >>> (Long.SIZE - Byte.SIZE)
                    : ByteReader.getLong(matrix, start - predictor * height + row);
            ByteWriter.putLong(target, targetStart + row, subtractBytes(word, prediction));
            previous = word;
        }
    }

    private void addPrediction(byte[] matrix, int start, int predictor) {
        int height = getHeight();
        if (predictor == PREVIOUS_ROW) {
            byte sum = 0;
            for (int index = start; index < start + height; index++) {
                sum += matrix[index];
                matrix[index] = sum;
            }
        } else if (predictor != NO_PREDICTOR) {
            for (int index = start; index < start + height; index += Long.BYTES) {
                long left = ByteReader.getLong(matrix, index);
                long right = ByteReader.getLong(matrix, index - predictor * height);
                ByteWriter.putLong(
                        matrix, index, ((left & ~HIGH_BITS) + (right & ~HIGH_BITS)) ^ ((left ^ right) & HIGH_BITS));
            }
        }
    }

    private void gatherColumns(byte[] pages, byte[] matrix) {
        int height = getHeight();
        int[] rowOffsets = Arrays.copyOf(offsets.elements(), height);
        int[] rowSizes = Arrays.copyOf(sizes.toIntArray(), height);
        long[] block = new long[Long.BYTES];
        for (int firstRow = 0; firstRow < height; firstRow += TILE_ROWS) {
            for (int column = 0; column < columnCount; column += Long.BYTES) {
                for (int row = firstRow; row < Math.min(firstRow + TILE_ROWS, height); row += Long.BYTES) {
                    for (int i = 0; i < Long.BYTES; i++) {
                        block[i] = column < rowSizes[row + i]
                                ? ByteReader.getLong(pages, rowOffsets[row + i] + column)
                                : 0;
                    }
                    transposeBlock(block);
                    for (int i = 0; i < Long.BYTES; i++) {
                        ByteWriter.putLong(matrix, (column + i) * height + row, block[i]);
                    }
                }
            }
        }
    }

    private void scatterColumns(byte[] matrix, byte[] pages) {
        int height = getHeight();
        int[] rowOffsets = Arrays.copyOf(offsets.elements(), height);
        int[] rowSizes = Arrays.copyOf(sizes.toIntArray(), height);
        long[] block = new long[Long.BYTES];
        for (int firstRow = 0; firstRow < height; firstRow += TILE_ROWS) {
            for (int column = 0; column < columnCount; column += Long.BYTES) {
                for (int row = firstRow; row < Math.min(firstRow + TILE_ROWS, height); row += Long.BYTES) {
                    for (int i = 0; i < Long.BYTES; i++) {
                        block[i] = ByteReader.getLong(matrix, (column + i) * height + row);
                    }
                    transposeBlock(block);
                    for (int i = 0; i < Long.BYTES; i++) {
                        if (column < rowSizes[row + i]) {
                            ByteWriter.putLong(pages, rowOffsets[row + i] + column, block[i]);
                        }
                    }
                }
            }
        }
    }

    /** Exchanges byte j of word i with byte i of word j. */
    private static void transposeBlock(long[] block) {
        for (int i = 0; i < 4; i++) {
            exchangeBits(block, i, i + 4, 32, 0x00000000ffffffffL);
        }
        for (int i = 0; i < 4; i++) {
            exchangeBits(block, i + (i & 2), i + (i & 2) + 2, 16, 0x0000ffff0000ffffL);
        }
        for (int i = 0; i < 4; i++) {
            exchangeBits(block, 2 * i, 2 * i + 1, 8, 0x00ff00ff00ff00ffL);
        }
    }

    private static void exchangeBits(long[] block, int first, int second, int shift, long mask) {
        long differences = ((block[first] >>> shift) ^ block[second]) & mask;
        block[first] ^= differences << shift;
        block[second] ^= differences;
    }

    private static long subtractBytes(long left, long right) {
        return ((left | HIGH_BITS) - (right & ~HIGH_BITS)) ^ ((left ^ ~right) & HIGH_BITS);
    }
}
