package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import io.bullpen.functions.FunctionCall;
import java.util.List;

/** A scalar function applied to arguments that already have the types it requires. */
@Stored("Call")
public record Call(
        @Stored("function") ScalarFunction function,
        @Stored("arguments") List<Expression> arguments,
        @Stored("type") SqlType type)
        implements Expression {
    public Call {
        arguments = List.copyOf(arguments);
    }

    /** Describes this call to the definition of its library function. */
    public FunctionCall toFunctionCall() {
        return new FunctionCall(describeArguments(arguments), type);
    }

    /** Creates a call of a library {@code function}, with the type that its definition derives. */
    public static Call ofLibraryFunction(ScalarFunction function, List<Expression> arguments) {
        return new Call(function, arguments, function.getDefinition().typeRule().apply(describeArguments(arguments)));
    }

    private static List<FunctionCall.Argument> describeArguments(List<Expression> arguments) {
        return arguments.stream()
                .map(argument -> new FunctionCall.Argument(
                        argument.type(), argument instanceof Literal literal ? literal.toValue() : null))
                .toList();
    }
}
