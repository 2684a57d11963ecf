package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import java.util.List;

/** A scalar function applied to arguments that already have the types it requires. */
public record Call(ScalarFunction function, List<Expression> arguments, SqlType type) implements Expression {
    public Call {
        arguments = List.copyOf(arguments);
    }
}
