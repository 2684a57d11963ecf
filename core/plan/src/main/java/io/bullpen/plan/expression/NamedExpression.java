package io.bullpen.plan.expression;

/** An expression and the name of the column that it produces. */
public record NamedExpression(String name, Expression expression) {
    public ColumnReference toReference() {
        return new ColumnReference(name, expression.type());
    }
}
