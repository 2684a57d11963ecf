package io.bullpen.state;

import static io.bullpen.state.BitPlanes.LINE_WORDS;
import static io.bullpen.state.WordBytes.LOW_BITS;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import java.util.Arrays;

/**
 * 64 rows of {@link ByteColumns}, as one line of {@link BitPlanes} per column. A line is stored as its difference from a prediction.
 * The headers have a bit per column, which is 0 if the prediction is exact, and precede those of the other lines.
 */
final class ColumnTile {
    static final int ROW_COUNT = BitPlanes.LINE_BYTES;

    private final BitPlanes lines = new BitPlanes();

    /** The line of column c starts at {@code words[c % 8][c - c % 8]}. */
    private long[][] words = new long[Long.BYTES][0];

    /** The byte of each column in the last row of the previous tile. */
    private byte[] lastBytes = new byte[0];

    private final int[] rowOffsets = new int[ROW_COUNT];
    private final int[] rowSizes = new int[ROW_COUNT];
    private final byte[] usedColumns = new byte[BitPlanes.MAX_LINE_COUNT / Byte.SIZE];
    private int columnCount;

    /** Precedes the first tile of a matrix. */
    void beginMatrix(int maxColumnCount) {
        if (lastBytes.length < maxColumnCount) {
            words = new long[Long.BYTES][maxColumnCount];
            lastBytes = new byte[maxColumnCount];
        }
        Arrays.fill(lastBytes, 0, maxColumnCount, (byte) 0);
    }

    /** Rows are set in their order, and none is longer than row 0. Bytes beyond {@code byteCount} are zeros. */
    void setRow(int row, int offset, int byteCount) {
        rowOffsets[row] = offset;
        rowSizes[row] = byteCount;
        columnCount = rowSizes[0];
    }

    /** Returns the bytes of {@code column} in the rows from {@code 8 * wordIndex} on. */
    long getWord(int column, int wordIndex) {
        return words[column & 7][(column & -8) + wordIndex];
    }

    void gatherRows(byte[] pages) {
        for (int row = 0; row < ROW_COUNT; row++) {
            gatherRow(pages, rowOffsets[row], rowSizes[row], words[row & 7], row >> 3);
        }
        WordBytes.transposeBytes(words, columnCount);
    }

    void scatterRows(byte[] pages) {
        WordBytes.transposeBytes(words, columnCount);
        for (int row = 0; row < ROW_COUNT; row++) {
            scatterRow(words[row & 7], row >> 3, pages, rowOffsets[row], rowSizes[row]);
        }
    }

    void writeColumns(byte[] predictors, ByteWriter headers, ByteWriter planes) {
        for (int start = 0; start < columnCount; start += BitPlanes.MAX_LINE_COUNT) {
            int end = Math.min(start + BitPlanes.MAX_LINE_COUNT, columnCount);
            int lineCount = 0;
            int usedBits = 0;
            for (int column = start; column < end; column++) {
                long differences = subtractPrediction(column, predictors[column], lineCount);
                int usedBit = (int) ((differences | -differences) >>> 63);
                lineCount += usedBit;
                usedBits = usedBits >> 1 | usedBit << 7;
                usedColumns[(column - start) >> 3] = (byte) usedBits;
            }
            headers.writeBytes(usedColumns, 0, (end - start) >> 3);
            lines.writeLines(lineCount, headers, planes);
        }
    }

    void readColumns(byte[] predictors, ByteReader headers, ByteReader planes) {
        for (int start = 0; start < columnCount; start += BitPlanes.MAX_LINE_COUNT) {
            int end = Math.min(start + BitPlanes.MAX_LINE_COUNT, columnCount);
            int lineCount = 0;
            for (int index = 0; index < (end - start) >> 3; index++) {
                usedColumns[index] = headers.readByte();
                lineCount += Integer.bitCount(Byte.toUnsignedInt(usedColumns[index]));
            }
            lines.readLines(lineCount, headers, planes);
            int line = 0;
            for (int column = start; column < end; column++) {
                int usedBit = usedColumns[(column - start) >> 3] >> (column & 7) & 1;
                if (usedBit == 0) {
                    copyPrediction(column, predictors[column]);
                } else {
                    addPrediction(column, predictors[column], line++);
                }
            }
        }
    }

