package io.bullpen.exchange;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import java.util.Arrays;

/**
 * Compresses a sequence of words whose length the reader knows. Each word is its distance from the lowest one in as many bits as the
 * largest needs, or else a varint of its difference from the previous one, which suits the positions of rows from several partitions.
 *
 * <pre>
 * | bit count: byte | lowest word: varint | bits |    or    | DELTAS: byte | differences: varints |
 * </pre>
 */
final class PackedWords {
    private static final int DELTAS = -1;

    /** With fewer bits, varints would save little, and they take twice as long. */
    private static final int MIN_DELTA_BIT_COUNT = 40;

    /** A longer field could span nine bytes, so it takes a whole word. */
    private static final int MAX_PACKED_BIT_COUNT = 56;

    private PackedWords() {}

    /**
     * A number of which words are expected to be multiples. Dividing by it is a bijection of all words, so any other word merely needs
     * more bits.
     *
     * @param triesDeltas false if consecutive words are known to be unrelated
     */
    record Unit(int shift, long oddFactor, long inverse, boolean triesDeltas) {
        static final Unit ONE = of(1, /* triesDeltas= */ false);

        static Unit of(long value, boolean triesDeltas) {
            int shift = Long.numberOfTrailingZeros(value);
            long oddFactor = value >>> shift;
            // Each step of Newton's method doubles the number of correct low bits, from 3.
            long inverse = oddFactor;
            for (int step = 0; step < 5; step++) {
                inverse *= 2 - oddFactor * inverse;
            }
            return new Unit(shift, oddFactor, inverse, triesDeltas);
        }

        boolean isOne() {
            return shift == 0 && oddFactor == 1;
        }
    }

    /** Writes the first {@code count} of {@code words}, which it changes unless {@code unit} is 1. */
    static void writeWords(long[] words, int count, Unit unit, ByteWriter target) {
        if (count == 0) {
            return;
        }
        var range = new ColumnBounds.Range();
        range.includeWords(words, 0, count);
        int bitCount = BitField.countBits(range.max - range.min);
        if (unit.triesDeltas && bitCount >= MIN_DELTA_BIT_COUNT && tryWriteDeltas(words, count, bitCount, target)) {
            return;
        }
        bitCount = unit.isOne() ? bitCount : divideWords(words, count, range.min, unit);
        bitCount = bitCount > MAX_PACKED_BIT_COUNT ? Long.SIZE : bitCount;
        target.writeByte(bitCount);
        target.writeVarint(range.min);
        packBits(words, count, unit.isOne() ? range.min : 0, bitCount, target);
    }

    /** Fills {@code [start, start + count)} of {@code words}. It reads up to 8 bytes after them. */
    static void readWords(ByteReader source, Unit unit, long[] words, int start, int count) {
        if (count == 0) {
            return;
        }
        int bitCount = source.readByte();
        if (bitCount == DELTAS) {
            long word = 0;
            for (int index = start; index < start + count; index++) {
                word += source.readVarint();
                words[index] = word;
            }
            return;
        }
        long base = source.readVarint();
        if (bitCount == 0) {
            Arrays.fill(words, start, start + count, base);
            return;
        }
        ByteSlice bits = source.readBytes(countBytes(count, bitCount));
        unpackBits(bits, bitCount, unit.isOne() ? base : 0, words, start, count);
        if (!unit.isOne()) {
            multiplyWords(words, start, start + count, base, unit);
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
        bytes[next++] = DELTAS;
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

    /** Replaces the words by their distances from {@code base} in {@code unit}, and returns the bit count of the largest. */
    private static int divideWords(long[] words, int count, long base, Unit unit) {
        long allBits = 0;
        for (int index = 0; index < count; index++) {
            words[index] = Long.rotateRight((words[index] - base) * unit.inverse, unit.shift);
            allBits |= words[index];
        }
        return BitField.countBits(allBits);
    }

    private static void multiplyWords(long[] words, int start, int end, long base, Unit unit) {
        for (int index = start; index < end; index++) {
            words[index] = Long.rotateLeft(words[index], unit.shift) * unit.oddFactor + base;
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
