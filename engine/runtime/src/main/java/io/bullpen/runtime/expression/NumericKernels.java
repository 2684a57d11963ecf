package io.bullpen.runtime.expression;

import io.bullpen.data.Decimals;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.functions.Kernel;
import io.bullpen.functions.StrictKernel;
import io.bullpen.plan.expression.Call;
import java.util.function.LongBinaryOperator;

/** Arithmetic. Integers and timestamps are computed as decimals of scale 0, and so have the same overflow check. */
final class NumericKernels {
    private NumericKernels() {}

    private interface ExactOperation {
        void apply(
                long high, long low, int scale, long otherHigh, long otherLow, int otherScale, Vector target, int row);
    }

    static Kernel createArithmetic(Call call) {
        TypeKind kind = call.type().kind();
        boolean exact = kind != TypeKind.DOUBLE;
        return switch (call.function()) {
            case ADD -> exact ? createExact(Decimals::add) : createDouble(WordFunctions::addDoubles);
            case SUBTRACT -> exact ? createExact(Decimals::subtract) : createDouble(WordFunctions::subtractDoubles);
            case MULTIPLY -> exact ? createMultiplication(call) : createDouble(WordFunctions::multiplyDoubles);
            case MOD ->
                exact ? createExact(Decimals::remainder) : (StrictKernel) NumericKernels::computeDoubleRemainder;
            case DIVIDE ->
                switch (kind) {
                    case DOUBLE -> NumericKernels::divideDoubles;
                    case DECIMAL -> createDecimalDivision(call);
                    default -> (StrictKernel) NumericKernels::divideIntegers;
                };
            default -> throw new IllegalArgumentException(call.function() + " is not an arithmetic operator");
        };
    }

    /** Products of two words that need no rounding, such as a price times a volume, have a loop of their own. */
    private static Kernel createMultiplication(Call call) {
        Kernel general = createExact(Decimals::multiply);
        if (call.arguments().stream()
                        .mapToInt(argument -> argument.type().scale())
                        .sum()
                != call.type().scale()) {
            return general;
        }
        return (arguments, rowCount, result) -> {
            double bound = MagnitudeBounds.computeBound(arguments[0], rowCount)
                    * MagnitudeBounds.computeBound(arguments[1], rowCount);
            if (Double.isNaN(MagnitudeBounds.requireBelow(bound, MagnitudeBounds.getLimit(call.type())))) {
                general.computeBatch(arguments, rowCount, result);
                return;
            }
            long[] left = arguments[0].getWords();
            long[] right = arguments[1].getWords();
            for (int row = 0; row < rowCount; row++) {
                result.setWide(row, Math.multiplyHigh(left[row], right[row]), left[row] * right[row]);
            }
            VectorRows.mergeMarks(arguments, rowCount, result);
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

    /** Operands whose bounds keep them within a word at the scale of the quotient have a loop of their own. */
    private static Kernel createDecimalDivision(Call call) {
        Kernel general = createExact(Decimals::divide);
        int digits = call.type().scale()
                + call.arguments().getLast().type().scale()
                - call.arguments().getFirst().type().scale();
        if (Math.abs(digits) > Decimals.MAX_WORD_DIGITS) {
            return general;
        }
        long dividendFactor = Decimals.getPowerOfTen(Math.max(digits, 0));
        long divisorFactor = Decimals.getPowerOfTen(Math.max(-digits, 0));
        double limit = Math.min(MagnitudeBounds.getLimit(call.type()), MagnitudeBounds.WORD_LIMIT);
        return (arguments, rowCount, result) -> {
            double bound = MagnitudeBounds.requireBelow(
                            MagnitudeBounds.computeBound(arguments[0], rowCount) * (double) dividendFactor, limit)
                    + MagnitudeBounds.requireBelow(
                            MagnitudeBounds.computeBound(arguments[1], rowCount) * (double) divisorFactor,
                            MagnitudeBounds.WORD_LIMIT);
            if (Double.isNaN(bound)) {
                general.computeBatch(arguments, rowCount, result);
            } else {
                divideWords(arguments, dividendFactor, divisorFactor, rowCount, result);
            }
        };
    }

    private static void divideWords(
            Vector[] arguments, long dividendFactor, long divisorFactor, int rowCount, Vector result) {
        VectorRows.mergeMarks(arguments, rowCount, result);
        long[] dividends = arguments[0].getWords();
        long[] divisors = arguments[1].getWords();
        long[] quotients = result.getWords();
        for (int row = 0; row < rowCount; row++) {
            long divisor = Math.abs(divisors[row] * divisorFactor);
            if (divisor != 0) {
                // Both magnitudes are below 2^63, so their sum does not wrap as an unsigned number.
                long magnitude =
                        Long.divideUnsigned(Math.abs(dividends[row] * dividendFactor) + (divisor >>> 1), divisor);
                long sign = (dividends[row] ^ divisors[row]) >> 63;
                quotients[row] = (magnitude ^ sign) - sign;
            } else if (result.getMark(row) == Vector.PRESENT) {
                VectorRows.setError(result, row, EvaluationError.DIVISION_BY_ZERO);
            }
        }
    }

    private static void divideDoubles(Vector[] arguments, int rowCount, Vector result) {
        VectorRows.mergeMarks(arguments, rowCount, result);
        long[] dividends = arguments[0].getWords();
        long[] divisors = arguments[1].getWords();
        long[] quotients = result.getWords();
        for (int row = 0; row < rowCount; row++) {
            double quotient = Double.longBitsToDouble(dividends[row]) / Double.longBitsToDouble(divisors[row]);
            quotients[row] = VectorRows.toWord(quotient);
            if (!Double.isFinite(quotient) && result.getMark(row) == Vector.PRESENT) {
                VectorRows.setError(
                        result,
                        row,
                        divisors[row] << 1 == 0 ? EvaluationError.DIVISION_BY_ZERO : EvaluationError.OVERFLOW);
            }
        }
    }

    private static void computeDoubleRemainder(Vector[] arguments, int row, Vector result) {
        double divisor = VectorRows.getDouble(arguments[1], row);
        if (divisor == 0) {
            VectorRows.setError(result, row, EvaluationError.DIVISION_BY_ZERO);
        } else {
            VectorRows.setDouble(result, row, VectorRows.getDouble(arguments[0], row) % divisor);
        }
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
