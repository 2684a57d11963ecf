package io.bullpen.reference.execution;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.ExactNumbers;
import io.bullpen.usercode.JavaCode;
import io.bullpen.usercode.JavaMethod;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An aggregate of a sequence of values that are not NULL. */
interface RunningAggregate {
    void addValue(Object value);

    /** Notes a row of a frame whose argument is NULL. */
    default void addNull() {}

    @Nullable
    Object computeResult();

    /** An aggregate whose result after a removal is exactly that of the remaining values. */
    interface Removable extends RunningAggregate {
        void removeValue(Object value);
    }

    /** Creates the aggregate of a window or an unbounded frame. {@code alpha} is that of {@code OverCall}. */
    static RunningAggregate createGrowing(AggregateCall call, double alpha) {
        return switch (call.function()) {
            case MIN -> new Reduction((least, value) -> BoxedValues.compareValues(value, least) < 0 ? value : least);
            case MAX ->
                new Reduction((greatest, value) -> BoxedValues.compareValues(value, greatest) > 0 ? value : greatest);
            case ARG_MIN, ARG_MAX ->
                new Reduction(BinaryOperator.minBy(createOrder(call)), RunningAggregate::getFirstArgument);
            case RANK, DENSE_RANK -> new PeerCounter(call.function());
            case LAG_NON_NULL -> new Predecessor((int) call.getConstant());
            case FIRST_VALUE, FIRST_NON_NULL -> new Reduction((first, _) -> first);
            case LAST_VALUE, LAST_NON_NULL -> new Reduction((_, value) -> value);
            case EMA ->
                new Reduction((previous, value) -> previous instanceof Double average
                        ? ExactNumbers.checkDouble(alpha * (Double) value + (1 - alpha) * average)
                        : previous);
            case VARIABLE_EMA -> new Reduction(RunningAggregate::smoothPair, RunningAggregate::getFirstArgument);
            case JAVA_AGGREGATE -> new JavaAggregate(JavaCode.resolveMethod((long) alpha));
            default -> createRemovable(call);
        };
    }

    static Removable createRemovable(AggregateCall call) {
        return switch (call.function()) {
            case COUNT, SUM, AVG, VAR_POP, VAR_SAMP -> new DecimalMoments(call);
            case COVAR_POP, COVAR_SAMP, CORR, REGR_SLOPE -> new DecimalPairs(call.function());
            case COUNT_DISTINCT, APPROX_COUNT_DISTINCT, MIN, MAX, PERCENTILE_CONT, PERCENTILE_DISC ->
                new Multiset(call, BoxedValues::compareValues);
            case ARG_MIN, ARG_MAX -> new Multiset(call, createOrder(call));
            case FIRST_NON_NULL -> new ValueQueue(new ArrayDeque<>(), Deque::peekFirst);
            case LAST_NON_NULL -> new ValueQueue(new ArrayDeque<>(), Deque::peekLast);
            case FIRST_VALUE,
                    LAST_VALUE,
                    LAG,
                    LAG_NON_NULL,
                    EMA,
                    VARIABLE_EMA,
                    JAVA_AGGREGATE,
                    RANK,
                    DENSE_RANK,
                    AVG_OF_SUMS ->
                throw new IllegalArgumentException(call.function() + " does not support the removal of values");
        };
    }

    /** Returns the order of the argument lists of ARG_MIN or ARG_MAX in which the first has the result. */
    private static Comparator<Object> createOrder(AggregateCall call) {
        Comparator<Object> byKey = Comparator.comparing(pair -> ((List<?>) pair).getLast(), BoxedValues::compareValues);
        return (call.function() == AggregateFunction.ARG_MIN ? byKey : byKey.reversed())
                .thenComparing(RunningAggregate::getFirstArgument, BoxedValues::compareValues);
    }

    /** Returns a list of the average after a {@code pair} of a value and its smoothing factor. */
    private static Object smoothPair(Object previous, Object pair) {
        double alpha = Math.clamp((Double) ((List<?>) pair).getLast(), 0, 1);
        return getFirstArgument(previous) instanceof Double average
                ? List.of(ExactNumbers.checkDouble(alpha * (Double) getFirstArgument(pair) + (1 - alpha) * average))
                : previous;
    }

    static Object getFirstArgument(Object pair) {
        return ((List<?>) pair).getFirst();
    }

    /** Starts with the first value, and combines the result with each further one. */
    final class Reduction implements RunningAggregate {
        private final BinaryOperator<Object> combiner;
        private final UnaryOperator<Object> finisher;
        private @Nullable Object result;

        Reduction(BinaryOperator<Object> combiner) {
            this(combiner, UnaryOperator.identity());
        }

        Reduction(BinaryOperator<Object> combiner, UnaryOperator<Object> finisher) {
            this.combiner = combiner;
            this.finisher = finisher;
        }

        @Override
        public void addValue(Object value) {
            result = result == null ? value : combiner.apply(result, value);
        }

        @Override
        public @Nullable Object computeResult() {
            return result == null ? null : finisher.apply(result);
        }
    }

    /** Passes each pair of arguments to the method of an administrator. */
    final class JavaAggregate implements RunningAggregate {
        private final JavaMethod method;
        private final double[] state;
        private @Nullable Object result;

        JavaAggregate(JavaMethod method) {
            this.method = method;
            state = method.createState();
        }

        @Override
        public void addValue(Object pair) {
            result = method.computeResult(state, ((List<?>) pair).toArray());
        }

        @Override
        public @Nullable Object computeResult() {
            return result;
        }
    }

    /** Selects one of all values by its position. */
    record ValueQueue(Deque<Object> values, Function<Deque<Object>, @Nullable Object> selector) implements Removable {
        @Override
        public void addValue(Object value) {
            values.addLast(value);
        }

        @Override
        public void removeValue(Object value) {
            values.removeFirst();
        }

        @Override
        public @Nullable Object computeResult() {
            return selector.apply(values);
        }
    }

    /** Selects the value at a distance among those before the last row. */
    final class Predecessor implements RunningAggregate {
        private final int distance;
        private final Deque<Object> values = new ArrayDeque<>();
        private @Nullable Object result;

        Predecessor(int distance) {
            this.distance = distance;
        }

        @Override
        public void addValue(Object value) {
            result = values.size() == distance ? values.removeFirst() : null;
            values.addLast(value);
        }

        @Override
        public void addNull() {
            result = values.size() == distance ? values.getFirst() : null;
        }

        @Override
        public @Nullable Object computeResult() {
            return result;
        }
    }

    /** Ranks the last of ascending values. */
    final class PeerCounter implements RunningAggregate {
        private final AggregateFunction function;
        private @Nullable Object previous;
        private long count;
        private long rank;

        PeerCounter(AggregateFunction function) {
            this.function = function;
        }

        @Override
        public void addValue(Object value) {
            count++;
            if (!value.equals(previous)) {
                rank = function == AggregateFunction.RANK ? count : rank + 1;
            }
            previous = value;
        }

        @Override
        public Object computeResult() {
            return rank;
        }
    }
}
