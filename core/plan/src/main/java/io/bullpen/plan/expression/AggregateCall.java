package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate and the name of its result column. {@code FILTER} is expressed as a CASE in the argument.
 *
 * @param argument null for {@code COUNT(*)}
 */
public record AggregateCall(
        String name, AggregateFunction function, @Nullable Expression argument, SqlType type) {
    public ColumnReference toReference() {
        return new ColumnReference(name, type);
    }
}
