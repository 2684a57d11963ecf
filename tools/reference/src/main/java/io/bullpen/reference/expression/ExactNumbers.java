package io.bullpen.reference.expression;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Converts between values and exact numbers, so that every operation computes exactly and rounds once. */
public final class ExactNumbers {
    /** No value of any type has a digit further than this from the decimal point. */
    private static final int MAX_DIGIT_COUNT = 1100;

    private ExactNumbers() {}

    public static BigDecimal toExact(Object number) {
        return switch (number) {
            case Long integer -> BigDecimal.valueOf(integer);
            case Double approximate -> new BigDecimal(approximate);
            default -> (BigDecimal) number;
        };
    }

    /** Rounds {@code number} to a value of {@code type}, or returns an overflow error. */
    public static Object fitToType(BigDecimal number, SqlType type) {
        if (type.kind() == TypeKind.DOUBLE) {
            return checkDouble(number.doubleValue());
        }
        BigDecimal rounded = number.setScale(type.scale(), getRoundingMode(type));
        if (type.kind() == TypeKind.DECIMAL) {
            return rounded.precision() <= type.precision() ? rounded : EvaluationError.OVERFLOW;
        }
        int bitCount = type.kind() == TypeKind.INT ? Integer.SIZE : Long.SIZE;
        return rounded.toBigInteger().bitLength() < bitCount ? (Object) rounded.longValue() : EvaluationError.OVERFLOW;
    }

    /** Returns the quotient at the scale of the exact type {@code type}. */
    public static BigDecimal divideToScale(BigDecimal dividend, BigDecimal divisor, SqlType type) {
        return dividend.divide(divisor, type.scale(), getRoundingMode(type));
    }

    /** Maps NaN and the infinities to errors, and negative zero to zero. */
    public static Object checkDouble(double number) {
        if (Double.isFinite(number)) {
            return number == 0 ? 0.0 : number;
        }
        return Double.isNaN(number) ? EvaluationError.INVALID_ARGUMENT : EvaluationError.OVERFLOW;
    }

    static Object roundNumber(Object number, long digitCount, SqlType type) {
        int scale = Math.clamp(digitCount, -MAX_DIGIT_COUNT, MAX_DIGIT_COUNT);
        return fitToType(toExact(number).setScale(scale, RoundingMode.HALF_UP), type);
    }

    private static RoundingMode getRoundingMode(SqlType type) {
        return type.kind() == TypeKind.DECIMAL ? RoundingMode.HALF_UP : RoundingMode.DOWN;
    }
}
