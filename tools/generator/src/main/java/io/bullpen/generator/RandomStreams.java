package io.bullpen.generator;

import io.bullpen.data.Hashing;

/** Random numbers that are a function of a stream's seed and an index, so threads can draw them in any order. */
final class RandomStreams {
    private RandomStreams() {}

    static long drawBits(long seed, long index) {
        return Hashing.mixWord(Hashing.mixWord(index) + seed);
    }

    static double drawFraction(long seed, long index) {
        return (drawBits(seed, index) >>> (Long.SIZE - Double.PRECISION)) * 0x1p-53;
    }
}
