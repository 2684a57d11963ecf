package io.bullpen.kafka.batch;

import java.util.stream.IntStream;

/** Combines CRC-32C values. They are polynomials over two elements, with the coefficient of x^0 in the highest bit. */
final class Checksums {
    private static final int POLYNOMIAL = 0x82F63B78;
    private static final int X_TO_THE_EIGHTH = 1 << (Integer.SIZE - 1 - Byte.SIZE);

    /** Element i is the factor by which {@code 2^i} further bytes change the contribution of the earlier ones. */
    private static final int[] FACTORS = IntStream.iterate(X_TO_THE_EIGHTH, factor -> multiply(factor, factor))
            .limit(Integer.SIZE)
            .toArray();

    private Checksums() {}

    /** Returns the checksum of the bytes of {@code first}, followed by the {@code secondLength} bytes of {@code second}. */
    static int concatenate(int first, int second, int secondLength) {
        int shifted = first;
        for (int bits = secondLength; bits != 0; bits &= bits - 1) {
            shifted = multiply(shifted, FACTORS[Integer.numberOfTrailingZeros(bits)]);
        }
        return shifted ^ second;
    }

    private static int multiply(int left, int right) {
        int product = 0;
        int term = right;
        for (int bits = left; bits != 0; bits <<= 1) {
            product ^= term & (bits >> 31);
            term = (term >>> 1) ^ (POLYNOMIAL & -(term & 1));
        }
        return product;
    }
}
