package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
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
}
