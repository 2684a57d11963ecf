package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.math.BigInteger;
import java.util.Arrays;

/**
 * Compresses a sequence of words whose length the reader knows. Each word is its distance from the lowest one in as many bits as the
 * largest needs, or else a varint of its difference from the previous one, which suits the positions of rows from several partitions.
 *
 * <pre>
 * | unit index * 65 + bit count: byte | lowest word: varint | bits |    or    | DELTAS: byte | differences: varints |
 * </pre>
 */
final class PackedWords {
    private static final int DELTAS = 0xFF;

    /** Times are nanoseconds, but usually whole microseconds or milliseconds. */
    private static final Unit[] UNITS = {Unit.of(1), Unit.of(1_000), Unit.of(1_000_000)};

    private static final int UNIT_STRIDE = Long.SIZE + 1;

    /** With fewer bits, varints would save little, and they take twice as long. */
    private static final int MIN_DELTA_BIT_COUNT = 40;

    /** A longer field could span nine bytes, so it takes a whole word. */
    private static final int MAX_PACKED_BIT_COUNT = 56;

    private PackedWords() {}

    /** What is known about a sequence, and so which forms are worth trying. */
    enum Kind {
        UNRELATED,
        INTEGERS,
        TIMES
    }

    /** A number of which words may be multiples. Dividing by it is a bijection of all words, in which other ones become large. */
    private record Unit(int shift, long oddFactor, long inverse) {
        static Unit of(long value) {
            int shift = Long.numberOfTrailingZeros(value);
            long oddFactor = value >>> shift;
            return new Unit(
                    shift,
                    oddFactor,
                    BigInteger.valueOf(oddFactor)
                            .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
                            .longValue());
        }

        long divide(long word) {
            return Long.rotateRight(word * inverse, shift);
        }

        long multiply(long quotient) {
            return Long.rotateLeft(quotient, shift) * oddFactor;
        }
    }

    /** Writes the first {@code count} of {@code words}, which it may change if they are {@code TIMES}. */
    static void writeWords(long[] words, int count, Kind kind, ByteWriter target) {
        if (count == 0) {
            return;
        }
        long min = words[0];
        long max = min;
        for (int index = 0; index < count; index++) {
            min = Math.min(min, words[index]);
            max = Math.max(max, words[index]);
        }
        int bitCount = BitField.countBits(max - min);
        if (kind == Kind.INTEGERS
                && bitCount >= MIN_DELTA_BIT_COUNT
                && tryWriteDeltas(words, count, bitCount, target)) {
            return;
        }
        int unitIndex = kind == Kind.TIMES && bitCount > 0 ? findUnit(words, count, min, max - min) : 0;
        if (unitIndex > 0) {
            divideWords(words, count, min, UNITS[unitIndex]);
            bitCount = BitField.countBits(UNITS[unitIndex].divide(max - min));
        }
        bitCount = bitCount > MAX_PACKED_BIT_COUNT ? Long.SIZE : bitCount;
        target.writeByte(unitIndex * UNIT_STRIDE + bitCount);
        target.writeVarint(min);
        packBits(words, count, unitIndex > 0 ? 0 : min, bitCount, target);
    }

    /** Fills {@code [start, start + count)} of {@code words}. It reads up to 8 bytes after them. */
    static void readWords(ByteReader source, long[] words, int start, int count) {
        if (count == 0) {
            return;
        }
        int header = source.readByte() & 0xFF;
        if (header == DELTAS) {
            long word = 0;
            for (int index = start; index < start + count; index++) {
                word += source.readVarint();
                words[index] = word;
            }
            return;
        }
        int unitIndex = header / UNIT_STRIDE;
        int bitCount = header % UNIT_STRIDE;
        long base = source.readVarint();
        if (bitCount == 0) {
            Arrays.fill(words, start, start + count, base);
            return;
        }
        unpackBits(
                source.readBytes(countBytes(count, bitCount)), bitCount, unitIndex > 0 ? 0 : base, words, start, count);
        if (unitIndex > 0) {
            multiplyWords(words, start, start + count, base, UNITS[unitIndex]);
        }
    }

    private static int countBytes(int count, int bitCount) {
        return Math.toIntExact(((long) count * bitCount + Byte.SIZE - 1) / Byte.SIZE);
    }

    private static boolean tryWriteDeltas(long[] words, int count, int bitCount, ByteWriter target) {
        int maxBytes = countBytes(count, bitCount) / 2 + Long.BYTES;
        byte[] bytes = target.reserve(maxBytes + 2 * ByteWriter.MAX_VARINT_BYTES);
        int limit = target.getLength() + maxBytes;
        int next = target.getLength();
        bytes[next++] = (byte) DELTAS;
        long previous = 0;
        for (int index = 0; index < count && next <= limit; index++) {
            next = ByteWriter.putPaddedVarint(bytes, next, words[index] - previous);
            previous = words[index];
        }
        if (next <= limit) {
            target.setLength(next);
        }
        return next <= limit;
    }

    /** Returns the index of the largest unit that divides the distances of all words from {@code base}, of which {@code range} is the largest. */
    private static int findUnit(long[] words, int count, long base, long range) {
        for (int unitIndex = UNITS.length - 1; unitIndex > 0; unitIndex--) {
            Unit unit = UNITS[unitIndex];
            int bitCount = BitField.countBits(unit.divide(range));
            if (bitCount < BitField.countBits(range)
                    && BitField.countBits(uniteQuotients(words, count, base, unit)) == bitCount) {
                return unitIndex;
            }
        }
        return 0;
    }

    private static long uniteQuotients(long[] words, int count, long base, Unit unit) {
        long allBits = 0;
        for (int index = 0; index < count; index++) {
            allBits |= unit.divide(words[index] - base);
        }
        return allBits;
    }

    private static void divideWords(long[] words, int count, long base, Unit unit) {
        for (int index = 0; index < count; index++) {
            words[index] = unit.divide(words[index] - base);
        }
    }

    private static void multiplyWords(long[] words, int start, int end, long base, Unit unit) {
        for (int index = start; index < end; index++) {
            words[index] = unit.multiply(words[index]) + base;
        }
    }

    private static void packBits(long[] words, int count, long base, int bitCount, ByteWriter target) {
        int byteCount = countBytes(count, bitCount);
        byte[] bytes = target.reserve(byteCount + Long.BYTES);
        int next = target.getLength();
        target.setLength(next + byteCount);
        if (bitCount == Long.SIZE) {
            for (int index = 0; index < count; index++) {
                ByteWriter.putLong(bytes, next + index * Long.BYTES, words[index] - base);
            }
            return;
        }
        long pending = 0;
        int pendingBitCount = 0;
        for (int index = 0; index < count && bitCount > 0; index++) {
            pending |= (words[index] - base) << pendingBitCount;
            pendingBitCount += bitCount;
            ByteWriter.putLong(bytes, next, pending);
            next += pendingBitCount >>> 3;
            pending >>>= pendingBitCount & -Byte.SIZE;
            pendingBitCount &= Byte.SIZE - 1;
        }
    }

    private static void unpackBits(ByteSlice bits, int bitCount, long base, long[] words, int start, int count) {
        byte[] bytes = bits.array();
        long mask = -1L >>> -bitCount;
        long position = (long) bits.offset() * Byte.SIZE;
        for (int index = start; index < start + count; index++, position += bitCount) {
            words[index] = base + ((ByteReader.getLong(bytes, (int) (position >>> 3)) >>> (position & 7)) & mask);
        }
    }
}
