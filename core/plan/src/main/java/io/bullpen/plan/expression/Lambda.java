package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;

/** The first argument of {@link ScalarFunction#APPLY}. Its body reads only {@link #createParameter parameters}, and no rewrite enters it. */
@Stored("Lambda")
public record Lambda(@Stored("body") Expression body) implements Expression {
    @Override
    public SqlType type() {
        return body.type();
    }

    /** Returns the column that stands for the argument at {@code index} of the call, from 1. */
    public static ColumnReference createParameter(int index, SqlType type) {
        return new ColumnReference("$" + index, type);
    }

    /** Returns the argument of {@code call} that {@code parameter} stands for. */
    public static Expression getArgument(Call call, ColumnReference parameter) {
        return call.arguments().get(Integer.parseInt(parameter.name().substring(1)));
    }

    public static Expression getBody(Call call) {
        return ((Lambda) call.arguments().getFirst()).body();
    }
}
