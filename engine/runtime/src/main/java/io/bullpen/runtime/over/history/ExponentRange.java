package io.bullpen.runtime.over.history;

/** Bounds of the binary exponents of doubles. Zeros are ignored, and so are NULLs, whose word is that of -0.0. */
public final class ExponentRange {
    private long minMagnitude = Long.MAX_VALUE;
    private long maxMagnitude;

    public boolean isEmpty() {
        return maxMagnitude == 0;
    }

    public int getMin() {
        return Math.getExponent(Double.longBitsToDouble(minMagnitude));
    }

    public int getMax() {
        return Math.getExponent(Double.longBitsToDouble(maxMagnitude));
    }

    void addValues(long[] words, int count) {
        long min = minMagnitude;
        long max = maxMagnitude;
        for (int i = 0; i < count; i++) {
            // Subtracting 1 turns a zero into the largest magnitude.
            min = Math.min(min, (words[i] - 1) & Long.MAX_VALUE);
            max = Math.max(max, words[i] & Long.MAX_VALUE);
        }
        minMagnitude = min;
        maxMagnitude = max;
    }
}
