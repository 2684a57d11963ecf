package io.bullpen.runtime;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Conversions between masks and columns, with the Vector API. Each handles the 64 rows of one word of a mask. */
public final class Lanes {
private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

private Lanes() {}

/** Copies the elements that {@code bits} selects. It may overwrite 64 elements from {@code targetIndex}. */
public static void compressInts(long bits, int[] source, int firstRow, int[] target, int targetIndex) {
int next = targetIndex;
for (int offset = 0; offset < Long.SIZE; offset += INTS.length()) {
long laneBits = (bits >>> offset) & ((1L << INTS.length()) - 1);
IntVector.fromArray(INTS, source, firstRow + offset).compress(VectorMask.fromLong(INTS, laneBits)).intoArray(target, next);
next += Long.bitCount(laneBits);
}
}

/** Is {@link #compressInts} for words. */
public static void compressWords(long bits, long[] source, int firstRow, long[] target, int targetIndex) {
int next = targetIndex;
for (int offset = 0; offset < Long.SIZE; offset += LONGS.length()) {
long laneBits = (bits >>> offset) & ((1L << LONGS.length()) - 1);
LongVector.fromArray(LONGS, source, firstRow + offset).compress(VectorMask.fromLong(LONGS, laneBits)).intoArray(target, next);
next += Long.bitCount(laneBits);
}
}

/** Copies the words of all rows of {@code mask}. */
public static void compressColumn(long[] mask, int rowCount, long[] source, long[] target) {
int count = 0;
for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
long bits = mask[firstRow / Long.SIZE];
if (firstRow + Long.SIZE <= source.length && count + Long.SIZE <= target.length) {
compressWords(bits, source, firstRow, target, count);
count += Long.bitCount(bits);
continue;
}
for (; bits != 0; bits &= bits - 1) {
target[count++] = source[firstRow + Long.numberOfTrailingZeros(bits)];
}
}
}

public static long packSigns(double[] values, int firstRow) {
long bits = 0;
for (int offset = 0; offset < Long.SIZE; offset += DOUBLES.length()) {
bits |= DoubleVector.fromArray(DOUBLES, values, firstRow + offset).compare(VectorOperators.LT, 0).toLong() << offset;
}
return bits;
}
}
