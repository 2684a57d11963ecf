package io.bullpen.runtime.expression;

import io.bullpen.data.Decimals;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.functions.StrictKernel;
import io.bullpen.plan.expression.Call;
import java.util.function.DoubleBinaryOperator;
import java.util.function.LongBinaryOperator;

/** Arithmetic. Integers and timestamps are computed as decimals of scale 0, and so have the same overflow check. */
final class NumericKernels {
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
