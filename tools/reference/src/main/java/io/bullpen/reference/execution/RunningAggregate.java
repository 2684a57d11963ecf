package io.bullpen.reference.execution;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.ExactNumbers;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** An aggregate of a sequence of values that are not NULL. */
interface RunningAggregate {
    void addValue(Object value);

    @Nullable
    Object computeResult();

    /** An aggregate whose result after a removal is exactly that of the remaining values. */
    interface Removable extends RunningAggregate {
        void removeValue(Object value);
    }

    /** Creates the aggregate of a window or an unbounded frame. {@code alpha} is the smoothing factor of EMA. */
    static RunningAggregate createGrowing(AggregateCall call, double alpha) {
        return switch (call.function()) {
            case MIN -> new Reduction((least, value) -> BoxedValues.compareValues(value, least) < 0 ? value : least);
            case MAX ->
                new Reduction((greatest, value) -> BoxedValues.compareValues(value, greatest) > 0 ? value : greatest);
            case FIRST_VALUE -> new Reduction((first, _) -> first);
            case LAST_VALUE -> new Reduction((_, value) -> value);
            case EMA ->
                new Reduction((previous, value) -> previous instanceof Double average
                        ? ExactNumbers.checkDouble(alpha * (Double) value + (1 - alpha) * average)
                        : previous);
            default -> createRemovable(call);
        };
    }

    static Removable createRemovable(AggregateCall call) {
        return switch (call.function()) {
            case COUNT, SUM, AVG, VAR_POP, VAR_SAMP -> new DecimalMoments(call);
            case COUNT_DISTINCT, MIN, MAX -> new Multiset(call.function());
            case FIRST_VALUE, LAST_VALUE, LAG, EMA ->
                throw new IllegalArgumentException(call.function() + " does not support the removal of values");
        };
    }

    /** Starts with the first value, and combines the result with each further one. */
    final class Reduction implements RunningAggregate {
        private final BinaryOperator<Object> combiner;
        private @Nullable Object result;

        Reduction(BinaryOperator<Object> combiner) {
            this.combiner = combiner;
        }

        @Override
        public void addValue(Object value) {
            result = result == null ? value : combiner.apply(result, value);
        }

        @Override
        public @Nullable Object computeResult() {
            return result;
        }
    }

    /** Counts the occurrences of each distinct value. */
    final class Multiset implements Removable {
        private final AggregateFunction function;
        private final NavigableMap<Object, Long> counts = new TreeMap<>(BoxedValues::compareValues);

        Multiset(AggregateFunction function) {
            this.function = function;
        }

        @Override
        public void addValue(Object value) {
            counts.merge(value, 1L, Long::sum);
        }

        @Override
        public void removeValue(Object value) {
            counts.computeIfPresent(value, (_, count) -> count == 1 ? null : count - 1);
        }

        @Override
        public @Nullable Object computeResult() {
            if (function == AggregateFunction.COUNT_DISTINCT) {
                return (long) counts.size();
            }
            if (counts.isEmpty()) {
                return null;
            }
            return function == AggregateFunction.MIN ? counts.firstKey() : counts.lastKey();
        }
    }
}
