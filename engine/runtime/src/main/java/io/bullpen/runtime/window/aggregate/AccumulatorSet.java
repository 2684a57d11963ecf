package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Derives the accumulators of calls. Calls that need the same state of an equal argument share one. */
final class AccumulatorSet {
    private final GroupStore store;
    private final boolean ordered;
    private final Map<StateKey, SharedAccumulator> accumulators = new LinkedHashMap<>();

    AccumulatorSet(GroupStore store, boolean ordered) {
        this.store = store;
        this.ordered = ordered;
    }

    List<SharedAccumulator> getAccumulators() {
        return List.copyOf(accumulators.values());
    }

    ResultWriter addCall(AggregateCall call) {
        AggregateFunction function = call.function();
        return switch (function) {
            case COUNT -> addCount(call)::writeCounts;
            case COUNT_DISTINCT ->
                shareState(
                        call,
                        function,
                        DistinctAccumulator.class,
                        () -> new DistinctAccumulator(getArgument(call), store))::writeCounts;
            case SUM ->
                getArgument(call).type().kind() == TypeKind.DOUBLE
                        ? addQuotient(call, _ -> 1)
                        : addIntegerSum(call)::writeSums;
            case AVG -> addQuotient(call, addCount(call)::getCount);
            case MIN, MAX ->
                shareState(
                        call,
                        function,
                        ExtremeAccumulator.class,
                        () -> new ExtremeAccumulator(function, getArgument(call), store))::writeValues;
            case FIRST_VALUE, LAST_VALUE ->
                shareState(
                        call,
                        function,
                        SelectingAccumulator.class,
                        () -> ordered
                                ? new OrderedFirstLastAccumulator(function, getArgument(call), store)
                                : new FirstLastAccumulator(function, getArgument(call), store))::writeValues;
            case VAR_POP, VAR_SAMP -> addVariance(call);
            case LAG, EMA -> throw new IllegalArgumentException(function + " applies to OVER frames, not to windows");
        };
    }

    private CountAccumulator addCount(AggregateCall call) {
        return shareState(
                call,
                AggregateFunction.COUNT,
                CountAccumulator.class,
                () -> new CountAccumulator(call.argument(), store));
    }

    private ResultWriter addQuotient(AggregateCall call, IntToLongFunction divisors) {
        Expression argument = getArgument(call);
        if (argument.type().kind() == TypeKind.DOUBLE) {
            var sum = shareState(
                    call,
                    AggregateFunction.SUM,
                    DoubleSumAccumulator.class,
                    () -> new DoubleSumAccumulator(argument, store));
            return (groups, rowCount, target) -> sum.writeQuotients(groups, rowCount, divisors, target);
        }
        IntegerSumAccumulator sum = addIntegerSum(call);
        return (groups, rowCount, target) -> sum.writeQuotients(groups, rowCount, divisors, target);
    }

    private IntegerSumAccumulator addIntegerSum(AggregateCall call) {
        return shareState(
                call,
                AggregateFunction.SUM,
                IntegerSumAccumulator.class,
                () -> new IntegerSumAccumulator(getArgument(call), store));
    }

    private ResultWriter addVariance(AggregateCall call) {
        var moments = shareState(
                call,
                AggregateFunction.VAR_POP,
                MomentsAccumulator.class,
                () -> new MomentsAccumulator(getArgument(call)));
        return (groups, rowCount, target) -> moments.writeVariances(groups, rowCount, call.function(), target);
    }

    private <T extends Accumulator> T shareState(
            AggregateCall call, AggregateFunction stateFunction, Class<T> type, Supplier<T> factory) {
        SharedAccumulator shared = accumulators.computeIfAbsent(
                new StateKey(stateFunction, call.argument()), _ -> new SharedAccumulator(factory.get()));
        shared.callNames().add(call.name());
        return type.cast(shared.accumulator());
    }

    private static Expression getArgument(AggregateCall call) {
        return Objects.requireNonNull(call.argument(), () -> call.function() + " requires an argument: " + call.name());
    }

    private record StateKey(
            AggregateFunction function, @Nullable Expression argument) {}
}
