package io.bullpen.exchange;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.Runs;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Computes the {@code MergeOrder} of a step's rows. It packs each row into one word,
 *
 * <pre>
 * | key ID | leading bits of the time since the step's first row | row index |
 * </pre>
 *
 * radix-sorts the words, and compares rows only within the runs that the first two fields leave tied.
 */
final class RowSorter {
    private static final int DIGIT_BITS = 10;
    private static final int MAX_TIME_BITS = 2 * DIGIT_BITS;

    /** Key IDs outlive a step to save interning, but each costs a counter per step. Beyond a limit they start anew. */
    private static final int MAX_RETAINED_KEYS = 1 << 19;

    private static final int MAX_RETAINED_KEY_BYTES = 64 << 20;

    /** Keys with this many rows in a step precede the others, so that their batches have long {@link Runs}. */
    private static final int MIN_FREQUENT_KEY_ROWS = 32;

    private final Vector[] keys;
    private final Vector times;
    private final Vector sequences;
    private final boolean assignsSequences;
    private final List<TieBreaker> tieBreakers;
    private final IntComparator comparator;
    private final KeyTable keyTable;
    private long[] entries = {};
    private long[] spareEntries = {};
    private int[] counts = {};
    private int[] order = {};
    private int[] spareOrder = {};
    private int stepKeyCount;

    private record TieBreaker(SortKey key, Vector values) implements IntComparator {
        @Override
        public int compare(int left, int right) {
            boolean leftPresent = values.getMark(left) == Vector.PRESENT;
            boolean rightPresent = values.getMark(right) == Vector.PRESENT;
            if (!leftPresent || !rightPresent) {
                return key.nullsFirst()
                        ? Boolean.compare(leftPresent, rightPresent)
                        : Boolean.compare(rightPresent, leftPresent);
            }
            return key.descending()
                    ? VectorRows.compareValues(values, right, values, left)
                    : VectorRows.compareValues(values, left, values, right);
        }

        boolean hasOrderedWords() {
            return !values.isWide() && values.getType().kind() != TypeKind.VARCHAR;
        }

        /** Returns a word per row, such that a row with a smaller word comes first. Requires {@link #hasOrderedWords}. */
        long[] computeOrderedWords(int rowCount) {
            long magnitudeMask = values.getType().kind() == TypeKind.DOUBLE ? Long.MAX_VALUE : 0;
            long directionMask = key.descending() ? -1 : 0;
            long markedWord = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
            long[] orderedWords = new long[rowCount];
            for (int row = 0; row < rowCount; row++) {
                long word = values.getWords()[row];
                orderedWords[row] = values.getMark(row) == Vector.PRESENT
                        ? word ^ ((word >> 63) & magnitudeMask) ^ directionMask
                        : markedWord;
            }
            return orderedWords;
        }
    }

    /** Creates a sorter for the vectors that {@code columns} returns, which are refilled for every step. */
    RowSorter(PhysicalOperator.MergeOrder plan, Function<Expression, Vector> columns) {
        keys = plan.keys().stream().map(columns).toArray(Vector[]::new);
        times = columns.apply(PhysicalOperator.TIME);
        sequences = columns.apply(PhysicalOperator.SEQUENCE);
        keyTable = new KeyTable(plan.keys().stream().map(Expression::type).toList());
        assignsSequences = !plan.tieBreakers().isEmpty();
        IntComparator combined = assignsSequences ? this::compareTimes : this::comparePositions;
        tieBreakers = plan.tieBreakers().stream()
                .map(key -> new TieBreaker(key, columns.apply(key.expression())))
                .toList();
        for (IntComparator tieBreaker : tieBreakers) {
            combined = combined.thenComparing(tieBreaker);
        }
        comparator = combined;
    }

    /** Returns the row indexes in order, in an array that the next call reuses. */
    int[] sortRows(int rowCount) {
        entries = LongArrays.grow(entries, rowCount, 0);
        spareEntries = LongArrays.grow(spareEntries, rowCount, 0);
        order = IntArrays.grow(order, rowCount, 0);
        spareOrder = IntArrays.grow(spareOrder, rowCount, 0);
        if (keyTable.size() > MAX_RETAINED_KEYS || keyTable.getRetainedBytes() > MAX_RETAINED_KEY_BYTES) {
            keyTable.clear();
        }
        int[] keyIds = spareOrder;
        keyTable.internKeys(keys, rowCount, keyIds);
        int rowBits = countBits(rowCount);
        int timeBits = packEntries(keyIds, rowCount, rowBits);
        for (int bit = 0; bit < timeBits; bit += DIGIT_BITS) {
            int digitCount = 1 << Math.min(DIGIT_BITS, timeBits - bit);
            sortByDigit(rowCount, rowBits + bit, digitCount - 1, digitCount, Integer.MAX_VALUE);
        }
        stepKeyCount = 1;
        if (keyTable.size() > 1) {
            sortByDigit(rowCount, rowBits + timeBits, Integer.MAX_VALUE, keyTable.size(), MIN_FREQUENT_KEY_ROWS);
            stepKeyCount += countKeyChanges(rowCount, rowBits + timeBits);
        }
        resolveTies(rowCount, rowBits);
        if (assignsSequences) {
            for (int i = 0; i < rowCount; i++) {
                sequences.getWords()[order[i]] = (long) i - rowCount;
            }
        }
        return order;
    }

