package io.bullpen.environment;

/** A delay or a timeout that starts at {@code initialMillis}, and doubles up to {@code maxDoublingCount} times. */
public record ExponentialBackoff(long initialMillis, int maxDoublingCount) {
    /** Returns the duration after {@code doublingCount} doublings, or 0 if that count is negative. */
    public long computeMillis(int doublingCount) {
        return doublingCount < 0 ? 0 : initialMillis << Math.min(doublingCount, maxDoublingCount);
    }
}
