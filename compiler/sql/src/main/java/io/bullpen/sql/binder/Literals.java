package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.sql.InferredParameter;
import io.bullpen.sql.lexer.Intervals;
import io.bullpen.sql.lexer.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Creates and converts constants. */
final class Literals {
    static final Literal TRUE = Literal.of(true, SqlType.BOOLEAN);
    static final Literal FALSE = Literal.of(false, SqlType.BOOLEAN);

    /** Like a string literal, NULL is VARCHAR unless its context requires another type. */
    static final Literal NULL = new Literal(null, SqlType.VARCHAR);

    private static final Pattern NUMBER =
            Pattern.compile("[+-]?(\\d{1,99}(\\.\\d{0,99})?|\\.\\d{1,99})([eE][+-]?\\d{1,3})?");

    private Literals() {}

    static Literal ofString(String value) {
        return new Literal(value, SqlType.VARCHAR);
    }

    static Literal ofInt(int value) {
        return Literal.of(value, SqlType.INT);
    }

    static Literal ofInterval(long nanos) {
        return Literal.of(nanos, SqlType.INTERVAL);
    }

    /** Returns the nearest DOUBLE, or null if {@code value} is out of range. */
    static @Nullable Literal tryCreateDouble(BigDecimal value) {
        // Adding zero turns the -0.0 of a negative underflow into 0.0.
        double rounded = value.doubleValue() + 0.0;
        return Double.isFinite(rounded) ? Literal.of(rounded, SqlType.DOUBLE) : null;
    }

    /** Returns {@code value} as an INT, a BIGINT or a DECIMAL, or null if it has too many digits. */
    static @Nullable Literal tryCreateExact(BigDecimal value) {
        BigDecimal plain = value.setScale(Math.max(value.scale(), 0), RoundingMode.UNNECESSARY);
        int bitLength = plain.unscaledValue().bitLength();
        if (plain.scale() == 0 && bitLength < Long.SIZE) {
            return Literal.of(plain.longValue(), bitLength < Integer.SIZE ? SqlType.INT : SqlType.BIGINT);
        }
        if (Math.max(plain.precision(), plain.scale()) > SqlType.MAX_DECIMAL_PRECISION) {
            return null;
        }
        int precision = Math.min(Math.max(plain.precision(), plain.scale() + 1), SqlType.MAX_DECIMAL_PRECISION);
        return Literal.of(plain, SqlType.ofDecimal(precision, plain.scale()));
    }

    /** Parses {@code text}, without rounding, as a value compatible with {@code type}. Returns null if it is none. */
    static @Nullable Literal tryParse(String text, SqlType type) {
        String trimmed = text.trim();
        return switch (type.kind()) {
            case VARCHAR -> ofString(text);
            case BOOLEAN ->
                switch (trimmed.toLowerCase(Locale.ROOT)) {
                    case "t", "true", "y", "yes", "1" -> TRUE;
                    case "f", "false", "n", "no", "0" -> FALSE;
                    default -> null;
                };
            case INT, BIGINT, DECIMAL ->
                NUMBER.matcher(trimmed).matches() ? tryCreateExact(new BigDecimal(trimmed)) : null;
            case DOUBLE -> NUMBER.matcher(trimmed).matches() ? tryCreateDouble(new BigDecimal(trimmed)) : null;
            case TIMESTAMP -> {
                if (type.isTime()) {
                    Long nanos = Timestamps.tryParseTime(trimmed);
                    SqlType timeType = nanos == null ? null : Timestamps.findTimeType(nanos);
                    yield nanos == null || timeType == null ? null : Literal.of(nanos, timeType);
                }
                Long nanos = Timestamps.tryParseTimestamp(trimmed);
                boolean isDate = type.isDate() && !trimmed.contains(":");
                yield nanos == null
                        ? null
                        : Literal.of(nanos, isDate ? type : SqlType.ofTimestamp(Timestamps.computePrecision(nanos)));
            }
            case INTERVAL -> {
                Long nanos = Intervals.tryParseDuration(trimmed);
                yield nanos == null ? null : ofInterval(nanos);
            }
        };
    }

    /** Converts {@code literal}, or returns null if that could fail or would round to a type other than DOUBLE. */
    static @Nullable Literal tryConvert(Literal literal, SqlType type) {
        String text = literal.text();
        if (text == null || literal.type().equals(type)) {
            return new Literal(text, type);
        }
        return switch (literal.type().kind()) {
            case VARCHAR -> {
                Literal parsed = tryParse(text, type);
                yield parsed == null ? null : tryConvert(parsed, type);
            }
            case INT, BIGINT, DECIMAL -> tryConvertNumber(new BigDecimal(text), type);
            case TIMESTAMP ->
                TypeRules.areCompatible(literal.type(), type) && Long.parseLong(text) % type.getResolutionNanos() == 0
                        ? new Literal(text, type)
                        : null;
            default -> null;
        };
    }

    private static @Nullable Literal tryConvertNumber(BigDecimal value, SqlType type) {
        try {
            return switch (type.kind()) {
                case INT -> ofInt(value.intValueExact());
                case BIGINT -> Literal.of(value.longValueExact(), type);
                case DOUBLE -> tryCreateDouble(value);
                case DECIMAL -> {
                    BigDecimal scaled = value.setScale(type.scale(), RoundingMode.UNNECESSARY);
                    yield scaled.precision() <= type.precision() ? Literal.of(scaled, type) : null;
                }
                default -> null;
            };
        } catch (ArithmeticException _) {
            return null;
        }
    }

    /** Returns the text of {@code expression} as a non-null constant of {@code type}. */
    static String requireConstant(Expression expression, SqlType type, String description) {
        Expression value = ParameterInference.resolvePlaceholder(expression, InferredParameter.of(type));
        Literal folded = ConstantFolder.tryFold(value);
        Literal converted = folded == null ? null : tryConvert(folded, type);
        String text = converted == null ? null : converted.text();
        if (text == null) {
            throw new QueryException(
                    SqlState.DATATYPE_MISMATCH, "%s must be a constant of type %s".formatted(description, type));
        }
        return text;
    }

    static long requireInteger(Expression expression, String description, long minimum, long maximum) {
        long value = Long.parseLong(requireConstant(expression, SqlType.BIGINT, description));
        if (value < minimum || value > maximum) {
            throw new QueryException(
                    value > maximum ? SqlState.PROGRAM_LIMIT_EXCEEDED : SqlState.INVALID_PARAMETER_VALUE,
                    "%s is %d; use a value from %d to %d".formatted(description, value, minimum, maximum));
        }
        return value;
    }

    static long requireIntervalNanos(Expression expression, String description) {
        return Long.parseLong(requireConstant(expression, SqlType.INTERVAL, description));
    }
}
