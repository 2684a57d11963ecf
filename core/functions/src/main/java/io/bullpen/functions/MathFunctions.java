package io.bullpen.functions;

import static io.bullpen.functions.FunctionDefinition.defineFunction;
import static io.bullpen.functions.Parameter.Value.DOUBLE;
import static io.bullpen.functions.Parameter.Value.NUMBER;

import io.bullpen.data.Decimals;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongUnaryOperator;
import org.hipparchus.special.Erf;

/** Functions of numbers. The transcendental ones are those of {@link StrictMath}, which every platform computes alike. */
public final class MathFunctions {
    private static final int MAX_DIGITS = SqlType.MAX_DECIMAL_PRECISION;

    /** The lowest value of an integer type has no absolute value in that type. */
    public static final FunctionDefinition ABS = defineFunction("ABS")
            .withParameters(NUMBER)
            .withFailureCondition(call -> call.type().equals(SqlType.INT)
                    || call.type().equals(SqlType.BIGINT)
                    || !call.type().equals(call.getArgument(0).type()))
            .buildWithKernel(_ -> createSignChange(sign -> sign));

    public static final FunctionDefinition SIGN = defineFunction("SIGN")
            .withParameters(NUMBER)
            .withResultType(arguments -> deriveSignType(arguments.getFirst().type()))
            .withoutFailures()
            .buildWithKernel(_ -> MathFunctions::computeSign);

    public static final FunctionDefinition FLOOR = defineIntegerRounding("FLOOR", Math::floor, RoundingMode.FLOOR);
    public static final FunctionDefinition CEIL = defineIntegerRounding("CEIL", Math::ceil, RoundingMode.CEILING);

    /** Rounds the exact value half up to a count of fractional digits. */
    public static final FunctionDefinition ROUND = defineFunction("ROUND")
            .withParameters(NUMBER, new Parameter.IntegerLiteral(-MAX_DIGITS, MAX_DIGITS).withDefault("0"))
            .withResultType(arguments ->
                    deriveRoundType(arguments.get(0).type(), arguments.get(1).getInteger()))
            .buildWithKernel(call -> {
                int digitCount = call.getArgument(1).getInteger();
                return call.type().kind() == TypeKind.DECIMAL
                                && digitCount == call.type().scale()
                        ? MathFunctions::rescaleExact
                        : createRounding(digitCount, RoundingMode.HALF_UP);
            });

    public static final FunctionDefinition SQRT = defineDoubleFunction("SQRT", StrictMath::sqrt);
    public static final FunctionDefinition EXP = defineDoubleFunction("EXP", StrictMath::exp);
    public static final FunctionDefinition LN = defineDoubleFunction("LN", StrictMath::log);
    public static final FunctionDefinition LOG10 = defineDoubleFunction("LOG10", StrictMath::log10);
    public static final FunctionDefinition TANH = defineDoubleFunction("TANH", StrictMath::tanh);

    /** Hipparchus computes with Java arithmetic alone, whereas other libraries call {@link Math#exp}, which differs by platform. */
    public static final FunctionDefinition ERF = defineDoubleFunction("ERF", Erf::erf);

    public static final FunctionDefinition ERFC = defineDoubleFunction("ERFC", Erf::erfc);

    /** Takes a base and a number. The result is an integer for each power of the base, and on the correct side of it otherwise. */
    public static final FunctionDefinition LOG =
            defineFunction().withParameters(DOUBLE, DOUBLE).buildWithKernel(_ -> MathFunctions::computeLogarithm);

    public static final FunctionDefinition POWER = defineFunction("POWER", "POW")
            .withParameters(DOUBLE, DOUBLE)
            .buildWithKernel(_ -> MathFunctions::computePower);

    private MathFunctions() {}

    /** Multiplies a number by the factor that {@code factorOfSign} gives for its sign. */
    public static StrictKernel createSignChange(LongUnaryOperator factorOfSign) {
        return (arguments, row, result) -> {
            Vector number = arguments[0];
            long factor = factorOfSign.applyAsLong(VectorRows.getSign(number, row));
            if (number.getType().kind() == TypeKind.DOUBLE) {
                VectorRows.setDouble(result, row, VectorRows.getDouble(number, row) * (double) factor);
            } else {
                int scale = number.getType().scale();
                Decimals.multiply(
                        number.getHighWord(row), number.getWords()[row], scale, factor >> 63, factor, 0, result, row);
            }
        };
    }

    public static StrictKernel createRounding(int digitCount, RoundingMode mode) {
        return (arguments, row, result) -> {
            boolean rounded = arguments[0].getType().kind() == TypeKind.DOUBLE
                    ? mode == RoundingMode.HALF_UP
                            && tryRoundDouble(VectorRows.getDouble(arguments[0], row), digitCount, result, row)
                    : tryRoundWord(arguments[0], digitCount, mode, result, row);
            if (!rounded) {
                VectorRows.setExact(
                        result, row, VectorRows.getExact(arguments[0], row).setScale(digitCount, mode));
            }
        };
    }

    /** Returns false if the scaled value is too large to have a fraction, or if its power of ten is not a word. */
    private static boolean tryRoundDouble(double value, int digitCount, Vector result, int row) {
        if (digitCount < 0 || digitCount > Decimals.MAX_WORD_DIGITS) {
            return false;
        }
        double power = Decimals.toDoublePowerOfTen(digitCount);
        double scaled = Math.abs(value) * power;
        if (scaled >= 0x1p51) {
            return false;
        }
        // The rounding of the product can reach a tie, but cannot pass it.
        double nearest = Math.rint(scaled);
        if (Math.abs(scaled - nearest) == 0.5) {
            nearest = scaled + (Math.fma(Math.abs(value), power, -scaled) < 0 ? -0.5 : 0.5);
        }
        VectorRows.setDouble(result, row, Math.copySign(nearest / power, value));
        return true;
    }

