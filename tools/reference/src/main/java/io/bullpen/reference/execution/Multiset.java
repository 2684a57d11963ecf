package io.bullpen.reference.execution;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.reference.expression.ExactNumbers;
import io.bullpen.reference.expression.SketchValues;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts the occurrences of each distinct value. */
final class Multiset implements RunningAggregate.Removable {
    private final AggregateCall call;
    private final NavigableMap<Object, Long> counts;
    private long size;

    Multiset(AggregateCall call, Comparator<Object> order) {
        this.call = call;
        counts = new TreeMap<>(order);
    }

    @Override
    public void addValue(Object value) {
        counts.merge(value, 1L, Long::sum);
        size++;
    }

    @Override
    public void removeValue(Object value) {
        counts.computeIfPresent(value, (_, count) -> count == 1 ? null : count - 1);
        size--;
    }

    @Override
    public @Nullable Object computeResult() {
        if (call.function() == AggregateFunction.COUNT_DISTINCT) {
            return (long) counts.size();
        }
        if (call.function() == AggregateFunction.APPROX_COUNT_DISTINCT) {
            return SketchValues.estimateDistinctCount(counts.keySet());
        }
        if (counts.isEmpty()) {
            return null;
        }
        return switch (call.function()) {
            case MIN -> counts.firstKey();
            case MAX -> counts.lastKey();
            case ARG_MIN, ARG_MAX -> RunningAggregate.getFirstArgument(counts.firstKey());
            case PERCENTILE_CONT -> interpolateValues(BigDecimal.valueOf(call.getConstant()));
            case PERCENTILE_DISC -> {
                BigDecimal position = BigDecimal.valueOf(call.getConstant()).multiply(BigDecimal.valueOf(size));
                yield findValue(
                        position.signum() < 0 ? counts.reversed() : counts,
                        position.abs().setScale(0, RoundingMode.CEILING).longValue());
            }
            default -> throw new IllegalStateException(call.function() + " does not follow from a multiset");
        };
    }

    private Object interpolateValues(BigDecimal fraction) {
        BigDecimal position = fraction.multiply(BigDecimal.valueOf(size - 1)).add(BigDecimal.ONE);
        BigDecimal weight = position.remainder(BigDecimal.ONE);
        Object lower = findValue(counts, position.longValue());
        Object upper = findValue(counts, position.longValue() + weight.signum());
        if (lower instanceof Double start) {
            return ExactNumbers.checkDouble(start + ((Double) upper - start) * weight.doubleValue());
        }
        BigDecimal start = ExactNumbers.toExact(lower);
        return ExactNumbers.fitToType(
                ExactNumbers.toExact(upper).subtract(start).multiply(weight).add(start), call.type());
    }

    /** Returns the first value at which the total of the counts reaches {@code position}. */
    private static Object findValue(NavigableMap<Object, Long> counts, long position) {
        long total = 0;
        for (Map.Entry<Object, Long> entry : counts.entrySet()) {
            total += entry.getValue();
            if (total >= position) {
                return entry.getKey();
            }
        }
        throw new IllegalArgumentException("position %d exceeds the count %d".formatted(position, total));
    }
}