    /** Returns the number of distinct keys in the last order. */
    int getStepKeyCount() {
        return stepKeyCount;
    }

    /** Fills {@code entries} and returns the width of their time field. */
    private int packEntries(int[] keyIds, int rowCount, int rowBits) {
        long[] timeWords = chooseTimeWords(rowCount);
        long minTime = Long.MAX_VALUE;
        long maxTime = Long.MIN_VALUE;
        for (int row = 0; row < rowCount; row++) {
            minTime = Math.min(minTime, timeWords[row]);
            maxTime = Math.max(maxTime, timeWords[row]);
        }
        int rangeBits = countBits(maxTime - minTime);
        int timeBits = Math.min(rangeBits, Math.min(MAX_TIME_BITS, Long.SIZE - rowBits - countBits(keyTable.size())));
        for (int row = 0; row < rowCount; row++) {
            long time = (timeWords[row] - minTime) >>> (rangeBits - timeBits);
            entries[row] = ((((long) keyIds[row] << timeBits) | time) << rowBits) + row;
        }
        return timeBits;
    }

    /** The results of one window have one time, so their first tie breaker takes its bits. */
    private long[] chooseTimeWords(int rowCount) {
        return assignsSequences
                        && tieBreakers.getFirst().hasOrderedWords()
                        && Runs.findRunEnd(times.getWords(), 0, rowCount) == rowCount
                ? tieBreakers.getFirst().computeOrderedWords(rowCount)
                : times.getWords();
    }

    /** Performs one stable counting sort. The digits with at least {@code minLeadingRows} rows precede the others. */
    private void sortByDigit(int rowCount, int shift, int mask, int digitCount, int minLeadingRows) {
        counts = IntArrays.grow(counts, digitCount, 0);
        int[] offsets = counts;
        long[] source = entries;
        long[] target = spareEntries;
        Arrays.fill(offsets, 0, digitCount, 0);
        for (int i = 0; i < rowCount; i++) {
            offsets[(int) (source[i] >>> shift) & mask]++;
        }
        replaceCountsByOffsets(offsets, digitCount, minLeadingRows);
        for (int i = 0; i < rowCount; i++) {
            target[offsets[(int) (source[i] >>> shift) & mask]++] = source[i];
        }
        entries = target;
        spareEntries = source;
    }

    private static void replaceCountsByOffsets(int[] counts, int digitCount, int minLeadingRows) {
        int trailingOffset = 0;
        for (int digit = 0; digit < digitCount; digit++) {
            trailingOffset += counts[digit] & ~((counts[digit] - minLeadingRows) >> 31);
        }
        int leadingOffset = 0;
        for (int digit = 0; digit < digitCount; digit++) {
            int count = counts[digit];
            if (count >= minLeadingRows) {
                counts[digit] = leadingOffset;
                leadingOffset += count;
            } else {
                counts[digit] = trailingOffset;
                trailingOffset += count;
            }
        }
    }

    private int countKeyChanges(int rowCount, int keyShift) {
        long count = 0;
        for (int i = 1; i < rowCount; i++) {
            count += -((entries[i] ^ entries[i - 1]) >>> keyShift) >>> 63;
        }
        return (int) count;
    }

    private void resolveTies(int rowCount, int rowBits) {
        long[] sorted = entries;
        int rowMask = (1 << rowBits) - 1;
        for (int i = 0; i < rowCount; i++) {
            order[i] = (int) sorted[i] & rowMask;
        }
        int start = 0;
        for (int end = 1; end <= rowCount; end++) {
            if (end == rowCount || (sorted[end] ^ sorted[end - 1]) >>> rowBits != 0) {
                if (end - start > 1) {
                    System.arraycopy(order, start, spareOrder, start, end - start);
                    IntArrays.mergeSort(order, start, end, comparator, spareOrder);
                }
                start = end;
            }
        }
    }

    private int compareTimes(int left, int right) {
        return Long.compare(times.getWords()[left], times.getWords()[right]);
    }

    private int comparePositions(int left, int right) {
        int byTime = compareTimes(left, right);
        return byTime != 0
                ? byTime
                : Long.compare(sequences.getWords()[left], sequences.getWords()[right]);
    }

    /** Returns the number of bits of the unsigned {@code value}. */
    private static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
