package io.bullpen.reference.encoding;

import io.bullpen.data.Column;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.reference.expression.ExactNumbers;
import io.bullpen.reference.expression.TimeValues;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts parsed values to the types of columns. An {@link IOException} rejects the record. */
final class ColumnValues {
    static final int MAX_DIGIT_COUNT = 1000;
    static final long DAY_NANOS = Duration.ofDays(1).toNanos();

    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]?\\d+)?");
    private static final Pattern ZONED_TIME =
            Pattern.compile("(?<local>.{10}[T ][\\d:.]+) ?(Z|UTC|(?<hours>[+-]\\d\\d)(:?(?<minutes>\\d\\d))?)");
    private static final BigDecimal MAX_FRACTIONAL_SECONDS = new BigDecimal("1e10");

    private ColumnValues() {}

    /** {@code unitNanos} is the table's {@code 'timestamp-unit'}. */
    static @Nullable Object convertValue(@Nullable FieldValue value, Column column, @Nullable Long unitNanos)
            throws IOException {
        if (value instanceof FieldValue.TextOrOther either) {
            return column.type().kind() == TypeKind.VARCHAR
                    ? either.text()
                    : convertValue(either.other(), column, unitNanos);
        }
        if (value instanceof FieldValue.TimeOfDay(long count, long countedNanos)) {
            BigDecimal number = BigDecimal.valueOf(count);
            return convertValue(
                    column.type().isTime()
                            ? new FieldValue.Time(number.multiply(BigDecimal.valueOf(countedNanos)))
                            : new FieldValue.Integral(number),
                    column,
                    unitNanos);
        }
        if (value == null) {
            checkValue(column.nullable(), column);
            return null;
        }
        try {
            Object converted = switch (column.type().kind()) {
                case BOOLEAN -> value instanceof FieldValue.Flag(boolean flag) ? flag : null;
                case VARCHAR -> value instanceof FieldValue.Text(String text) ? text : null;
                case INT, BIGINT, INTERVAL ->
                    value instanceof FieldValue.Decimal || value instanceof FieldValue.FloatingPoint
                            ? null
                            : convertExact(findNumber(value), column.type());
                case DECIMAL -> convertExact(findNumber(value), column.type());
                case DOUBLE -> convertDouble(value);
                case TIMESTAMP -> {
                    Long nanos = column.type().isTime()
                            ? findTimeOfDay(value, column.type())
                            : findNanos(
                                    value,
                                    column.type().precision(),
                                    column.type().isDate() ? Long.valueOf(DAY_NANOS) : unitNanos);
                    yield nanos == null ? null : TimeValues.truncateToType(nanos, column.type());
                }
            };
            checkValue(converted != null, column);
            return converted;
        } catch (NumberFormatException failure) {
            throw new IOException(value + " is out of range", failure);
        }
    }

    static String decodeUtf8(byte[] bytes) throws IOException {
        String text = new String(bytes, StandardCharsets.UTF_8);
        // The constructor replaces malformed input. The strict decoder is slower, and tells that from a real U+FFFD.
        return text.indexOf('\uFFFD') < 0
                ? text
                : StandardCharsets.UTF_8
                        .newDecoder()
                        .decode(ByteBuffer.wrap(bytes))
                        .toString();
    }

    static boolean fitsDigitLimit(String number) {
        return number.length() <= MAX_DIGIT_COUNT
                || number.chars().filter(Character::isDigit).count() <= MAX_DIGIT_COUNT;
    }

    private static void checkValue(boolean valid, Column column) throws IOException {
        if (!valid) {
            throw new IOException("column \"%s\" has no valid %s value".formatted(column.name(), column.type()));
        }
    }

    static @Nullable String findNumeral(FieldValue value) {
        return switch (value) {
            case FieldValue.Numeral(String text) -> text;
            case FieldValue.Text(String text) when NUMBER.matcher(text).matches() && fitsDigitLimit(text) -> text;
            default -> null;
        };
    }

    private static @Nullable BigDecimal findNumber(FieldValue value) {
        return switch (value) {
            case FieldValue.Integral(BigDecimal number) -> number;
            case FieldValue.Decimal(BigDecimal number) -> number;
            case FieldValue.FloatingPoint(Number number) -> new BigDecimal(number.toString());
            default -> {
                String text = findNumeral(value);
                yield text == null ? null : new BigDecimal(text);
            }
        };
    }

    /** The magnitude is checked first, because rescaling a number such as 1e999999999 takes minutes. */
    private static long countIntegerDigits(BigDecimal number) {
        return number.signum() == 0 ? 0 : (long) number.precision() - number.scale();
    }

    private static @Nullable Object convertExact(@Nullable BigDecimal number, SqlType type) {
        if (number == null || countIntegerDigits(number) > SqlType.MAX_DECIMAL_PRECISION) {
            return null;
        }
        boolean negligible = number.signum() == 0 || countIntegerDigits(number) < -SqlType.MAX_DECIMAL_PRECISION;
        return switch (ExactNumbers.fitToType(negligible ? BigDecimal.ZERO : number, type)) {
            case BigDecimal decimal -> decimal;
            case Long integer when number.compareTo(BigDecimal.valueOf(integer)) == 0 -> integer;
            default -> null;
        };
    }

    private static @Nullable Object convertDouble(FieldValue value) {
        String text = findNumeral(value);
        Number number = value instanceof FieldValue.FloatingPoint(Number floating)
                ? floating
                : text != null ? Double.valueOf(text) : findNumber(value);
        return number != null && Double.isFinite(number.doubleValue())
                ? ExactNumbers.checkDouble(number.doubleValue())
                : null;
    }

    /** A number counts the units of the precision of {@code type} since midnight. */
    private static @Nullable Long findTimeOfDay(FieldValue value, SqlType type) {
        if (value instanceof FieldValue.Text(String text) && findNumeral(value) == null) {
            return TimeValues.parseTime(text);
        }
        Long nanos = findNanos(value, type.getFractionDigits(), Math.powExact(10L, 9 - type.getFractionDigits()));
        return nanos != null && nanos >= 0 && nanos < DAY_NANOS ? nanos : null;
    }

    private static @Nullable Long findNanos(FieldValue value, int precision, @Nullable Long unitNanos) {
        if (value instanceof FieldValue.Time(BigDecimal epochNanos)) {
            return convertNanos(epochNanos);
        }
        BigDecimal epoch = switch (value) {
            case FieldValue.Decimal _ -> null;
            case FieldValue.FloatingPoint(Number number) -> BigDecimal.valueOf(number.doubleValue());
            default -> findNumber(value);
        };
        if (epoch == null) {
            return value instanceof FieldValue.Text(String text) ? parseTimestamp(text) : null;
        }
        if (Math.abs(countIntegerDigits(epoch)) > SqlType.MAX_DECIMAL_PRECISION) {
            return null;
        }
        if (unitNanos != null || (epoch.signum() == 0 && findNumeral(value) == null)) {
            return convertNanos(epoch.multiply(BigDecimal.valueOf(Objects.requireNonNullElse(unitNanos, 1L))));
        }
        boolean seconds = (epoch.scale() > 0 || value instanceof FieldValue.FloatingPoint)
                && epoch.abs().compareTo(MAX_FRACTIONAL_SECONDS) < 0;
        Long nanos = convertNanos(epoch.multiply(BigDecimal.TEN.pow(seconds ? 9 : 9 - precision)));
        return nanos == null || isUnitError(nanos, precision % 3 == 1 ? 1979 : 1970) ? null : nanos;
    }

    /** Returns true if {@code nanos} is in the years from 1970 to {@code lastYear}. */
    static boolean isUnitError(long nanos, int lastYear) {
        return nanos >= 0
                && TimeValues.toInstant(nanos).atOffset(ZoneOffset.UTC).getYear() <= lastYear;
    }

    private static @Nullable Long convertNanos(BigDecimal nanos) {
        BigInteger whole = nanos.setScale(0, RoundingMode.FLOOR).toBigInteger();
        return whole.bitLength() < Long.SIZE ? TimeValues.convertInput(TimeValues.toInstant(whole.longValue())) : null;
    }

    private static @Nullable Long parseTimestamp(String text) {
        Matcher zoned = ZONED_TIME.matcher(text);
        return TimeValues.parseTimestamp(
                zoned.matches()
                        ? zoned.group("local") + Objects.requireNonNullElse(zoned.group("hours"), "+00") + ":"
                                + Objects.requireNonNullElse(zoned.group("minutes"), "00")
                        : text);
    }
}
