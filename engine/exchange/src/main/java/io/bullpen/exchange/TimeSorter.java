package io.bullpen.exchange;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.Runs;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Orders a step's rows approximately by time, once for all {@link KeySorter}s of a channel. It radix-sorts one word per row:
 *
 * <pre>
 * | room for a key ID | leading bits of the time since the step's first row | row index |
 * </pre>
 *
 * <p>Rows are compared only if they also have the same key.
 */
final class TimeSorter implements IntComparator {
    private static final int DIGIT_BITS = 10;
    /** With this many more bits of time than of row indexes, about 3% of the rows tie by chance. */
    private static final int EXTRA_TIME_BITS = 5;
    /** A radix pass over this many rows costs as much as the comparison sort of one. */
    private static final int ROWS_PER_COMPARED_ROW = 16;

    private final ReceivedRows received;
    private final List<ColumnDecoder> decoders = new ArrayList<>();
    private final Vector times;
    private final Vector sequences;
    private final List<TieBreaker> tieBreakers = new ArrayList<>();
    private long[] entries = {};
    private long[] spareEntries = {};
    private int[] counts = {};
    private int rowBits;
    private int timeBits;
    private long sortedStepNumber;
    /** A partition's rows arrive nearly in offset order, so a pass by partition orders most rows with equal times. */
    private boolean sortsByPartition;

    TimeSorter(ReceivedRows received, List<SortKey> sortKeys, Function<Expression, ColumnDecoder> columns) {
        this.received = received;
        times = addColumn(columns.apply(PhysicalOperator.TIME));
        sequences = addColumn(columns.apply(PhysicalOperator.SEQUENCE));
        for (SortKey key : sortKeys) {
            tieBreakers.add(new TieBreaker(key, addColumn(columns.apply(key.expression()))));
        }
    }

    long getBufferBytes() {
        return ((long) entries.length + spareEntries.length) * Long.BYTES;
    }

    /** Replaces each of the first {@code length} counts by the sum of those before it. */
    static void replaceCountsByOffsets(int[] counts, int length) {
        int offset = 0;
        for (int i = 0; i < length; i++) {
            int count = counts[i];
            counts[i] = offset;
            offset += count;
        }
    }

    /** Returns the sorted words of the current step, which the caller must not change. */
    long[] sortEntries() {
        if (sortedStepNumber != received.getStepNumber()) {
            sortedStepNumber = received.getStepNumber();
            int rowCount = received.getRowCount();
            decoders.forEach(ColumnDecoder::decodeRows);
            entries = LongArrays.grow(entries, rowCount, 0);
            spareEntries = LongArrays.grow(spareEntries, rowCount, 0);
            packEntries(rowCount);
            if (sortsByPartition) {
                sortByPartition(rowCount);
            }
            int lowBits = timeBits <= DIGIT_BITS ? timeBits : timeBits / 2;
            sortByDigit(rowCount, rowBits, lowBits);
            sortByDigit(rowCount, rowBits + lowBits, timeBits - lowBits);
        }
        return entries;
    }

    /** Returns an array with room for the step's words, which is free from {@link #sortEntries} to the next step. */
    long[] getSpareEntries() {
        return spareEntries;
    }

    int getRowBits() {
        return rowBits;
    }

    int getKeyShift() {
        return rowBits + timeBits;
    }

    /** Notes that {@code count} rows of this step needed a comparison sort. */
    void onRowsCompared(int count) {
        sortsByPartition |=
                tieBreakers.isEmpty() && count > (received.getRowCount() + (1 << DIGIT_BITS)) / ROWS_PER_COMPARED_ROW;
    }

    /** Gives window results increasing negative sequences in {@code order}. Source rows keep theirs. */
    void assignSequences(int[] order, int rowCount) {
        for (int i = 0; !tieBreakers.isEmpty() && i < rowCount; i++) {
            sequences.getWords()[order[i]] = (long) i - rowCount;
        }
    }

    @Override
    public int compare(int left, int right) {
        int result = Long.compare(times.getWords()[left], times.getWords()[right]);
        if (result == 0 && tieBreakers.isEmpty()) {
            return Long.compare(sequences.getWords()[left], sequences.getWords()[right]);
        }
        for (int i = 0; result == 0 && i < tieBreakers.size(); i++) {
            result = tieBreakers.get(i).compare(left, right);
        }
        return result;
    }

    private Vector addColumn(ColumnDecoder decoder) {
        decoders.add(decoder);
        return decoder.getRows();
    }

    private void packEntries(int rowCount) {
        long[] timeWords = chooseTimeWords(rowCount);
        long minTime = Long.MAX_VALUE;
        long maxTime = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            minTime = Math.min(minTime, timeWords[row]);
            maxTime = Math.max(maxTime, timeWords[row]);
        }
        rowBits = countBits(rowCount);
        int rangeBits = countBits(maxTime - minTime);
        int freeBits = Long.SIZE - rowBits - countBits((long) KeySorter.MAX_RETAINED_KEYS + rowCount);
        timeBits = Math.min(Math.min(rangeBits, freeBits), Math.min(2 * DIGIT_BITS, rowBits + EXTRA_TIME_BITS));
        for (int row = 0; row < rowCount; row++) {
            entries[row] = (((timeWords[row] - minTime) >>> (rangeBits - timeBits)) << rowBits) + row;
        }
    }

    /** The results of one window have one time, so their first tie breaker takes its bits. */
    private long[] chooseTimeWords(int rowCount) {
        return !tieBreakers.isEmpty()
                        && tieBreakers.getFirst().hasOrderedWords()
                        && Runs.findRunEnd(times.getWords(), 0, rowCount) == rowCount
                ? tieBreakers.getFirst().computeOrderedWords(rowCount)
                : times.getWords();
    }

    /** Is the first pass, so entries are still at the indexes of their rows. */
    private void sortByPartition(int rowCount) {
        sortByDigit(sequences.getWords(), rowCount, Position.OFFSET_BITS, DIGIT_BITS);
    }

    private void sortByDigit(int rowCount, int shift, int bitCount) {
        if (bitCount > 0) {
            sortByDigit(entries, rowCount, shift, bitCount);
        }
    }

    /** Performs one stable counting sort of the entries, by a digit of the corresponding {@code words}. */
    private void sortByDigit(long[] words, int rowCount, int shift, int bitCount) {
        int mask = (1 << bitCount) - 1;
        counts = IntArrays.grow(counts, mask + 1, 0);
        int[] offsets = counts;
        long[] source = entries;
        long[] target = spareEntries;
        Arrays.fill(offsets, 0, mask + 1, 0);
        for (int i = 0; i < rowCount; i++) {
            offsets[(int) (words[i] >>> shift) & mask]++;
        }
        replaceCountsByOffsets(offsets, mask + 1);
        for (int i = 0; i < rowCount; i++) {
            target[offsets[(int) (words[i] >>> shift) & mask]++] = source[i];
        }
        entries = target;
        spareEntries = source;
    }

    /** Returns the number of bits of the unsigned {@code value}. */
    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
