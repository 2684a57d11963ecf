package io.bullpen.plan.expression;

import io.bullpen.data.Stored;

/** An expression and the name of the column that it produces. */
public record NamedExpression(
        @Stored("name") String name, @Stored("expression") Expression expression) {
    public ColumnReference toReference() {
        return new ColumnReference(name, expression.type());
    }
}
