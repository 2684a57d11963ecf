package io.bullpen.sql;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.sql.lexer.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Converts between boxed values and the text forms that PostgreSQL clients use. */
public final class ValueText {
    private static final long NANOS_PER_SECOND = 1_000_000_000L;
    private static final int MAX_LONG_DIGITS = 18;

    /** Bounds the cost of parsing and rescaling a number such as {@code 1e999999999}. */
    private static final int MAX_NUMBER_DIGITS = 1_000;

    private static final DateTimeFormatter TIMESTAMP_INPUT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendPattern("[[ ]['T']")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[ ][XXXXX][X]]")
            .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
            .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private ValueText() {}

    public static String formatValue(Object value, SqlType type) {
        return switch (value) {
            case Boolean flag -> flag ? "t" : "f";
            case BigDecimal decimal -> decimal.toPlainString();
            case Long nanos
            when type.isDate() ->
                LocalDate.ofEpochDay(nanos / type.getResolutionNanos()).toString();
            case Long nanos when type.isTime() -> formatTimestamp(nanos).substring("1970-01-01 ".length());
            case Long nanos when type.kind() == TypeKind.TIMESTAMP -> formatTimestamp(nanos);
            case List<?> elements ->
                elements.stream().map(ValueText::quoteElement).collect(Collectors.joining(",", "{", "}"));
            default -> value.toString();
        };
    }

    /** Is {@link #formatValue} without temporary strings for the common numbers. */
    public static void appendValue(StringBuilder target, Object value, SqlType type) {
        if (value instanceof Long number && type.kind() != TypeKind.TIMESTAMP) {
            target.append(number.longValue());
        } else if (value instanceof BigDecimal decimal
                && decimal.scale() > 0
                && decimal.scale() <= MAX_LONG_DIGITS
                && decimal.precision() <= MAX_LONG_DIGITS) {
            long unscaled = decimal.scaleByPowerOfTen(decimal.scale()).longValue();
            long unit = Math.powExact(10L, decimal.scale());
            int pointIndex = target.append(unscaled < 0 ? "-" : "")
                    .append(Math.abs(unscaled) / unit)
                    .length();
            // The added unit preserves the leading zeros of the fraction, and the point then replaces it.
            target.append(unit + Math.abs(unscaled) % unit).setCharAt(pointIndex, '.');
        } else {
            target.append(formatValue(value, type));
        }
    }

    private static String quoteElement(@Nullable Object element) {
        return element == null
                ? "NULL"
                : '"' + element.toString().replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    /** Returns {@code uuuu-MM-dd HH:mm:ss} and the significant fractional digits. A formatter would take half the time of an index lookup. */
    public static String formatTimestamp(long epochNanos) {
        LocalDateTime time = LocalDateTime.ofEpochSecond(
                Math.floorDiv(epochNanos, NANOS_PER_SECOND),
                (int) Math.floorMod(epochNanos, NANOS_PER_SECOND),
                ZoneOffset.UTC);
        byte[] text = "0000-00-00 00:00:00.000000000".getBytes(StandardCharsets.ISO_8859_1);
        putDigits(text, 4, time.getYear());
        putDigits(text, 7, time.getMonthValue());
        putDigits(text, 10, time.getDayOfMonth());
        putDigits(text, 13, time.getHour());
        putDigits(text, 16, time.getMinute());
        putDigits(text, 19, time.getSecond());
        putDigits(text, text.length, time.getNano());
        int length = text.length;
        while (text[length - 1] == '0') {
            length--;
        }
        return new String(text, 0, time.getNano() == 0 ? length - 1 : length, StandardCharsets.ISO_8859_1);
    }

    private static void putDigits(byte[] text, int end, int value) {
        for (int remaining = value, index = end - 1; remaining > 0; remaining /= 10, index--) {
            text[index] = (byte) ('0' + remaining % 10);
        }
    }

    public static String formatStart(long startNanos) {
        return startNanos == Long.MIN_VALUE ? "the beginning" : formatTimestamp(startNanos);
    }

    /** Returns the boxed value of {@code text}. Excess fractional digits round half up in a DECIMAL. */
    public static Object parseValue(String text, SqlType type) {
        try {
            return switch (type.kind()) {
                case VARCHAR -> text;
                case BOOLEAN -> parseBoolean(text);
                case INT -> (long) parseNumber(text).intValueExact();
                case BIGINT, INTERVAL -> parseNumber(text).longValueExact();
                case DOUBLE -> toFiniteDouble(parseNumber(text));
                case DECIMAL -> rescaleDecimal(parseNumber(text), type);
                case TIMESTAMP ->
                    Math.multiplyExact(
                            Math.floorDiv(
                                    type.isTime() ? parseTime(text) : parseTimestamp(text), type.getResolutionNanos()),
                            type.getResolutionNanos());
            };
        } catch (ArithmeticException _) {
            throw new QueryException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value \"%s\" does not fit type %s".formatted(text, type));
        }
    }

    public static BigDecimal parseNumber(String text) {
        try {
            BigDecimal number = text.length() > MAX_NUMBER_DIGITS ? null : new BigDecimal(text.strip());
            if (number == null || Math.abs((long) number.scale()) > MAX_NUMBER_DIGITS) {
                throw new QueryException(
                        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                        "number \"%.40s\" has more than %d digits".formatted(text, MAX_NUMBER_DIGITS));
            }
            return number;
        } catch (NumberFormatException _) {
            throw new QueryException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "invalid number \"%s\"; write it like -1234.5, without separators or units".formatted(text));
        }
    }

    /** Returns the epoch nanoseconds of a SQL or ISO-8601 timestamp, which is in UTC unless it has an offset. */
    public static long parseTimestamp(String text) {
        try {
            OffsetDateTime time = OffsetDateTime.parse(text.strip(), TIMESTAMP_INPUT);
            return Math.addExact(Math.multiplyExact(time.toEpochSecond(), NANOS_PER_SECOND), time.getNano());
        } catch (DateTimeException | ArithmeticException _) {
            throw new QueryException(
                    SqlState.INVALID_DATETIME_FORMAT,
                    "invalid timestamp \"%s\"; write it like 2027-01-08 21:00:00, with a year from 1678 to 2261"
                            .formatted(text));
        }
    }

    private static long parseTime(String text) {
        Long nanos = Timestamps.tryParseTime(text);
        if (nanos == null) {
            throw new QueryException(
                    SqlState.INVALID_DATETIME_FORMAT, "invalid time \"%s\"; write it like 09:30:00".formatted(text));
        }
        return nanos;
    }

    /** Rounds {@code epochNanos} down to a value of {@code type}. */
    public static long truncateTimestamp(long epochNanos, SqlType type) {
        return epochNanos - Math.floorMod(epochNanos, type.getResolutionNanos());
    }

    private static boolean parseBoolean(String text) {
        return switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "t", "true", "y", "yes", "on", "1" -> true;
            case "f", "false", "n", "no", "off", "0" -> false;
            default ->
                throw new QueryException(
                        SqlState.INVALID_TEXT_REPRESENTATION,
                        "invalid BOOLEAN \"%s\"; write true or false".formatted(text));
        };
    }

    private static double toFiniteDouble(BigDecimal number) {
        double value = number.doubleValue();
        if (Double.isInfinite(value)) {
            throw new ArithmeticException("overflow");
        }
        return value;
    }

    private static BigDecimal rescaleDecimal(BigDecimal number, SqlType type) {
        BigDecimal value = number.setScale(type.scale(), RoundingMode.HALF_UP);
        if (value.precision() > type.precision()) {
            throw new ArithmeticException("overflow");
        }
        return value;
    }
}
