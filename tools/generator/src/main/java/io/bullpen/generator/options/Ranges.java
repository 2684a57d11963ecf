package io.bullpen.generator.options;

import java.time.Duration;

/** Range checks whose messages name the option. */
final class Ranges {
    static final long MAX_RATE = 100_000_000;
    static final Duration TICK = Duration.ofMillis(1);

    private static final Duration MAX_DURATION = Duration.ofDays(36_500);

    private Ranges() {}

    static <T extends Comparable<T>> void checkRange(String name, T value, T minimum, T maximum) {
        if (value.compareTo(minimum) < 0 || value.compareTo(maximum) > 0) {
            throw new IllegalArgumentException(
                    "The %s is %s; use a value from %s to %s".formatted(name, value, minimum, maximum));
        }
    }

    static void checkDuration(String name, Duration value, Duration minimum) {
        checkRange(name, value, minimum, MAX_DURATION);
    }

    /** Checks an interval for which zero means never. */
    static void checkOptionalInterval(String name, Duration value) {
        checkDuration(name, value, value.isZero() ? Duration.ZERO : TICK);
    }

    static void checkShare(String name, double value) {
        checkRange(name, value, 0.0, 1.0);
    }
}
