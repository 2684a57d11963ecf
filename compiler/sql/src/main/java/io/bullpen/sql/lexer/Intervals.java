package io.bullpen.sql.lexer;

import io.bullpen.data.SqlState;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The values of interval literals and of durations in options, in nanoseconds. */
public final class Intervals {
    private static final String AMOUNT = "(\\d{1,19}(?:\\.\\d{1,9})?)";
    private static final Pattern DURATION = Pattern.compile(AMOUNT + "\\s*([a-zA-Z]+)");

    /** The fields of a literal such as {@code '1 02:30' DAY TO MINUTE}, from the most significant. */
    private static final List<String> FIELDS = List.of("day", "hour", "minute", "second");

    private Intervals() {}

    /** Returns the length of the unit {@code name}, or null if it is unknown or has no fixed length. */
    public static @Nullable Long findUnitNanos(String name) {
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "ns", "nanos", "nanosecond", "nanoseconds" -> 1L;
            case "us", "micros", "microsecond", "microseconds" -> 1_000L;
            case "ms", "millis", "millisecond", "milliseconds" -> 1_000_000L;
            case "s", "sec", "second", "seconds" -> TimeUnit.SECONDS.toNanos(1);
            case "m", "min", "minute", "minutes" -> TimeUnit.MINUTES.toNanos(1);
            case "h", "hour", "hours" -> TimeUnit.HOURS.toNanos(1);
            case "d", "day", "days" -> TimeUnit.DAYS.toNanos(1);
            case "week", "weeks" -> TimeUnit.DAYS.toNanos(7);
            default -> null;
        };
    }

    /** Parses an amount and a unit, such as {@code 1.5 s}. Returns null if {@code text} is invalid. */
    public static @Nullable Long tryParseDuration(String text) {
        Matcher matcher = DURATION.matcher(text.trim());
        return matcher.matches() ? sumFields(List.of(matcher.group(1)), List.of(matcher.group(2))) : null;
    }

    /** Is {@link #tryParseDuration}, except that zero is invalid. */
    public static @Nullable Long tryParsePositiveDuration(String text) {
        Long nanos = tryParseDuration(text);
        return nanos == null || nanos == 0 ? null : nanos;
    }

    /** Reads the part of an interval literal that follows the keyword INTERVAL. */
    public static long readInterval(TokenCursor cursor) {
        boolean negated = cursor.tryConsume("-");
        Token literal = cursor.readToken();
        String signedText = literal.value().trim();
        String text = signedText.replaceFirst("^[+-]", "");
        List<String> units = readUnits(cursor);
        Long nanos = units.isEmpty() ? tryParseDuration(text) : sumFields(List.of(text.split("[ :]", -1)), units);
        if (nanos == null) {
            throw literal.createError(
                    SqlState.INVALID_DATETIME_FORMAT,
                    ("interval '%s' is invalid; use a unit from NANOSECOND to WEEK, as in INTERVAL '1.5' SECOND"
                                    + " or INTERVAL '9:30' HOUR TO MINUTE")
                            .formatted(literal.value()));
        }
        return negated == signedText.startsWith("-") ? nanos : -nanos;
    }

    private static List<String> readUnits(TokenCursor cursor) {
        if (cursor.peekToken().kind() != Token.Kind.WORD
                || findUnitNanos(cursor.peekToken().value()) == null) {
            return List.of();
        }
        String first = readUnit(cursor);
        if (!cursor.tryConsume("to")) {
            return List.of(first);
        }
        int firstIndex = FIELDS.indexOf(first);
        int lastIndex = FIELDS.indexOf(readUnit(cursor));
        return firstIndex < 0 || lastIndex <= firstIndex ? List.of() : FIELDS.subList(firstIndex, lastIndex + 1);
    }

    /** Reads a unit and discards its precision, because no field is limited to a number of digits. */
    private static String readUnit(TokenCursor cursor) {
        String unit = cursor.readToken().value();
        if (cursor.peekToken().matches("(")) {
            cursor.forEachElement(() -> cursor.readInteger("the interval precision", 0, 10));
        }
        return unit;
    }

    private static @Nullable Long sumFields(List<String> amounts, List<String> units) {
        if (amounts.size() != units.size()) {
            return null;
        }
        BigDecimal nanos = BigDecimal.ZERO;
        for (int index = 0; index < amounts.size(); index++) {
            Long unitNanos = findUnitNanos(units.get(index));
            if (unitNanos == null || !amounts.get(index).matches(AMOUNT)) {
                return null;
            }
            nanos = nanos.add(new BigDecimal(amounts.get(index)).multiply(BigDecimal.valueOf(unitNanos)));
        }
        try {
            return nanos.longValueExact();
        } catch (ArithmeticException _) {
            return null;
        }
    }
}
