package io.bullpen.reference.expression;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.usercode.JavaCode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.hipparchus.special.Erf;

/** The functions whose arguments are neither NULL nor errors. */
final class StrictFunctions {
    private StrictFunctions() {}

    static Function<Object[], Object> resolveFunction(Call call) {
        SqlType type = call.type();
        return switch (call.function()) {
            case ADD -> defineArithmetic(type, Double::sum, BigDecimal::add);
            case SUBTRACT -> defineArithmetic(type, (left, right) -> left - right, BigDecimal::subtract);
            case MULTIPLY -> defineArithmetic(type, (left, right) -> left * right, BigDecimal::multiply);
            case DIVIDE ->
                checkDivisor(defineArithmetic(
                        type,
                        (left, right) -> left / right,
                        (left, right) -> ExactNumbers.divideToScale(left, right, type)));
            case MOD -> checkDivisor(defineArithmetic(type, (left, right) -> left % right, BigDecimal::remainder));
            case NEGATE -> defineExact(type, BigDecimal::negate);
            case EQUAL -> defineComparison(order -> order == 0);
            case NOT_EQUAL -> defineComparison(order -> order != 0);
            case LESS -> defineComparison(order -> order < 0);
            case LESS_OR_EQUAL -> defineComparison(order -> order <= 0);
            case GREATER -> defineComparison(order -> order > 0);
            case GREATER_OR_EQUAL -> defineComparison(order -> order >= 0);
            case NOT -> values -> !(Boolean) values[0];
            case IN -> {
                Set<Object> members = new HashSet<>(listTrailingLiterals(call));
                yield values -> members.contains(values[0]);
            }
            case CAST ->
                values -> ValueCasts.castValue(
                        values[0], call.arguments().getFirst().type(), type);
            case ABS -> defineExact(type, BigDecimal::abs);
            case SIGN -> defineExact(type, number -> BigDecimal.valueOf(number.signum()));
            case FLOOR -> defineExact(type, number -> number.setScale(0, RoundingMode.FLOOR));
            case CEIL -> defineExact(type, number -> number.setScale(0, RoundingMode.CEILING));
            case ROUND -> values -> ExactNumbers.roundNumber(values[0], (Long) values[1], type);
            case LEAST -> defineMinimum(type, BoxedValues::compareValues);
            case GREATEST -> defineMinimum(type, Collections.reverseOrder(BoxedValues::compareValues));
            case SQRT -> defineApproximate(StrictMath::sqrt);
            case EXP -> defineApproximate(StrictMath::exp);
            case LN -> defineApproximate(StrictMath::log);
            case LOG10 -> defineApproximate(StrictMath::log10);
            case TANH -> defineApproximate(StrictMath::tanh);
            case ERF -> defineApproximate(Erf::erf);
            case ERFC -> defineApproximate(Erf::erfc);
            case REGISTER_RANK -> values -> SketchValues.computeRegisterRank(values[0]);
            case JAVA_CALL ->
                values -> JavaCode.resolveMethod((Long) values[0])
                        .computeResult(new double[0], Arrays.copyOfRange(values, 1, values.length));
            case ROUND_SIGNIFICAND -> defineApproximate(SketchValues::roundSignificand);
            case BITAND -> values -> (Long) values[0] & (Long) values[1];
            case BITOR -> values -> (Long) values[0] | (Long) values[1];
            case BITXOR -> values -> (Long) values[0] ^ (Long) values[1];
            case SHIFTLEFT -> values -> shiftBits((Long) values[0], (Long) values[1], 1, type);
            case SHIFTRIGHT -> values -> shiftBits((Long) values[0], (Long) values[1], -1, type);
            case LOG -> values -> computeLogarithm((Double) values[0], (Double) values[1]);
            case POWER -> values -> ExactNumbers.checkDouble(StrictMath.pow((Double) values[0], (Double) values[1]));
            case LIKE -> {
                List<Object> literals = listTrailingLiterals(call);
                Predicate<String> matcher = TextValues.compileLike(
                        (String) literals.getFirst(), literals.size() > 1 ? (String) literals.getLast() : "");
                yield values -> matcher.test((String) values[0]);
            }
            case CONCAT ->
                values -> TextValues.joinTexts(
                        Arrays.stream(values).map(String.class::cast).toList(), "");
            case UPPER -> values -> ((String) values[0]).toUpperCase(Locale.ROOT);
            case LOWER -> values -> ((String) values[0]).toLowerCase(Locale.ROOT);
            case FOLD_CASE -> values -> TextValues.foldCase((String) values[0]);
            case CHAR_LENGTH -> values -> ((String) values[0]).codePoints().count();
            case SUBSTRING ->
                values -> TextValues.extractSubstring(
                        (String) values[0], (Long) values[1], values.length > 2 ? (Long) values[2] : null);
            case LTRIM -> values -> TextValues.trimLeading((String) values[0], (String) values[1]);
            case RTRIM -> values -> TextValues.trimTrailing((String) values[0], (String) values[1]);
            case REPLACE ->
                values -> TextValues.replaceText((String) values[0], (String) values[1], (String) values[2]);
            case POSITION -> values -> TextValues.findPosition((String) values[0], (String) values[1]);
            case DATE_FORMAT ->
                values -> Instant.ofEpochSecond(0, (Long) values[0])
                        .atOffset(ZoneOffset.UTC)
                        .format(DateTimeFormatter.ofPattern((String) values[1], Locale.ROOT));
            case SPLIT_PART ->
                values -> TextValues.selectPart((String) values[0], (String) values[1], (Long) values[2]);
            case REGEXP_LIKE -> defineRegex(call, (regex, values) -> regex.hasMatch((String) values[0]));
            case REGEXP_GROUP ->
                defineRegex(
                        call,
                        (regex, values) ->
                                regex.extractGroup((String) values[0], values.length > 2 ? (Long) values[2] : 0));
            case REGEXP_REPLACE, LEGACY_REGEXP_REPLACE ->
                defineRegex(
                        call,
                        (regex, values) -> regex.replaceMatches(
                                (String) values[0],
                                (String) values[2],
                                call.function() == ScalarFunction.LEGACY_REGEXP_REPLACE));
            case EXTRACT -> values -> TimeValues.extractField((String) values[0], (Long) values[1]);
            case EPOCH_SECONDS ->
                values -> BigDecimal.valueOf((Long) values[0], 9).setScale(type.scale(), RoundingMode.FLOOR);
            case TIME_OF_DAY -> values -> TimeValues.truncateToType((Long) values[0], type);
            case DATE_TRUNC -> values -> TimeValues.truncateToUnit((String) values[0], (Long) values[1]);
            case FROM_UTC_TIMESTAMP -> values -> TimeValues.convertToZone((Long) values[0], (String) values[1]);
            case TO_TIMESTAMP_LTZ ->
                values -> ExactNumbers.fitToType(
                        ExactNumbers.toExact(values[0]).movePointRight(9 - type.precision()), SqlType.BIGINT);
            case TIMESTAMP_DIFF ->
                values -> {
                    BigDecimal nanos = ExactNumbers.toExact(values[2]).subtract(ExactNumbers.toExact(values[1]));
                    return ExactNumbers.fitToType(
                            ExactNumbers.divideToScale(nanos, ExactNumbers.toExact(values[0]), type), type);
                };
            case AND, OR, IS_NULL, CASE, COALESCE, TRY_CAST, APPLY ->
                throw new IllegalArgumentException(call.function() + " is not a strict function");
        };
    }

