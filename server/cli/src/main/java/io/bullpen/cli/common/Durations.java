package io.bullpen.cli.common;

import io.bullpen.sql.lexer.Intervals;
import java.time.Duration;

/** The durations in the values of options. */
public final class Durations {
    private Durations() {}

    /** Parses an amount with a unit, seconds without one, or a default that the help prints, such as PT0.2S. */
    public static Duration parseDuration(String text) {
        Long nanos = Intervals.tryParseDuration(text.matches("[0-9.]+") ? text + "s" : text.replaceFirst("^PT", ""));
        if (nanos == null) {
            throw new IllegalArgumentException("'%s' is not a duration such as 500ms, 60s or 10m".formatted(text));
        }
        return Duration.ofNanos(nanos);
    }
}
