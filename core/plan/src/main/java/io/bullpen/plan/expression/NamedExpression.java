package io.bullpen.plan.expression;

import io.bullpen.data.Stored;
import java.util.List;

/** An expression and the name of the column that it produces. */
public record NamedExpression(
        @Stored("name") String name, @Stored("expression") Expression expression) {
    public static List<Expression> toReferences(List<NamedExpression> columns) {
        return columns.stream().<Expression>map(NamedExpression::toReference).toList();
    }

    public ColumnReference toReference() {
        return new ColumnReference(name, expression.type());
    }
}
