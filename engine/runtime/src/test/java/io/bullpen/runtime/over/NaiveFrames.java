package io.bullpen.runtime.over;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Frame;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.physical.PhysicalOperator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Evaluates a call by listing the rows of its frame. */
final class NaiveFrames {
    /** The other functions share their algorithm with these, and RandomQueryTest compares them with the reference. */
    static final List<AggregateFunction> FUNCTIONS =
            EnumSet.range(AggregateFunction.COUNT, AggregateFunction.EMA).stream()
                    .filter(function -> function != AggregateFunction.AVG_OF_SUMS)
                    .toList();

    private NaiveFrames() {}

    /** Returns the result for {@code keyRows.get(index)}, given the rows of its key. */
    static Object evaluateCall(PhysicalOperator.StartedCall started, List<Map<String, Object>> keyRows, int index) {
        OverCall call = started.call();
        List<Object> frame = listFrame(started, keyRows, index);
        List<Object> values = frame.stream().filter(Objects::nonNull).toList();
        SqlType type = call.aggregate().type();
        return switch (call.aggregate().function()) {
            case COUNT -> (long) values.size();
            case COUNT_DISTINCT -> values.stream().distinct().count();
            case SUM -> divideSum(values, 1, type);
            case AVG -> divideSum(values, values.size(), type);
            case MIN -> values.stream().min(NaiveFrames::compareValues).orElse(null);
            case MAX -> values.stream().max(NaiveFrames::compareValues).orElse(null);
            case FIRST_VALUE -> frame.getFirst();
            case LAST_VALUE -> getArgument(call, keyRows.get(index));
            case LAG -> frame.size() > call.frame().preceding() ? frame.getFirst() : null;
            case VAR_POP -> computeVariance(values, values.size());
            case VAR_SAMP -> computeVariance(values, values.size() - 1);
            case EMA ->
                values.stream()
                        .map(Double.class::cast)
                        .reduce((average, value) -> call.alpha() * value + (1 - call.alpha()) * average)
                        .map(NaiveFrames::checkDouble)
                        .orElse(null);
            default -> throw new IllegalArgumentException(call.toString());
        };
    }

    private static List<Object> listFrame(
            PhysicalOperator.StartedCall started, List<Map<String, Object>> keyRows, int index) {
        Frame frame = started.call().frame();
        List<Object> values = new ArrayList<>();
        for (int i = 0; i < keyRows.size(); i++) {
            long distance =
                    frame.unit() == Frame.Unit.ROWS ? index - i : getTime(keyRows.get(index)) - getTime(keyRows.get(i));
            if (distance >= 0 && distance <= frame.preceding() && getTime(keyRows.get(i)) >= started.startNanos()) {
                values.add(getArgument(started.call(), keyRows.get(i)));
            }
        }
        return values;
    }

    private static long getTime(Map<String, Object> row) {
        return (Long) row.get(PhysicalOperator.TIME.name());
    }

    private static Object getArgument(OverCall call, Map<String, Object> row) {
        return call.aggregate().argument() instanceof ColumnReference column ? row.get(column.name()) : row;
    }

    private static Object divideSum(List<Object> values, int divisor, SqlType type) {
        if (values.isEmpty()) {
            return null;
        }
        BigDecimal sum = sumPowers(values, 1);
        if (type.kind() == TypeKind.DOUBLE) {
            return checkDouble(sum.doubleValue() / divisor);
        }
        if (type.kind() == TypeKind.BIGINT) {
            return sum.toBigInteger().bitLength() < Long.SIZE ? (Object) sum.longValue() : EvaluationError.OVERFLOW;
        }
        BigDecimal quotient = sum.divide(BigDecimal.valueOf(divisor), type.scale(), RoundingMode.HALF_UP);
        return quotient.precision() <= type.precision() ? quotient : EvaluationError.OVERFLOW;
    }

    private static Object computeVariance(List<Object> values, int degreesOfFreedom) {
        BigDecimal numerator = sumPowers(values, 2)
                .multiply(BigDecimal.valueOf(values.size()))
                .subtract(sumPowers(values, 1).pow(2));
        return degreesOfFreedom <= 0
                ? null
                : checkDouble(numerator.doubleValue() / ((double) values.size() * degreesOfFreedom));
    }

    private static BigDecimal sumPowers(List<Object> values, int exponent) {
        return values.stream().map(value -> toDecimal(value).pow(exponent)).reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static Object checkDouble(double value) {
        return Double.isFinite(value) ? (Object) (value + 0.0) : EvaluationError.OVERFLOW;
    }

    private static int compareValues(Object left, Object right) {
        return left instanceof Number
                ? toDecimal(left).compareTo(toDecimal(right))
                : Arrays.compare(
                        left.toString().codePoints().toArray(),
                        right.toString().codePoints().toArray());
    }

    private static BigDecimal toDecimal(Object value) {
        return switch (value) {
            case Double number -> new BigDecimal(number);
            case Long number -> BigDecimal.valueOf(number);
            default -> (BigDecimal) value;
        };
    }
}
