package io.bullpen.data;

/** Arithmetic on times and counts in which {@code Long.MIN_VALUE} and {@code Long.MAX_VALUE} stand for no bound. */
public final class SaturatingMath {
    private SaturatingMath() {}

    /** Returns the {@code long} that is nearest to the exact sum. */
    public static long addSaturated(long first, long second) {
        return second > 0
                ? Math.min(first, Long.MAX_VALUE - second) + second
                : Math.max(first, Long.MIN_VALUE - second) + second;
    }
}
