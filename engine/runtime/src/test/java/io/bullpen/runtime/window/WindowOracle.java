package io.bullpen.runtime.window;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.physical.PhysicalOperator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Computes window results directly from boxed rows. */
final class WindowOracle {
    private WindowOracle() {}

    /** Returns rows of (start, end, time, keys, calls) for {@code rows}, which are in event order. */
    static List<List<Object>> computeResults(PhysicalOperator.WindowMerge plan, List<Map<String, Object>> rows) {
        Map<List<Object>, List<Map<String, Object>>> groups = new LinkedHashMap<>();
        for (Map<String, Object> row : rows) {
            for (long[] bounds : listWindows(plan.window(), (Long) row.get(PhysicalOperator.TIME.name()))) {
                List<Object> group = new ArrayList<>(List.of(bounds[0], bounds[1], bounds[1] - 1));
                plan.keys().forEach(key -> group.add(row.get(key.name())));
                groups.computeIfAbsent(group, _ -> new ArrayList<>()).add(row);
            }
        }
        List<List<Object>> results = new ArrayList<>();
        groups.forEach((group, members) ->
                results.add(Stream.concat(group.stream(), plan.calls().stream().map(call -> computeCall(call, members)))
                        .toList()));
        return results;
    }

    private static List<long[]> listWindows(Window window, long time) {
        List<long[]> windows = new ArrayList<>();
        long size = window.sizeNanos();
        if (window.kind() == Window.Kind.CUMULATE) {
            long start = time - Math.floorMod(time - window.offsetNanos(), size);
            for (long end = start + size; end > time; end -= window.slideNanos()) {
                windows.add(new long[] {start, end});
            }
        } else {
            long lastStart = time - Math.floorMod(time - window.offsetNanos(), window.slideNanos());
            for (long start = lastStart; start + size > time; start -= window.slideNanos()) {
                windows.add(new long[] {start, start + size});
            }
        }
        return windows;
    }

    private static Object computeCall(AggregateCall call, List<Map<String, Object>> rows) {
        if (!(call.argument() instanceof ColumnReference argument)) {
            return (long) rows.size();
        }
        List<Object> values = rows.stream()
                .map(row -> row.get(argument.name()))
                .filter(Objects::nonNull)
                .toList();
        return switch (call.function()) {
            case COUNT -> (long) values.size();
            case COUNT_DISTINCT -> values.stream().distinct().count();
            case SUM -> divideSum(values, 1, call.type());
            case AVG -> divideSum(values, values.size(), call.type());
            case MIN -> values.stream().min(WindowOracle::compareValues).orElse(null);
            case MAX -> values.stream().max(WindowOracle::compareValues).orElse(null);
            case FIRST_VALUE -> values.isEmpty() ? null : values.getFirst();
            case LAST_VALUE -> values.isEmpty() ? null : values.getLast();
            case PERCENTILE_DISC ->
                values.stream()
                        .sorted(WindowOracle::compareValues)
                        .skip(Math.max(0, (long) Math.ceil(call.getConstant() * values.size()) - 1))
                        .findFirst()
                        .orElse(null);
            case VAR_POP -> computeVariance(values, values.size());
            case VAR_SAMP -> computeVariance(values, values.size() - 1);
            default -> throw new IllegalArgumentException(call.toString());
        };
    }

    private static Object divideSum(List<Object> values, int divisor, SqlType type) {
        if (values.isEmpty()) {
            return null;
        }
        BigDecimal sum = sumPowers(values, 1);
        if (type.kind() == TypeKind.DOUBLE) {
            return divideRounded(sum, divisor);
        }
        BigDecimal quotient = sum.divide(BigDecimal.valueOf(divisor), type.scale(), RoundingMode.HALF_UP);
        if (type.kind() == TypeKind.BIGINT) {
            return quotient.toBigInteger().bitLength() < Long.SIZE ? quotient.longValue() : EvaluationError.OVERFLOW;
        }
        return quotient.precision() <= type.precision() ? quotient : EvaluationError.OVERFLOW;
    }

    private static Object computeVariance(List<Object> values, int degreesOfFreedom) {
        BigDecimal numerator = sumPowers(values, 2)
                .multiply(BigDecimal.valueOf(values.size()))
                .subtract(sumPowers(values, 1).pow(2));
        return degreesOfFreedom <= 0 ? null : divideRounded(numerator, (double) values.size() * degreesOfFreedom);
    }

    private static Object divideRounded(BigDecimal dividend, double divisor) {
        return Double.isInfinite(dividend.doubleValue()) ? EvaluationError.OVERFLOW : dividend.doubleValue() / divisor;
    }

    private static BigDecimal sumPowers(List<Object> values, int exponent) {
        return values.stream()
                .map(value ->
                        value instanceof Double number ? new BigDecimal(number) : new BigDecimal(value.toString()))
                .map(value -> value.pow(exponent))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private static int compareValues(Object left, Object right) {
        return switch (left) {
            case String text ->
                Arrays.compare(
                        text.codePoints().toArray(),
                        ((String) right).codePoints().toArray());
            case Boolean flag -> flag.compareTo((Boolean) right);
            case Double number -> number.compareTo((Double) right);
            case Long number -> number.compareTo((Long) right);
            default -> ((BigDecimal) left).compareTo((BigDecimal) right);
        };
    }
}
