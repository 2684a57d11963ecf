package io.bullpen.runtime;

import io.bullpen.data.Vector;
import java.util.Arrays;
import java.util.stream.IntStream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Vector loops between columns and masks in the layout of {@link RowMask}, for any vector width. Each handles 64 rows at a time,
 * and ignores the values of rows beyond the batch. See journal/vector-kernels.md for the operations that are portable.
 *
 * <p>No method takes or returns a vector: unless the JIT compiler inlined it, every call would allocate.
 */
public final class MaskKernels {
    public static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > Long.SIZE ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Integer> INDEXES =
            IntVector.SPECIES_PREFERRED.length() > Byte.SIZE ? IntVector.SPECIES_256 : IntVector.SPECIES_PREFERRED;

    private static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.length() > Integer.SIZE ? IntVector.SPECIES_512 : IntVector.SPECIES_PREFERRED;
    /** Element i has only bit i. An AND with a broadcast mask word selects lanes, which VectorMask.fromLong cannot on NEON. */
    private static final long[] ROW_BITS =
            IntStream.range(0, Long.SIZE).mapToLong(row -> 1L << row).toArray();

    private static final int[] INT_ROW_BITS =
            IntStream.range(0, Integer.SIZE).map(row -> 1 << row).toArray();
    private static final int[] BIT_INDEXES = createIndexTable(INDEXES.length());

    private MaskKernels() {}

    /** Returns {@code words}, or a copy if it is too short for the loops over {@code rowCount} rows. */
    public static long[] padWords(long[] words, int rowCount) {
        int length = RowMask.countWords(rowCount) * Long.SIZE;
        return words.length >= length ? words : Arrays.copyOf(words, length);
    }

