package io.bullpen.sql.lexer;

import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The values of timestamp literals, in nanoseconds since the Unix epoch. */
public final class Timestamps {
    private static final Pattern SYNTAX = Pattern.compile(
            "(\\d{4}-\\d\\d-\\d\\d)(?:[T ](\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?)(Z|[+-]\\d\\d(?::\\d\\d)?)?)?");
    private static final Pattern TIME_SYNTAX = Pattern.compile("[\\d:.]+");
    private static final int MIN_YEAR = 1678;
    private static final int MAX_YEAR = 2261;

    private Timestamps() {}

    /** Parses SQL or ISO-8601 text, which is UTC unless it has an offset. Returns null if it is invalid. */
    public static @Nullable Long tryParseTimestamp(String text) {
        Matcher matcher = SYNTAX.matcher(text.trim());
        if (!matcher.matches()) {
            return null;
        }
        try {
            Instant instant = LocalDate.parse(matcher.group(1))
                    .atTime(LocalTime.parse(Objects.requireNonNullElse(matcher.group(2), "00:00")))
                    .toInstant(ZoneOffset.of(Objects.requireNonNullElse(matcher.group(3), "Z")));
            int year = instant.atOffset(ZoneOffset.UTC).getYear();
            return year < MIN_YEAR || year > MAX_YEAR
                    ? null
                    : Duration.between(Instant.EPOCH, instant).toNanos();
        } catch (DateTimeException _) {
            return null;
        }
    }

    /** Parses {@code HH:mm[:ss[.fraction]]} to the nanoseconds since midnight. Returns null if it is invalid. */
    public static @Nullable Long tryParseTime(String text) {
        return TIME_SYNTAX.matcher(text.trim()).matches() ? tryParseTimestamp("1970-01-01T" + text.trim()) : null;
    }

    /** Returns the coarsest type that has the time of day {@code nanos}, or null if that is finer than any TIME. */
    public static @Nullable SqlType findTimeType(long nanos) {
        return computePrecision(nanos) > SqlType.MAX_TIME_PRECISION ? null : SqlType.ofTime(computePrecision(nanos));
    }

    public static long parseTimestamp(Token literal) {
        Long nanos = tryParseTimestamp(literal.value());
        if (nanos == null) {
            throw literal.createError(
                    SqlState.INVALID_DATETIME_FORMAT,
                    "'%s' is not a timestamp in the years %d to %d; use the form '2027-01-08 14:30:00.250'"
                            .formatted(literal.value(), MIN_YEAR, MAX_YEAR));
        }
        return nanos;
    }

    /** Returns the fewest fractional-second digits that represent {@code nanos} exactly. */
    public static int computePrecision(long nanos) {
        int precision = 9;
        for (long remainder = nanos; precision > 0 && remainder % 10 == 0; remainder /= 10) {
            precision--;
        }
        return precision;
    }
}
