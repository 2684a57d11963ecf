package io.bullpen.reference.expression;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;

/** The CAST function. */
final class ValueCasts {
    private static final Pattern NUMBER = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d{1,4})?");

    private ValueCasts() {}

    static Object castValue(Object value, SqlType source, SqlType target) {
        if (target.kind() == TypeKind.VARCHAR) {
            return formatValue(value, source);
        }
        if (value instanceof String text) {
            return parseValue(text.trim(), target);
        }
        BigDecimal number = switch (value) {
            case Boolean condition -> condition ? BigDecimal.ONE : BigDecimal.ZERO;
            // The shortest decimal that identifies the double, so that 1.005E0 rounds to 1.01.
            case Double approximate when target.kind() == TypeKind.DECIMAL -> BigDecimal.valueOf(approximate);
            default -> ExactNumbers.toExact(value);
        };
        return switch (target.kind()) {
            case BOOLEAN -> number.signum() != 0;
            case TIMESTAMP -> TimeValues.truncateToType((Long) value, target);
            default -> ExactNumbers.fitToType(number, target);
        };
    }

    private static String formatValue(Object value, SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> (Boolean) value ? "TRUE" : "FALSE";
            case DECIMAL -> ((BigDecimal) value).toPlainString();
            case TIMESTAMP -> TimeValues.formatTimestamp((Long) value, type).replace('T', ' ');
            default -> value.toString();
        };
    }

    private static Object parseValue(String text, SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN ->
                switch (text.toLowerCase(Locale.ROOT)) {
                    case "t", "true", "y", "yes", "1" -> true;
                    case "f", "false", "n", "no", "0" -> false;
                    default -> EvaluationError.INVALID_CAST;
                };
            case TIMESTAMP -> {
                Long nanos = type.isTime() ? TimeValues.parseTime(text) : TimeValues.parseTimestamp(text);
                yield nanos == null ? EvaluationError.INVALID_CAST : TimeValues.truncateToType(nanos, type);
            }
            default ->
                NUMBER.matcher(text).matches()
                        ? ExactNumbers.fitToType(new BigDecimal(text), type)
                        : EvaluationError.INVALID_CAST;
        };
    }
}
