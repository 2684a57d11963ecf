package io.bullpen.plan.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate and the name of its result column. {@code FILTER} is expressed as a CASE in the argument.
 *
 * @param argument null for {@code COUNT(*)}
 */
public record AggregateCall(
        @Stored("name") String name,
        @Stored("function") AggregateFunction function,
        @Stored("argument") @Nullable Expression argument,
        @Stored("type") SqlType type) {
    public ColumnReference toReference() {
        return new ColumnReference(name, type);
    }

    /** Returns true if the result of a window depends on the event order of its rows. */
    public boolean dependsOnOrder() {
        return function == AggregateFunction.FIRST_VALUE || function == AggregateFunction.LAST_VALUE;
    }
}
