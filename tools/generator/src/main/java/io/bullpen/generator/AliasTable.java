package io.bullpen.generator;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** Maps 64 random bits to a weighted index in constant time. Unlike a library sampler, it has no random state. */
final class AliasTable {
    private static final long ONE = 1L << 31;

    /** For each index, the probability of keeping it in units of 1 / ONE, and its alias in the low 32 bits. */
    private final long[] entries;

    AliasTable(double[] weights) {
        double meanWeight = Arrays.stream(weights).average().orElseThrow();
        double[] remaining =
                Arrays.stream(weights).map(weight -> weight / meanWeight).toArray();
        entries = new long[weights.length];
        Deque<Integer> light = new ArrayDeque<>();
        Deque<Integer> heavy = new ArrayDeque<>();
        for (int index = 0; index < weights.length; index++) {
            entries[index] = index;
            (remaining[index] < 1 ? light : heavy).push(index);
        }
        while (!light.isEmpty() && !heavy.isEmpty()) {
            int index = light.pop();
            int alias = heavy.pop();
            entries[index] = ((long) (remaining[index] * ONE) << Integer.SIZE) | alias;
            remaining[alias] -= 1 - remaining[index];
            (remaining[alias] < 1 ? light : heavy).push(alias);
        }
    }

    int selectIndex(long randomBits) {
        int index = (int) Math.unsignedMultiplyHigh(randomBits, entries.length);
        long entry = entries[index];
        // A branch on a random comparison would be mispredicted after every cache miss.
        int keepMask = (int) (((randomBits & (ONE - 1)) - (entry >>> Integer.SIZE)) >> 63);
        return (index & keepMask) | ((int) entry & ~keepMask);
    }
}