    /** Returns false if the value or the unit to which it is rounded exceeds a word. */
    private static boolean tryRoundWord(Vector number, int digitCount, RoundingMode mode, Vector result, int row) {
        long word = number.getWords()[row];
        int droppedDigits = Math.max(0, number.getType().scale() - digitCount);
        if (number.getHighWord(row) != word >> 63 || droppedDigits > Decimals.MAX_WORD_DIGITS) {
            return false;
        }
        long unit = Decimals.getPowerOfTen(droppedDigits);
        long quotient = switch (mode) {
            case FLOOR -> Math.floorDiv(word, unit);
            case CEILING -> Math.ceilDiv(word, unit);
            case DOWN -> word / unit;
            case HALF_UP -> Decimals.divideHalfUp(word, unit);
            default -> throw new IllegalArgumentException("mode is " + mode + ", which no SQL function uses");
        };
        Decimals.rescale(quotient >> 63, quotient, number.getType().scale() - droppedDigits, result, row);
        return true;
    }

    /** Rounds an integer or a DECIMAL half up to the type of {@code result}. */
    public static void rescaleExact(Vector[] arguments, int row, Vector result) {
        Vector number = arguments[0];
        Decimals.rescale(
                number.getHighWord(row),
                number.getWords()[row],
                number.getType().scale(),
                result,
                row);
    }

    private static FunctionDefinition defineDoubleFunction(String name, DoubleUnaryOperator function) {
        return defineFunction(name).withParameters(DOUBLE).buildWithKernel(_ -> createDoubleKernel(function));
    }

    private static FunctionDefinition defineIntegerRounding(
            String name, DoubleUnaryOperator function, RoundingMode mode) {
        return defineFunction(name)
                .withParameters(NUMBER)
                .withResultType(arguments -> removeScale(arguments.getFirst().type()))
                .withFailureCondition(MathFunctions::canCarryOverflow)
                .buildWithKernel(call ->
                        call.type().kind() == TypeKind.DOUBLE ? createDoubleKernel(function) : createRounding(0, mode));
    }

    /** Returns true for a DECIMAL result that has no more integer digits than the argument. */
    private static boolean canCarryOverflow(FunctionCall call) {
        FunctionCall.Argument number = call.getArgument(0);
        int integerDigits = number.constant() instanceof BigDecimal constant
                ? Math.max(0, constant.precision() - constant.scale())
                : number.type().precision() - number.type().scale();
        SqlType type = call.type();
        return type.kind() == TypeKind.DECIMAL && integerDigits >= type.precision() - type.scale();
    }

    /** The sign keeps its argument's type, unless that type has no integer digit for it. */
    private static SqlType deriveSignType(SqlType type) {
        return type.scale() == type.precision() ? removeScale(type) : type;
    }

    private static SqlType deriveRoundType(SqlType type, int digitCount) {
        if (type.kind() != TypeKind.DECIMAL || digitCount >= type.scale()) {
            return type;
        }
        int scale = Math.max(digitCount, 0);
        return SqlType.ofDecimal(Math.min(type.precision() - type.scale() + 1 + scale, MAX_DIGITS), scale);
    }

    private static SqlType removeScale(SqlType type) {
        return type.kind() == TypeKind.DECIMAL ? SqlType.ofDecimal(type.precision(), 0) : type;
    }

    private static StrictKernel createDoubleKernel(DoubleUnaryOperator function) {
        return (arguments, row, result) ->
                VectorRows.setDouble(result, row, function.applyAsDouble(VectorRows.getDouble(arguments[0], row)));
    }

    private static void computeSign(Vector[] arguments, int row, Vector result) {
        long sign = VectorRows.getSign(arguments[0], row);
        if (result.getType().kind() == TypeKind.DOUBLE) {
            VectorRows.setDouble(result, row, (double) sign);
        } else {
            Decimals.rescale(sign >> 63, sign, 0, result, row);
        }
    }

    private static void computeLogarithm(Vector[] arguments, int row, Vector result) {
        double base = VectorRows.getDouble(arguments[0], row);
        double number = VectorRows.getDouble(arguments[1], row);
        if (base <= 0 || base == 1) {
            result.setObject(row, base == 1 ? EvaluationError.DIVISION_BY_ZERO : EvaluationError.INVALID_ARGUMENT);
            return;
        }
        double quotient = StrictMath.log(number) / StrictMath.log(base);
        double exponent = Math.rint(quotient);
        double power = StrictMath.pow(base, exponent);
        // StrictMath.pow can be wrong in the last bit.
        if (Math.abs(number - power) <= Math.ulp(power) && Math.abs(exponent) < 1e9) {
            power = new BigDecimal(base)
                    .pow((int) exponent, MathContext.DECIMAL128)
                    .doubleValue();
        }
        double side = Math.signum(number - power) * Math.signum(base - 1);
        VectorRows.setDouble(result, row, side * (quotient - exponent) <= 0 ? exponent : quotient);
    }

    private static void computePower(Vector[] arguments, int row, Vector result) {
        double base = VectorRows.getDouble(arguments[0], row);
        VectorRows.setDouble(result, row, StrictMath.pow(base, VectorRows.getDouble(arguments[1], row)));
    }
}