    private void gatherRow(byte[] pages, int offset, int byteCount, long[] target, int wordIndex) {
        int column = 0;
        for (; column < byteCount; column += Long.BYTES) {
            target[column + wordIndex] = ByteReader.getLong(pages, offset + column);
        }
        for (; column < columnCount; column += Long.BYTES) {
            target[column + wordIndex] = 0;
        }
    }

    private static void scatterRow(long[] source, int wordIndex, byte[] pages, int offset, int byteCount) {
        for (int column = 0; column < byteCount; column += Long.BYTES) {
            ByteWriter.putLong(pages, offset + column, source[column + wordIndex]);
        }
    }

    /** Writes the differences to {@code line}, and returns their union. */
    private long subtractPrediction(int column, int predictor, int line) {
        long[] source = words[column & 7];
        int start = column & -8;
        long union = 0;
        if (predictor == ColumnPredictors.PREVIOUS_ROW) {
            long lastByte = Byte.toUnsignedLong(lastBytes[column]);
            for (int i = 0; i < LINE_WORDS; i++) {
                long word = source[start + i];
                long differences = WordBytes.subtractBytes(word, word << Byte.SIZE | lastByte);
                lines.words[i][line] = differences;
                union |= differences;
                lastByte = word >>> (Long.SIZE - Byte.SIZE);
            }
            lastBytes[column] = (byte) lastByte;
            return union;
        }
        long[] prediction = words[(column - predictor) & 7];
        int predictionStart = (column - predictor) & -8;
        long predictionMask = -predictor >> 31;
        for (int i = 0; i < LINE_WORDS; i++) {
            long differences =
                    WordBytes.subtractBytes(source[start + i], prediction[predictionStart + i] & predictionMask);
            lines.words[i][line] = differences;
            union |= differences;
        }
        return union;
    }

    private void copyPrediction(int column, int predictor) {
        long[] target = words[column & 7];
        int start = column & -8;
        if (predictor > 0) {
            System.arraycopy(words[(column - predictor) & 7], (column - predictor) & -8, target, start, LINE_WORDS);
        } else {
            // Only a column that its previous row predicts has a last byte other than 0.
            Arrays.fill(target, start, start + LINE_WORDS, Byte.toUnsignedLong(lastBytes[column]) * LOW_BITS);
        }
    }

    private void addPrediction(int column, int predictor, int line) {
        long[] target = words[column & 7];
        int start = column & -8;
        if (predictor == ColumnPredictors.PREVIOUS_ROW) {
            long lastByte = Byte.toUnsignedLong(lastBytes[column]);
            for (int i = 0; i < LINE_WORDS; i++) {
                long sums = lines.words[i][line];
                sums = WordBytes.addBytes(sums, sums << 8);
                sums = WordBytes.addBytes(sums, sums << 16);
                sums = WordBytes.addBytes(sums, sums << 32);
                sums = WordBytes.addBytes(sums, lastByte * LOW_BITS);
                target[start + i] = sums;
                lastByte = sums >>> (Long.SIZE - Byte.SIZE);
            }
            lastBytes[column] = (byte) lastByte;
            return;
        }
        long[] prediction = words[(column - predictor) & 7];
        int predictionStart = (column - predictor) & -8;
        long predictionMask = -predictor >> 31;
        for (int i = 0; i < LINE_WORDS; i++) {
            target[start + i] =
                    WordBytes.addBytes(lines.words[i][line], prediction[predictionStart + i] & predictionMask);
        }
    }
}
