package io.bullpen.runtime.window.aggregate;

import io.bullpen.data.TypeKind;
import io.bullpen.functions.aggregate.AggregateDefinition;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.Expression;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;

/**
 * Derives the accumulators of calls. Calls that need the same state of equal inputs share one. The most frequent
 * functions keep their state in words that generated loops update, and all others run their definition.
 */
final class AccumulatorSet {
    private final GroupStore store;
    private final boolean ordered;
    private final AggregateTable.SetUse setUse;
    private final Map<StateKey, SharedAccumulator> accumulators = new LinkedHashMap<>();

    AccumulatorSet(GroupStore store, boolean ordered, AggregateTable.SetUse setUse) {
        this.setUse = setUse;
        this.store = store;
        this.ordered = ordered;
    }

    List<SharedAccumulator> getAccumulators() {
        return List.copyOf(accumulators.values());
    }

    ResultWriter addCall(AggregateCall call) {
        AggregateFunction function = call.function();
        if (usesSortedWords(call)) {
            boolean distinct = function == AggregateFunction.COUNT_DISTINCT;
            return shareState(
                            call,
                            function.getDefinition().stateFactory(),
                            SortedWordsAccumulator.class,
                            () -> new SortedWordsAccumulator(getArgument(call), distinct))
                    .bindResults(call);
        }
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
            default -> addState(call).bindResults(call);
        };
    }

    /** Distinct values otherwise get IDs, whose bitmaps take rows faster than an array that must be sorted. */
    private boolean usesSortedWords(AggregateCall call) {
        return call.function().hasTrait(AggregateDefinition.Trait.RETAINS_VALUES)
                && SortedWordsAccumulator.supportsType(getArgument(call).type())
                && (call.function() == AggregateFunction.COUNT_DISTINCT
                        ? setUse == AggregateTable.SetUse.MERGED
                        : setUse != AggregateTable.SetUse.INCREMENTAL);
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

    private StateAccumulator addState(AggregateCall call) {
        var factory = call.function().getDefinition().stateFactory();
        return shareState(
                call,
                factory,
                StateAccumulator.class,
                () -> call.function().hasTrait(AggregateDefinition.Trait.RETAINS_VALUES)
                        ? new StateAccumulator.OfValues(call.listInputs(), factory)
                        : new StateAccumulator(call.listInputs(), factory));
    }

    private <T extends Accumulator> T shareState(
            AggregateCall call, Object stateKind, Class<T> type, Supplier<T> factory) {
        SharedAccumulator shared = accumulators.computeIfAbsent(
                new StateKey(stateKind, call.listInputs()), _ -> new SharedAccumulator(factory.get()));
        shared.callNames().add(call.name());
        return type.cast(shared.accumulator());
    }

    private static Expression getArgument(AggregateCall call) {
        return Objects.requireNonNull(call.argument(), () -> call.function() + " requires an argument: " + call.name());
    }

    /** The {@code kind} is a function or a state factory. */
    private record StateKey(Object kind, List<Expression> inputs) {}
}
