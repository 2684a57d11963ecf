package io.bullpen.session.select;

import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.session.value.ResultCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the rows of one plan of a {@code SELECT} over stored rows. */
@FunctionalInterface
public interface PlanOpener {
    ResultCursor<List<@Nullable Object>> openPlan(LogicalPlan plan) throws InterruptedException;
}
