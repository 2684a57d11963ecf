package io.bullpen.plan.physical;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.Window;
import java.util.List;

/** Has the meaning of the logical gap fill. Requires the batches of a window merge, which each have one window. */
public record FilledWindows(
        Window window,
        int windowCount,
        List<Expression> keys,
        ColumnReference windowStart,
        ColumnReference windowEnd,
        List<NamedExpression> carried,
        Routing placement)
        implements PhysicalOperator.WholeKey {
    @Override
    public List<ColumnReference> listStateParts() {
        return carried.stream().map(NamedExpression::toReference).toList();
    }

    @Override
    public FilledWindows addColumnsOf(WholeKey other) {
        return new FilledWindows(
                window,
                windowCount,
                keys,
                windowStart,
                windowEnd,
                WholeKey.uniteLists(carried, ((FilledWindows) other).carried),
                placement);
    }
}
