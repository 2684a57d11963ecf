package io.bullpen.state;

import static io.bullpen.state.WordBytes.HIGH_BITS;
import static io.bullpen.state.WordBytes.LOW_BITS;

import java.util.Arrays;

/** Chooses for each of {@link ByteColumns} what it is subtracted from: nothing, its previous row, or the earlier column at a distance. */
final class ColumnPredictors {
    static final int PREVIOUS_ROW = -1;
    private static final int NO_PREDICTOR = 0;

    /** The distances that are tried: the sizes of short rows in an entry, and then whole words. */
    private static final int MAX_BYTE_DISTANCE = 24;

    private static final int MAX_WORD_DISTANCE = 64;

    private final int columnCount;

    /** By the index of a word of the sample's lines, and then by column. */
    private final long[][] samples;

    private final long[] predictions;
    private final long[] costs;

    /** For each column, the lowest cost so far, and its predictor in the low byte. */
    private final long[] choices;

    private ColumnPredictors(ColumnTile sample, int columnCount, int wordCount) {
        this.columnCount = columnCount;
        samples = new long[wordCount][columnCount];
        for (int index = 0; index < wordCount; index++) {
            for (int column = 0; column < columnCount; column++) {
                samples[index][column] = sample.getWord(column, index);
            }
        }
        predictions = new long[columnCount];
        costs = new long[columnCount];
        choices = new long[columnCount];
    }

    /** Judges by the first {@code wordCount} words of each line of {@code sample}. The rows of a word must be consecutive. */
    static byte[] choosePredictors(ColumnTile sample, int columnCount, int wordCount) {
        return new ColumnPredictors(sample, columnCount, wordCount).compareCosts();
    }

    private byte[] compareCosts() {
        estimateCosts(NO_PREDICTOR);
        // A difference of random bytes seems cheaper at times, and is not.
        Arrays.setAll(choices, column -> (costs[column] * 7 / 8) << Byte.SIZE);
        for (int predictor = PREVIOUS_ROW;
                predictor <= Math.min(columnCount - 1, MAX_WORD_DISTANCE);
                predictor += predictor == PREVIOUS_ROW ? 2 : predictor < MAX_BYTE_DISTANCE ? 1 : Long.BYTES) {
            estimateCosts(predictor);
            keepCheaperChoices(predictor);
        }
        byte[] predictors = new byte[columnCount];
        for (int column = 0; column < columnCount; column++) {
            predictors[column] = (byte) choices[column];
        }
        return predictors;
    }

    private void keepCheaperChoices(int predictor) {
        for (int column = Math.max(0, predictor); column < columnCount; column++) {
            long choice = costs[column] << Byte.SIZE | (predictor & 0xff);
            long excess = choice - choices[column];
            choices[column] += excess & (excess >> 63);
        }
    }

    private void estimateCosts(int predictor) {
        Arrays.fill(costs, 0);
        for (long[] words : samples) {
            if (predictor == PREVIOUS_ROW) {
                // The first row has no previous one, and is compared with the third.
                for (int column = 0; column < columnCount; column++) {
                    predictions[column] = words[column] << Byte.SIZE | (words[column] >>> 16 & 0xff);
                }
            } else if (predictor != NO_PREDICTOR) {
                System.arraycopy(words, 0, predictions, predictor, columnCount - predictor);
            }
            addCosts(words, predictions, costs);
        }
    }

    /** Adds the bit lengths of the differences, and 2 for each that is not 0. */
    private static void addCosts(long[] words, long[] predictions, long[] costs) {
        for (int i = 0; i < costs.length; i++) {
            long bits = WordBytes.encodeZigzag(WordBytes.subtractBytes(words[i], predictions[i]));
            bits |= (bits >>> 1) & ~HIGH_BITS;
            bits |= (bits >>> 2) & (LOW_BITS * 0x3f);
            bits |= (bits >>> 4) & (LOW_BITS * 0x0f);
            costs[i] += Long.bitCount(bits) + 2 * Long.bitCount(bits & LOW_BITS);
        }
    }
}