    /** Keeps the rows whose word exceeds {@code threshold} if {@code expected} is true, and otherwise the other rows. */
    public static void keepGreater(long[] words, long threshold, boolean expected, RowMask mask) {
        long[] maskWords = mask.getWords();
        long[] values = padWords(words, mask.getWordCount() * Long.SIZE);
        long inversion = expected ? 0 : -1;
        for (int index = 0, count = mask.getWordCount(); index < count; index++) {
            if (maskWords[index] != 0) {
                long bits = 0;
                for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                    LongVector vector = LongVector.fromArray(LONGS, values, index * Long.SIZE + lane);
                    bits |= vector.compare(VectorOperators.GT, threshold).toLong() << lane;
                }
                maskWords[index] &= bits ^ inversion;
            }
        }
    }

    /** Is {@link #keepGreater(long[], long, boolean, RowMask)} for padded {@code values} of 32 bits. */
    public static void keepGreater(int[] values, int threshold, boolean expected, RowMask mask) {
        long[] maskWords = mask.getWords();
        long inversion = expected ? 0 : -1;
        for (int index = 0, count = mask.getWordCount(); index < count; index++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                IntVector vector = IntVector.fromArray(INTS, values, index * Long.SIZE + lane);
                bits |= vector.compare(VectorOperators.GT, threshold).toLong() << lane;
            }
            maskWords[index] &= bits ^ inversion;
        }
    }

    /** Is {@link #keepGreater(long[], long, boolean, RowMask)} for a wide {@code column}, and a threshold of two words. */
    public static void keepGreaterWide(Vector column, long high, long low, boolean expected, RowMask mask) {
        long[] maskWords = mask.getWords();
        long[] lowWords = padWords(column.getWords(), mask.getWordCount() * Long.SIZE);
        long[] highBits = padWords(column.getHighBits(), mask.getWordCount() * Long.SIZE);
        long inversion = expected ? 0 : -1;
        for (int index = 0, count = mask.getWordCount(); index < count; index++) {
            long bits = 0;
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                LongVector lows = LongVector.fromArray(LONGS, lowWords, index * Long.SIZE + lane);
                LongVector highs = LongVector.fromArray(LONGS, highBits, index * Long.SIZE + lane)
                        .lanewise(VectorOperators.XOR, lows.lanewise(VectorOperators.ASHR, Long.SIZE - 1));
                VectorMask<Long> lowGreater =
                        lows.add(Long.MIN_VALUE).compare(VectorOperators.GT, low + Long.MIN_VALUE);
                bits |= highs.compare(VectorOperators.GT, high)
                                .or(highs.eq(high).and(lowGreater))
                                .toLong()
                        << lane;
            }
            maskWords[index] &= bits ^ inversion;
        }
    }

    /** Returns the number of bits in the first {@code wordCount} of {@code words}. */
    static int countBits(long[] words, int wordCount) {
        LongVector counts = LongVector.zero(LONGS);
        int index = 0;
        for (; index < LONGS.loopBound(wordCount); index += LONGS.length()) {
            counts = counts.add(LongVector.fromArray(LONGS, words, index).lanewise(VectorOperators.BIT_COUNT));
        }
        long count = counts.reduceLanes(VectorOperators.ADD);
        for (; index < wordCount; index++) {
            count += Long.bitCount(words[index]);
        }
        return (int) count;
    }

    /** Returns a bit for each of the 64 words from {@code firstRow} whose {@code testedBits} equal {@code expected}. */
    public static long selectEqual(long[] words, int firstRow, long testedBits, long expected) {
        long bits = 0;
        for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
            LongVector vector = LongVector.fromArray(LONGS, words, firstRow + lane);
            bits |= vector.and(testedBits).eq(expected).toLong() << lane;
        }
        return bits;
    }

    /** Returns a bit for each of the 64 words from {@code firstRow}, which is not 0, that differs from its predecessor. */
    public static long selectChanges(long[] words, int firstRow) {
        long bits = 0;
        for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
            LongVector previous = LongVector.fromArray(LONGS, words, firstRow + lane - 1);
            bits |= LongVector.fromArray(LONGS, words, firstRow + lane)
                            .eq(previous)
                            .toLong()
                    << lane;
        }
        return ~bits;
    }

    /** Keeps the rows in which {@code column} has {@code mark}. */
    public static void keepMark(Vector column, byte mark, RowMask mask) {
        long[] maskWords = mask.getWords();
        int count = mask.getWordCount();
        if (!column.hasMarks()) {
            Arrays.fill(maskWords, 0, mark == Vector.PRESENT ? 0 : count, 0);
            return;
        }
        byte[] marks = column.useMarks();
        keepEqualBytes(marks.length >= count * Long.SIZE ? marks : Arrays.copyOf(marks, count * Long.SIZE), mark, mask);
    }

    /** Keeps the rows whose element of the padded {@code bytes} equals {@code expected}. */
    public static void keepEqualBytes(byte[] bytes, byte expected, RowMask mask) {
        long[] maskWords = mask.getWords();
        for (int index = 0, count = mask.getWordCount(); index < count; index++) {
            maskWords[index] &= selectEqualBytes(bytes, index * Long.SIZE, expected);
        }
    }

    /** Returns a bit for each of the 64 {@code bytes} from {@code start} that equals {@code expected}. */
    public static long selectEqualBytes(byte[] bytes, int start, byte expected) {
        long bits = 0;
        for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
            bits |= ByteVector.fromArray(BYTES, bytes, start + lane)
                            .eq(expected)
                            .toLong()
                    << lane;
        }
        return bits;
    }

    /** Returns the set of the words of the rows of {@code mask}, as the bits at their low six bits. */
    public static long collectMembers(long[] words, RowMask mask) {
        long[] maskWords = mask.getWords();
        LongVector members = LongVector.zero(LONGS);
        for (int index = 0, count = mask.getWordCount(); index < count; index++) {
            LongVector absentBits = LongVector.broadcast(LONGS, ~maskWords[index]);
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                VectorMask<Long> selected = absentBits
                        .and(LongVector.fromArray(LONGS, ROW_BITS, lane))
                        .eq(0);
                LongVector values = LongVector.fromArray(LONGS, words, index * Long.SIZE + lane);
                members = members.or(LongVector.zero(LONGS).blend(1, selected).lanewise(VectorOperators.LSHL, values));
            }
        }
        return members.reduceLanes(VectorOperators.OR);
    }

    /**
     * Writes {@code firstRow} plus the index of each of {@code bits} to {@code rows}, from index {@code start}, and returns the end.
     * It overwrites up to eight further elements.
     */
    public static int listBits(long bits, int firstRow, int[] rows, int start) {
        int end = start;
        for (int lane = 0; lane < Long.SIZE; lane += INDEXES.length()) {
            int laneBits = (int) (bits >>> lane) & ((1 << INDEXES.length()) - 1);
            IntVector.fromArray(INDEXES, BIT_INDEXES, laneBits * INDEXES.length())
                    .add(firstRow + lane)
                    .intoArray(rows, end);
            end += Integer.bitCount(laneBits);
        }
        return end;
    }

    /**
     * Writes to {@code target} the rows of {@code mask} from {@code source}, and the other rows from {@code other}. All arrays are padded.
     *
     * @param sourceBits is ANDed with the index of each block of 64 rows of {@code source}. With 0, a constant stays in the cache
     */
    public static void blendWords(RowMask mask, long[] source, int sourceBits, long[] other, long[] target) {
        long[] maskWords = mask.getWords();
        for (int index = 0, count = mask.getWordCount(); index < count; index++) {
            LongVector bits = LongVector.broadcast(LONGS, maskWords[index]);
            int sourceStart = (index & sourceBits) * Long.SIZE;
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                int row = index * Long.SIZE + lane;
                VectorMask<Long> absent =
                        bits.and(LongVector.fromArray(LONGS, ROW_BITS, lane)).eq(0);
                LongVector.fromArray(LONGS, source, sourceStart + lane)
                        .blend(LongVector.fromArray(LONGS, other, row), absent)
                        .intoArray(target, row);
            }
        }
    }

    /**
     * Returns the wrapped sum of some {@code words}. For each i in [start, end), {@code bits[i]} selects among the rows of the mask
     * word at {@code wordIndexes[i]}.
     */
    public static long sumWords(long[] words, int[] wordIndexes, long[] bits, int start, int end) {
        LongVector sums = LongVector.zero(LONGS);
        for (int i = start; i < end; i++) {
            int firstRow = wordIndexes[i] * Long.SIZE;
            LongVector absentBits = LongVector.broadcast(LONGS, ~bits[i]);
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                VectorMask<Long> selected = absentBits
                        .and(LongVector.fromArray(LONGS, ROW_BITS, lane))
                        .eq(0);
                sums = sums.add(
                        LongVector.zero(LONGS).blend(LongVector.fromArray(LONGS, words, firstRow + lane), selected));
            }
        }
        return sums.reduceLanes(VectorOperators.ADD);
    }

    /** Is {@link #sumWords} for {@code values} whose sum fits an int. */
    public static int sumInts(int[] values, int[] wordIndexes, long[] bits, int start, int end) {
        IntVector sums = IntVector.zero(INTS);
        IntVector laneBits = IntVector.fromArray(INTS, INT_ROW_BITS, 0);
        for (int i = start; i < end; i++) {
            int firstRow = wordIndexes[i] * Long.SIZE;
            long absentBits = ~bits[i];
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                VectorMask<Integer> selected =
                        laneBits.and((int) (absentBits >>> lane)).eq(0);
                sums = sums.add(
                        IntVector.zero(INTS).blend(IntVector.fromArray(INTS, values, firstRow + lane), selected));
            }
        }
        return sums.reduceLanes(VectorOperators.ADD);
    }

    /** Is {@link #sumWords} for the word whose XOR with {@code inversion} is greatest: the maximum for 0, and the minimum for -1. */
    public static long findExtreme(long[] words, long inversion, int[] wordIndexes, long[] bits, int start, int end) {
        LongVector identity = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        LongVector maximums = identity;
        for (int i = start; i < end; i++) {
            int firstRow = wordIndexes[i] * Long.SIZE;
            LongVector absentBits = LongVector.broadcast(LONGS, ~bits[i]);
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                VectorMask<Long> selected = absentBits
                        .and(LongVector.fromArray(LONGS, ROW_BITS, lane))
                        .eq(0);
                LongVector values =
                        LongVector.fromArray(LONGS, words, firstRow + lane).lanewise(VectorOperators.XOR, inversion);
                maximums = maximums.max(identity.blend(values, selected));
            }
        }
        return maximums.reduceLanes(VectorOperators.MAX) ^ inversion;
    }

    /** For each combination of {@code laneCount} bits, lists that many elements, which start with the indexes of those bits. */
    private static int[] createIndexTable(int laneCount) {
        return IntStream.range(0, 1 << laneCount)
                .flatMap(bits -> IntStream.range(0, 2 * laneCount)
                        .filter(index -> index >= laneCount || (bits >>> index & 1) != 0)
                        .limit(laneCount))
                .toArray();
    }
}
