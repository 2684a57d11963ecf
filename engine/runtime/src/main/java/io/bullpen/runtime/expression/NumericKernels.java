package io.bullpen.runtime.expression;

import io.bullpen.data.Decimals;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import java.math.RoundingMode;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Arithmetic. Integers and timestamps are computed as decimals of scale 0, and so have the same overflow check. */
final class NumericKernels {
    /** No DOUBLE or DECIMAL has a digit this far from the decimal point. */
    private static final int MAX_ROUNDING_DIGITS = 1100;

    private NumericKernels() {}

    private interface ExactOperation {
        void apply(
                long high, long low, int scale, long otherHigh, long otherLow, int otherScale, Vector target, int row);
    }

    static StrictKernel createArithmetic(Call call) {
        TypeKind kind = call.type().kind();
        boolean exact = kind != TypeKind.DOUBLE;
        return switch (call.function()) {
            case ADD -> exact ? createExact(Decimals::add) : createDouble(WordFunctions::addDoubles);
            case SUBTRACT -> exact ? createExact(Decimals::subtract) : createDouble(WordFunctions::subtractDoubles);
            case MULTIPLY -> exact ? createExact(Decimals::multiply) : createDouble(WordFunctions::multiplyDoubles);
            case MOD -> exact ? createExact(Decimals::remainder) : createDoubleDivision((left, right) -> left % right);
            case DIVIDE ->
                switch (kind) {
                    case DOUBLE -> createDoubleDivision((left, right) -> left / right);
                    case DECIMAL -> createExact(Decimals::divide);
                    default -> NumericKernels::divideIntegers;
                };
            default -> throw new IllegalArgumentException(call.function() + " is not an arithmetic operator");
        };
    }

    /** Multiplies a number by the factor that {@code factorOfSign} gives for its sign. */
    static StrictKernel createSignChange(LongUnaryOperator factorOfSign) {
        return (arguments, row, result) -> {
            Vector number = arguments[0];
            long factor = factorOfSign.applyAsLong(getSign(number, row));
            if (number.getType().kind() == TypeKind.DOUBLE) {
                VectorRows.setDouble(result, row, VectorRows.getDouble(number, row) * (double) factor);
            } else {
                int scale = number.getType().scale();
                Decimals.multiply(
                        number.getHighWord(row), number.getWords()[row], scale, factor >> 63, factor, 0, result, row);
            }
        };
    }

    static StrictKernel createSign() {
        return (arguments, row, result) -> {
            long sign = getSign(arguments[0], row);
            if (result.getType().kind() == TypeKind.DOUBLE) {
                VectorRows.setDouble(result, row, (double) sign);
            } else {
                Decimals.rescale(sign >> 63, sign, 0, result, row);
            }
        };
    }

    static StrictKernel createIntegerRounding(SqlType type, DoubleUnaryOperator doubleFunction, RoundingMode mode) {
        return type.kind() == TypeKind.DOUBLE ? createDoubleFunction(doubleFunction) : createRounding(0, mode);
    }

    static StrictKernel createRounding(long digitCount, RoundingMode mode) {
        int scale = Math.clamp(digitCount, -MAX_ROUNDING_DIGITS, MAX_ROUNDING_DIGITS);
        return (arguments, row, result) -> VectorRows.setExact(
                result, row, VectorRows.getExact(arguments[0], row).setScale(scale, mode));
    }

    static StrictKernel createDoubleFunction(DoubleUnaryOperator function) {
        return (arguments, row, result) ->
                VectorRows.setDouble(result, row, function.applyAsDouble(VectorRows.getDouble(arguments[0], row)));
    }

    static StrictKernel createPower() {
        return (arguments, row, result) -> {
            double base = VectorRows.getDouble(arguments[0], row);
            VectorRows.setDouble(result, row, StrictMath.pow(base, VectorRows.getDouble(arguments[1], row)));
        };
    }

    /** Returns -1, 0 or 1. The bits of a DOUBLE have the sign of its value, because it is never -0.0. */
    static long getSign(Vector number, int row) {
        long high = number.getHighWord(row);
        return (high | number.getWords()[row]) == 0 ? 0 : (high >> 63) | 1;
    }

    private static StrictKernel createExact(ExactOperation operation) {
        return (arguments, row, result) -> {
            Vector left = arguments[0];
            Vector right = arguments[1];
            operation.apply(
                    left.getHighWord(row),
                    left.getWords()[row],
                    left.getType().scale(),
                    right.getHighWord(row),
                    right.getWords()[row],
                    right.getType().scale(),
                    result,
                    row);
        };
    }

    private static StrictKernel createDouble(LongBinaryOperator operation) {
        return (arguments, row, result) -> {
            long word = operation.applyAsLong(
                    arguments[0].getWords()[row], arguments[1].getWords()[row]);
            VectorRows.setDouble(result, row, Double.longBitsToDouble(word));
        };
    }

    private static StrictKernel createDoubleDivision(DoubleBinaryOperator operation) {
        return (arguments, row, result) -> {
            double divisor = VectorRows.getDouble(arguments[1], row);
            if (divisor == 0) {
                VectorRows.setError(result, row, EvaluationError.DIVISION_BY_ZERO);
            } else {
                VectorRows.setDouble(
                        result, row, operation.applyAsDouble(VectorRows.getDouble(arguments[0], row), divisor));
            }
        };
    }

    private static void divideIntegers(Vector[] arguments, int row, Vector result) {
        long dividend = arguments[0].getWords()[row];
        long divisor = arguments[1].getWords()[row];
        if (divisor == 0) {
            VectorRows.setError(result, row, EvaluationError.DIVISION_BY_ZERO);
        } else if (dividend == Long.MIN_VALUE && divisor == -1) {
            VectorRows.setError(result, row, EvaluationError.OVERFLOW);
        } else {
            long quotient = WordFunctions.divide(dividend, divisor);
            Decimals.storeChecked(quotient >> 63, quotient, result, row);
        }
    }
}
