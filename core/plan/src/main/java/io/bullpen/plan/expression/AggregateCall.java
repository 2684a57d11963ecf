package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import io.bullpen.functions.Parameter;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate and the name of its result column. {@code FILTER} is expressed as a CASE in the argument.
 *
 * @param argument null for {@code COUNT(*)}
 * @param secondArgument null if the function takes one argument
 */
public record AggregateCall(
        @Stored("name") String name,
        @Stored("function") AggregateFunction function,
        @Stored("argument") @Nullable Expression argument,

        @Stored(value = "secondArgument", defaultJson = "null") @Nullable
        Expression secondArgument,

        @Stored("type") SqlType type) {
    public AggregateCall(String name, AggregateFunction function, @Nullable Expression argument, SqlType type) {
        this(name, function, argument, null, type);
    }

    public AggregateCall withName(String newName) {
        return new AggregateCall(newName, function, argument, secondArgument, type);
    }

    public AggregateCall mapArguments(UnaryOperator<Expression> mapper) {
        return new AggregateCall(
                name,
                function,
                argument == null ? null : mapper.apply(argument),
                secondArgument == null ? null : mapper.apply(secondArgument),
                type);
    }

    public List<Expression> listArguments() {
        return Stream.concat(Stream.ofNullable(argument), Stream.ofNullable(secondArgument))
                .toList();
    }

    /** Returns the arguments that are read from each row, which omits one that the function requires to be constant. */
    public List<Expression> listInputs() {
        return findConstant() == null ? listArguments() : listArguments().subList(0, 1);
    }

    /** Returns the argument that the function requires to be constant, or 0. */
    public double getConstant() {
        return Objects.requireNonNullElse(findConstant(), 0).doubleValue();
    }

    private @Nullable Number findConstant() {
        boolean takesValue = function.getDefinition().parameters().getLast() instanceof Parameter.Value;
        return !takesValue && secondArgument instanceof Literal literal ? (Number) literal.toValue() : null;
    }

    public ColumnReference toReference() {
        return new ColumnReference(name, type);
    }

    /** Returns true if the result of a window depends on the event order of its rows. */
    public boolean dependsOnOrder() {
        return function == AggregateFunction.FIRST_VALUE || function == AggregateFunction.LAST_VALUE;
    }
}
