package io.bullpen.runtime.over.history;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.runtime.over.block.ValueArray;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Bit-packs {@link #CHUNK_ROWS} words. The <em>terms</em> are the words that are not NULL or, if their range is smaller, the
 * differences between those. Each is stored as a <em>code</em>: {@code term = base + code * unit}. The unit removes the
 * zeros of coarse timestamps, price ticks and round lots.
 *
 * <pre>
 * | flags: byte | a bit per NULL, if NULLS | first word: varint, if DIFFERENCES | base: varint | unit: varint |
 * | width: byte | codes of that many bits |
 * </pre>
 */
final class ChunkCodec {
    static final int CHUNK_ROWS = 128;

    /** Follows the bytes of a chunk that is decoded, because a code is loaded as a whole word. */
    static final int PADDING_BYTES = Long.BYTES;

    private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    private static final int NULLS = 1;
    private static final int DIFFERENCES = 2;

    /** A wider code might not fit a word after a shift of up to 7 bits, and takes 64. */
    private static final int MAX_PACKED_WIDTH = 56;

    private static final int UNIT_SAMPLE_COUNT = 6;

    private final long[] terms = new long[CHUNK_ROWS + 1];
    private final long[] differences = new long[CHUNK_ROWS];
    private final long[] nullBits = new long[CHUNK_ROWS / Long.SIZE];

    void writeWords(ByteWriter target, long[] words) {
        int count = removeNulls(words);
        int differenceCount = Math.max(count - 1, 0);
        for (int i = 0; i < CHUNK_ROWS; i += LONGS.length()) {
            LongVector.fromArray(LONGS, terms, i + 1)
                    .sub(LongVector.fromArray(LONGS, terms, i))
                    .intoArray(differences, i);
        }
        long minWord = findMin(terms, count);
        long minDifference = findMin(differences, differenceCount);
        long wordRange = findMax(terms) - minWord;
        long differenceRange = findMax(differences) - minDifference;
        boolean usesDifferences = differenceCount > 0 && Long.compareUnsigned(differenceRange, wordRange) < 0;
        target.writeByte((count < CHUNK_ROWS ? NULLS : 0) | (usesDifferences ? DIFFERENCES : 0));
        for (int i = 0; count < CHUNK_ROWS && i < nullBits.length; i++) {
            target.writeLong(nullBits[i]);
        }
        if (usesDifferences) {
            target.writeVarint(terms[0]);
            writeTerms(target, differences, differenceCount, minDifference, differenceRange);
        } else if (count > 0) {
            writeTerms(target, terms, count, minWord, wordRange);
        }
    }

    /** Overwrites the first {@link #CHUNK_ROWS} of {@code words}. */
    void readWords(ByteReader source, long[] words) {
        int flags = source.readByte();
        int count = CHUNK_ROWS;
        for (int i = 0; (flags & NULLS) != 0 && i < nullBits.length; i++) {
            nullBits[i] = source.readLong();
            count -= Long.bitCount(nullBits[i]);
        }
        if ((flags & DIFFERENCES) != 0) {
            long word = source.readVarint();
            readTerms(source, differences, count - 1);
            words[0] = word;
            for (int i = 1; i < count; i++) {
                word += differences[i - 1];
                words[i] = word;
            }
        } else if (count > 0) {
            readTerms(source, words, count);
        }
        for (int row = CHUNK_ROWS - 1; row >= count; row--) {
            words[row] = (nullBits[row >> 6] >>> row & 1) != 0 ? ValueArray.NULL_WORD : words[--count];
        }
    }

    /** Copies the other words to {@code terms}, and returns their number. */
    private int removeNulls(long[] words) {
        if (findMin(words, CHUNK_ROWS) != ValueArray.NULL_WORD) {
            System.arraycopy(words, 0, terms, 0, CHUNK_ROWS);
            return CHUNK_ROWS;
        }
        Arrays.fill(nullBits, 0);
        int count = 0;
        for (int row = 0; row < CHUNK_ROWS; row++) {
            long nullBit = ValueArray.getNullBit(words[row]);
            nullBits[row >> 6] |= nullBit << row;
            terms[count] = words[row];
            count += 1 - (int) nullBit;
        }
        return count;
    }

    /** Overwrites {@code values} with their codes. {@code range} is unsigned. */
    private static void writeTerms(ByteWriter target, long[] values, int count, long base, long range) {
        for (int i = 0; i < CHUNK_ROWS; i += LONGS.length()) {
            LongVector.fromArray(LONGS, values, i).sub(base).intoArray(values, i);
        }
        long unit = range > 1 ? divideByUnit(values, count, range) : 1;
        int width = Long.SIZE - Long.numberOfLeadingZeros(range / unit);
        target.writeVarint(base);
        target.writeVarint(unit);
        target.writeByte(width > MAX_PACKED_WIDTH ? Long.SIZE : width);
        if (width > MAX_PACKED_WIDTH) {
            for (int i = 0; i < count; i++) {
                target.writeLong(values[i]);
            }
            return;
        }
        byte[] bytes = target.reserve((count + 1) * Long.BYTES);
        int index = target.getLength();
        long pendingBits = 0;
        int pendingCount = 0;
        for (int i = 0; i < count; i++) {
            pendingBits |= values[i] << pendingCount;
            pendingCount += width;
            ByteWriter.putLong(bytes, index, pendingBits);
            index += pendingCount >>> 3;
            pendingBits >>>= pendingCount & -Byte.SIZE;
            pendingCount &= Byte.SIZE - 1;
        }
        target.setLength(index + Integer.signum(pendingCount));
    }

    private static void readTerms(ByteReader source, long[] target, int count) {
        long base = source.readVarint();
        long unit = source.readVarint();
        int width = source.readByte();
        long mask = width == 0 ? 0 : -1L >>> -width;
        ByteSlice codes = source.readBytes(Math.ceilDiv(count * width, Byte.SIZE));
        byte[] bytes = codes.array();
        int firstBit = codes.offset() * Byte.SIZE;
        for (int i = 0; i < count; i++) {
            int bit = firstBit + i * width;
            target[i] = base + ((ByteReader.getLong(bytes, bit >>> 3) >>> (bit & (Byte.SIZE - 1))) & mask) * unit;
        }
    }

    /** Divides {@code values}, of which {@code max} is the largest, by their greatest common divisor, and returns that. */
    private static long divideByUnit(long[] values, int count, long max) {
        long unit = max;
        for (int i = 0; unit > 1 && i < Math.min(count, UNIT_SAMPLE_COUNT); i++) {
            unit = computeGreatestCommonDivisor(unit, values[i]);
        }
        while (unit > 1) {
            // A multiple of the unit times the inverse of its odd part, rotated, is the quotient. Anything else is
            // larger.
            int shift = Long.numberOfTrailingZeros(unit);
            long inverse = invertOddWord(unit >>> shift);
            long maxQuotient = max / unit;
            int i = 0;
            while (i < count && Long.compareUnsigned(Long.rotateRight(values[i] * inverse, shift), maxQuotient) <= 0) {
                i++;
            }
            if (i == count) {
                for (i = 0; i < count; i++) {
                    values[i] = (values[i] * inverse) >>> shift;
                }
                break;
            }
            unit = computeGreatestCommonDivisor(unit, values[i]);
        }
        return unit;
    }

    /** Is Stein's algorithm, which needs no division. Requires a positive {@code first}. */
    private static long computeGreatestCommonDivisor(long first, long second) {
        long odd = first >>> Long.numberOfTrailingZeros(first);
        for (long other = second; other != 0; ) {
            other >>>= Long.numberOfTrailingZeros(other);
            long difference = Math.abs(other - odd);
            odd = Math.min(odd, other);
            other = difference;
        }
        return odd << Long.numberOfTrailingZeros(first | second);
    }

    /** Returns the inverse modulo 2^64. Each Newton step doubles the 3 bits that are correct at first. */
    private static long invertOddWord(long word) {
        long inverse = word;
        for (int bitCount = 3; bitCount < Long.SIZE; bitCount *= 2) {
            inverse *= 2 - word * inverse;
        }
        return inverse;
    }

    /** Fills the elements of {@code values} from {@code count} with the first one. */
    private static long findMin(long[] values, int count) {
        Arrays.fill(values, count, CHUNK_ROWS, values[0]);
        LongVector min = LongVector.fromArray(LONGS, values, 0);
        for (int i = LONGS.length(); i < CHUNK_ROWS; i += LONGS.length()) {
            min = min.min(LongVector.fromArray(LONGS, values, i));
        }
        return min.reduceLanes(VectorOperators.MIN);
    }

    /** Follows {@link #findMin}. */
    private static long findMax(long[] values) {
        LongVector max = LongVector.fromArray(LONGS, values, 0);
        for (int i = LONGS.length(); i < CHUNK_ROWS; i += LONGS.length()) {
            max = max.max(LongVector.fromArray(LONGS, values, i));
        }
        return max.reduceLanes(VectorOperators.MAX);
    }
}
