package io.bullpen.functions.aggregate;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.functions.Parameter;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * An aggregate function. Unless noted, it skips the rows in which an argument is NULL, and is NULL over no rows.
 *
 * @param names the upper-case names in SQL; none if only a modifier or a rule of its own leads the binder to it
 * @param parameters one or two. The second may require a constant.
 * @param typeRule derives the type of the result from that of the first argument
 * @param stateFactory calls in a window share their state if they have the same factory and inputs
 * @param resultFactory takes the constant of a call, as in {@link StateContext}
 */
public record AggregateDefinition(
        List<String> names,
        List<Parameter> parameters,
        UnaryOperator<SqlType> typeRule,
        Set<Trait> traits,
        Function<StateContext, ? extends AggregateState> stateFactory,
        DoubleFunction<ResultFunction<AggregateState>> resultFactory) {

    /** What the binder and the planner must know about a function. */
    public enum Trait {
        /** The result can be an overflow error. */
        FALLIBLE,
        /** The result over no rows is 0. */
        COUNTING,
        /** The result can be NULL although no argument is. */
        NULLABLE,
        /** The state grows with the number of distinct values. */
        RETAINS_VALUES
    }

    /** Computes a result from a state. */
    @FunctionalInterface
    public interface ResultFunction<S> {
        /** Stores a value, NULL or an error in {@code row}. */
        void writeResult(S state, Vector target, int row);
    }

    static Builder defineAggregate(String... names) {
        return new Builder(List.of(names));
    }

    /** Unless told otherwise, a function takes one value of any type, and has that type. */
    @SuppressWarnings("unchecked") // A result function receives only states from the factory of its own definition.
    static final class Builder {
        private final List<String> names;
        private List<Parameter> parameters = List.of(Parameter.Value.ANY);
        private UnaryOperator<SqlType> typeRule = UnaryOperator.identity();
        private Set<Trait> traits = Set.of();

        private Builder(List<String> names) {
            this.names = names;
        }

        Builder withParameters(Parameter... parameters) {
            this.parameters = List.of(parameters);
            return this;
        }

        Builder withResultType(UnaryOperator<SqlType> typeRule) {
            this.typeRule = typeRule;
            return this;
        }

        Builder withTraits(Trait... traits) {
            this.traits = Set.of(traits);
            return this;
        }

        <S extends AggregateState> AggregateDefinition buildWithState(
                Function<StateContext, S> stateFactory, ResultFunction<S> resultFunction) {
            return buildWithConstant(stateFactory, _ -> resultFunction);
        }

        <S extends AggregateState> AggregateDefinition buildWithConstant(
                Function<StateContext, S> stateFactory, DoubleFunction<ResultFunction<S>> resultFactory) {
            return new AggregateDefinition(names, parameters, typeRule, traits, stateFactory, constant ->
                    (ResultFunction<AggregateState>) resultFactory.apply(constant));
        }
    }
}
