package io.bullpen.plan.physical;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import java.util.List;

/** Appends the time of the first row of each row's session. Requires the merge order of {@code keys}, and preserves it. */
public record SessionStarts(long gapNanos, List<Expression> keys, ColumnReference sessionStart, Routing placement)
        implements PhysicalOperator.WholeKey {
    @Override
    public List<ColumnReference> listStateParts() {
        return List.of();
    }

    @Override
    public SessionStarts addColumnsOf(WholeKey other) {
        return this;
    }
}