    private static Object shiftBits(long value, long count, int direction, SqlType type) {
        boolean isInt = type.equals(SqlType.INT);
        if (count < 0 || count >= (isInt ? Integer.SIZE : Long.SIZE)) {
            return EvaluationError.INVALID_ARGUMENT;
        }
        BigInteger shifted = BigInteger.valueOf(value).shiftLeft(direction * (int) count);
        return isInt ? (long) shifted.intValue() : shifted.longValue();
    }

    private static Function<Object[], Object> defineArithmetic(
            SqlType type, DoubleBinaryOperator approximate, BinaryOperator<BigDecimal> exact) {
        if (type.kind() == TypeKind.DOUBLE) {
            return values ->
                    ExactNumbers.checkDouble(approximate.applyAsDouble((Double) values[0], (Double) values[1]));
        }
        return values -> ExactNumbers.fitToType(
                exact.apply(ExactNumbers.toExact(values[0]), ExactNumbers.toExact(values[1])), type);
    }

    private static Object computeLogarithm(double base, double number) {
        if (base == 1) {
            return EvaluationError.DIVISION_BY_ZERO;
        }
        double logarithm = base > 0 ? StrictMath.log(number) / StrictMath.log(base) : Double.NaN;
        double nearest = Math.rint(logarithm);
        double power = StrictMath.pow(base, nearest);
        if (Math.abs(nearest) < 1e9 && Math.abs(number - power) <= Math.ulp(power)) {
            // Here the last bit of the power decides, which StrictMath does not always round correctly.
            power = new BigDecimal(base)
                    .pow((int) nearest, MathContext.DECIMAL128)
                    .doubleValue();
        }
        if (base > 1 ? number >= power : number <= power) {
            logarithm = Math.max(logarithm, nearest);
        }
        if (base > 1 ? number <= power : number >= power) {
            logarithm = Math.min(logarithm, nearest);
        }
        return ExactNumbers.checkDouble(logarithm);
    }

    private static Function<Object[], Object> checkDivisor(Function<Object[], Object> division) {
        return values -> ExactNumbers.toExact(values[1]).signum() == 0
                ? EvaluationError.DIVISION_BY_ZERO
                : division.apply(values);
    }

    private static Function<Object[], Object> defineExact(SqlType type, UnaryOperator<BigDecimal> function) {
        return values -> ExactNumbers.fitToType(function.apply(ExactNumbers.toExact(values[0])), type);
    }

    private static Function<Object[], Object> defineApproximate(DoubleUnaryOperator function) {
        return values -> ExactNumbers.checkDouble(function.applyAsDouble((Double) values[0]));
    }

    private static Function<Object[], Object> defineComparison(IntPredicate acceptsOrder) {
        return values -> acceptsOrder.test(BoxedValues.compareValues(values[0], values[1]));
    }

    private static Function<Object[], Object> defineMinimum(SqlType type, Comparator<Object> order) {
        return values -> {
            Object minimum = Collections.min(Arrays.asList(values), order);
            return minimum instanceof BigDecimal number ? ExactNumbers.fitToType(number, type) : minimum;
        };
    }

    private static Function<Object[], Object> defineRegex(
            Call call, BiFunction<RegexValues, Object[], Object> function) {
        RegexValues regex = new RegexValues((String) listTrailingLiterals(call).getFirst());
        return values -> function.apply(regex, values);
    }

    private static List<Object> listTrailingLiterals(Call call) {
        return call.arguments().stream()
                .skip(1)
                .map(argument -> Objects.requireNonNull(((Literal) argument).toValue()))
                .toList();
    }
}
