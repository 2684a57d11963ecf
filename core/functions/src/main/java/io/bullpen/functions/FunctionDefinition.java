package io.bullpen.functions;

import io.bullpen.data.SqlType;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A deterministic scalar function of at least one argument, whose result is NULL only if an argument is.
 *
 * @param names the upper-case names in SQL
 * @param failureCondition true for each call whose kernel may yield an error. The planner reorders only filters that
 *     cannot fail, so a change to the condition of a released function changes the plans of stored queries.
 * @param kernelFactory throws a {@code QueryException} for invalid constants, which the binder reports
 */
public record FunctionDefinition(
        List<String> names,
        List<Parameter> parameters,
        Function<List<FunctionCall.Argument>, SqlType> typeRule,
        Predicate<FunctionCall> failureCondition,
        Function<FunctionCall, StrictKernel> kernelFactory) {

    static Builder defineFunction(String... names) {
        return new Builder(List.of(names));
    }

    /** Unless told otherwise, a function has the type of its first argument, and may fail. */
    static final class Builder {
        private final List<String> names;
        private List<Parameter> parameters = List.of();
        private Function<List<FunctionCall.Argument>, SqlType> typeRule =
                arguments -> arguments.getFirst().type();
        private Predicate<FunctionCall> failureCondition = _ -> true;

        private Builder(List<String> names) {
            this.names = names;
        }

        Builder withParameters(Parameter... parameters) {
            this.parameters = List.of(parameters);
            return this;
        }

        Builder withResultType(SqlType type) {
            return withResultType(_ -> type);
        }

        Builder withResultType(Function<List<FunctionCall.Argument>, SqlType> typeRule) {
            this.typeRule = typeRule;
            return this;
        }

        Builder withoutFailures() {
            return withFailureCondition(_ -> false);
        }

        Builder withFailureCondition(Predicate<FunctionCall> failureCondition) {
            this.failureCondition = failureCondition;
            return this;
        }

        FunctionDefinition buildWithKernel(Function<FunctionCall, StrictKernel> kernelFactory) {
            return new FunctionDefinition(names, parameters, typeRule, failureCondition, kernelFactory);
        }
    }
}
