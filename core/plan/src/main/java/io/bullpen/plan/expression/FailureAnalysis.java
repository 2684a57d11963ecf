package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/** Decides from types and literals whether a call can turn error-free arguments into an error. */
final class FailureAnalysis {
    private static final int INT_DIGITS = 10;
    private static final int BIGINT_DIGITS = 19;

    private FailureAnalysis() {}

    static boolean canRaiseError(Call call) {
        List<Expression> arguments = call.arguments();
        SqlType type = call.type();
        return switch (call.function()) {
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> false;
            case AND, OR, NOT, IS_NULL, IN, CASE, COALESCE, TRY_CAST -> false;
            case LEAST, GREATEST -> arguments.stream().anyMatch(argument -> canFailCast(argument, type));
            case ADD, SUBTRACT, MULTIPLY ->
                type.kind() != TypeKind.DECIMAL || canOverflowDecimal(call, arguments.get(0), arguments.get(1));
            case DIVIDE -> canFailDivision(type, arguments.get(0), arguments.get(1));
            case MOD ->
                findConstant(arguments.get(1))
                                .filter(divisor -> divisor.signum() != 0)
                                .isEmpty()
                        || (canFailCast(arguments.get(0), type) && canFailCast(arguments.get(1), type));
            case NEGATE -> type.isInteger() || canFailCast(arguments.getFirst(), type);
            case CAST -> canFailCast(arguments.getFirst(), type);
            default -> call.function().getDefinition().failureCondition().test(call.toFunctionCall());
        };
    }

    private static boolean canOverflowDecimal(Call call, Expression left, Expression right) {
        int leftDigits = countIntegerDigits(left);
        int rightDigits = countIntegerDigits(right);
        int leftScale = left.type().scale();
        int rightScale = right.type().scale();
        return call.function() == ScalarFunction.MULTIPLY
                ? !fitsDecimal(leftDigits + rightDigits, leftScale + rightScale, call.type())
                : !fitsDecimal(Math.max(leftDigits, rightDigits) + 1, Math.max(leftScale, rightScale), call.type());
    }

    /** A constant divisor of at least 1 cannot increase the magnitude. */
    private static boolean canFailDivision(SqlType type, Expression dividend, Expression divisor) {
        return findConstant(divisor)
                        .filter(value -> value.compareTo(BigDecimal.ONE) >= 0)
                        .isEmpty()
                || canFailCast(dividend, type);
    }

    private static boolean canFailCast(Expression value, SqlType target) {
        SqlType source = value.type();
        if (source.equals(target)) {
            return false;
        }
        boolean exact = source.isInteger() || source.kind() == TypeKind.DECIMAL || source.kind() == TypeKind.BOOLEAN;
        return switch (target.kind()) {
            case VARCHAR -> false;
            case BOOLEAN, DOUBLE -> !exact;
            case INT -> !exact || countIntegerDigits(value) >= INT_DIGITS;
            case BIGINT -> !exact || countIntegerDigits(value) >= BIGINT_DIGITS;
            case DECIMAL -> !exact || !fitsDecimal(countIntegerDigits(value), source.scale(), target);
            case TIMESTAMP -> source.kind() != TypeKind.TIMESTAMP || target.precision() < source.precision();
            case INTERVAL -> true;
        };
    }

    /** Rounding to a smaller scale may carry into one more integer digit. */
    private static boolean fitsDecimal(int integerDigits, int scale, SqlType target) {
        return integerDigits + (scale > target.scale() ? 1 : 0) <= target.precision() - target.scale();
    }

    /** Returns a d such that the magnitude of the exact number {@code value} is below 10^d. */
    private static int countIntegerDigits(Expression value) {
        SqlType type = value.type();
        return findConstant(value)
                .map(constant -> Math.max(0, constant.precision() - constant.scale()))
                .orElse(
                        switch (type.kind()) {
                            case BOOLEAN -> 1;
                            case INT -> INT_DIGITS;
                            case BIGINT -> BIGINT_DIGITS;
                            default -> type.precision() - type.scale();
                        });
    }

    private static Optional<BigDecimal> findConstant(Expression expression) {
        return expression instanceof Literal literal && literal.toValue() instanceof Number number
                ? Optional.of(new BigDecimal(number.toString()))
                : Optional.empty();
    }
}
