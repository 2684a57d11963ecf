package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.session.value.WireType;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.ValueText;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts parameter values to SQL literals. A string is quoted, and any other value is parsed and printed again, so a
 * value is always exactly one literal.
 */
final class ParameterLiterals {
    static final String NULL = "NULL";

    private static final Instant BINARY_EPOCH = Instant.EPOCH.plus(WireType.EPOCH_MICROS, ChronoUnit.MICROS);

    /** JDBC's setDate appends the client's offset, which changes only a timestamp with a time zone. */
    private static final Pattern DATE = Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)( [+-][\\d:]+)?");

    private static final Pattern OFFSET = Pattern.compile("(:[\\d.]++)[+-][\\d:]++$");
    private static final Pattern INTEGER = Pattern.compile("-?\\d+|'-?\\d{1,18}'");

    /** More than the 17 digits that identify a double, and few enough for a product with a DECIMAL of 18 digits. */
    private static final int FLOAT_DIGITS = 20;

    private ParameterLiterals() {}

    static String convertText(WireType type, String text) {
        return switch (type) {
            case BOOL -> ValueText.parseValue(text, SqlType.BOOLEAN).toString();
            case INT2, INT4 -> ValueText.parseValue(text, SqlType.INT).toString();
            case INT8 -> ValueText.parseValue(text, SqlType.BIGINT).toString();
            case NUMERIC -> roundNumber(ValueText.parseNumber(text)).toPlainString();
            case FLOAT4, FLOAT8 -> {
                // Only a literal with an exponent is a DOUBLE.
                String number = ValueText.parseValue(text, SqlType.DOUBLE).toString();
                yield number.contains("E") ? number : number + "E0";
            }
            case DATE, TIMESTAMP, TIMESTAMPTZ -> convertTime(type, text);
            case TIME -> {
                // JDBC's setTime appends the client's offset, which PostgreSQL also ignores.
                SqlType timeType = SqlType.ofTime(SqlType.MAX_TIME_PRECISION);
                yield "TIME '" + ValueText.formatValue(ValueText.parseValue(removeOffset(text), timeType), timeType)
                        + "'";
            }
            case TEXT, VARCHAR, BPCHAR, UNKNOWN, TEXT_ARRAY -> SqlScript.quoteString(text);
        };
    }

    static String convertBinary(WireType type, byte[] bytes) {
        if (type.getByteCount() > 0 && bytes.length != type.getByteCount()) {
            throw new QueryException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "binary %s parameter has %d bytes; expected %d".formatted(type, bytes.length, type.getByteCount()));
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        Object value = switch (type) {
            case BOOL -> buffer.get() != 0;
            case INT2 -> buffer.getShort();
            case INT4 -> buffer.getInt();
            case INT8 -> buffer.getLong();
            case NUMERIC -> NumericCodec.read(bytes);
            case FLOAT4 -> buffer.getFloat();
            case FLOAT8 -> buffer.getDouble();
            case DATE -> LocalDate.ofInstant(BINARY_EPOCH, ZoneOffset.UTC).plusDays(buffer.getInt());
            case TIME -> formatBinaryTime(buffer.getLong());
            case TIMESTAMP, TIMESTAMPTZ -> BINARY_EPOCH.plus(buffer.getLong(), ChronoUnit.MICROS);
            case TEXT, VARCHAR, BPCHAR, UNKNOWN, TEXT_ARRAY -> FrontendMessage.decodeUtf8(bytes);
        };
        return convertText(type, value.toString());
    }

    /** Returns {@code literal} as one operand of {@code type}. By itself, 2 is an INT, and NULL takes the type of its context. */
    static String formatOperand(WireType type, String literal) {
        boolean isNull = literal.equals(NULL);
        boolean needsCast = switch (type) {
            case INT8, NUMERIC -> isNull || INTEGER.matcher(literal).matches();
            case BOOL, INT2, INT4, FLOAT4, FLOAT8, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> isNull;
            case TEXT, VARCHAR, BPCHAR, UNKNOWN, TEXT_ARRAY -> false;
        };
        if (!needsCast) {
            return literal.startsWith("-") ? "(" + literal + ")" : literal;
        }
        return "CAST(%s AS %s)".formatted(literal, (type == WireType.FLOAT4 ? WireType.FLOAT8 : type).getCatalogName());
    }

    /** Returns a literal that has {@code type}, with which a statement is described before its values are known. */
    static String createSample(WireType type) {
        return convertText(
                type,
                switch (type) {
                    case NUMERIC -> "1.0";
                    case DATE -> "2000-01-01";
                    case TIME -> "00:00:00.000001";
                    case TIMESTAMP, TIMESTAMPTZ -> "2000-01-01 00:00:00.000001";
                    default -> "1";
                });
    }

    /** Rounds a {@code number} that no DECIMAL holds. asyncpg sends a float as its exact expansion, which has about 50 digits. */
    private static BigDecimal roundNumber(BigDecimal number) {
        double nearest = number.doubleValue();
        if (number.stripTrailingZeros().precision() <= SqlType.MAX_DECIMAL_PRECISION
                || Double.isInfinite(nearest)
                || new BigDecimal(nearest).compareTo(number) != 0) {
            return number.round(new MathContext(SqlType.MAX_DECIMAL_PRECISION));
        }
        int scale = Math.min(SqlType.MAX_DECIMAL_PRECISION, number.scale() - number.precision() + FLOAT_DIGITS);
        // An odd last digit preserves the result of each comparison with a shorter number.
        BigDecimal truncated = number.setScale(scale, RoundingMode.DOWN);
        return truncated.unscaledValue().testBit(0) ? truncated : number.setScale(scale, RoundingMode.UP);
    }

    /** Returns the {@code text} of a timestamp without its UTC offset. */
    static String removeOffset(String text) {
        return OFFSET.matcher(text).replaceFirst("$1");
    }

    private static String formatBinaryTime(long micros) {
        if (micros < 0 || micros >= TimeUnit.DAYS.toMicros(1)) {
            throw new QueryException(
                    SqlState.INVALID_DATETIME_FORMAT,
                    "binary TIME parameter of %d microseconds is not within a day".formatted(micros));
        }
        return LocalTime.ofNanoOfDay(TimeUnit.MICROSECONDS.toNanos(micros)).toString();
    }

    private static String convertTime(WireType type, String text) {
        Matcher date = DATE.matcher(text);
        boolean isDate = date.matches();
        if (!isDate && type == WireType.DATE) {
            // node-postgres sends a date as local midnight. As in PostgreSQL, a valid time and offset are ignored.
            var _ = ValueText.parseTimestamp(text);
            isDate = date.lookingAt();
        }
        String localMidnight = isDate && type == WireType.TIMESTAMPTZ && date.group(2) != null
                ? " 00:00:00" + date.group(2).strip()
                : "";
        long epochNanos = ValueText.parseTimestamp(isDate ? date.group(1) + localMidnight : text);
        return isDate && type == WireType.DATE
                ? "DATE '" + ValueText.formatValue(epochNanos, SqlType.DATE) + "'"
                : "TIMESTAMP '" + ValueText.formatTimestamp(epochNanos) + "'";
    }
}
