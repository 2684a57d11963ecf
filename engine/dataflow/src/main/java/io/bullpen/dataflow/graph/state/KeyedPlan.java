package io.bullpen.dataflow.graph.state;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import io.bullpen.plan.physical.SessionStarts;
import io.bullpen.runtime.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the plan of a stateful operator says about its keys.
 *
 * @param sharedKeys the columns of the operator's shared key table; empty if it uses none
 * @param panes the intervals at whose ends all keys have results, or null if only rows cause results
 * @param retentionNanos how long after its last row a key's state matters
 */
record KeyedPlan(
        List<Expression> keys,
        List<NamedExpression> sharedKeys,
        Routing placement,
        @Nullable TimeGrid panes,
        long retentionNanos) {
    /** An evicted key of an OVER operator is assumed to stay on disk as long as one of a window with this slide. */
    private static final double FRAME_COLD_SECONDS = 10;

    private static final double MAX_COLD_SECONDS = 60;

    static KeyedPlan of(PhysicalOperator.Stateful operator) {
        return switch (operator) {
            case PhysicalOperator.WindowMerge merge ->
                new KeyedPlan(
                        merge.keys().stream().map(NamedExpression::expression).toList(),
                        merge.keys(),
                        merge.placement(),
                        new WindowGrid(merge.window()).getPanes(),
                        Long.MAX_VALUE);
            case PhysicalOperator.Over over ->
                new KeyedPlan(over.keys(), List.of(), over.placement(), null, over.getRetentionNanos());
            case PhysicalOperator.WholeKey keyed ->
                new KeyedPlan(
                        keyed.keys(),
                        List.of(),
                        keyed.placement(),
                        null,
                        keyed instanceof SessionStarts starts ? starts.gapNanos() : Long.MAX_VALUE);
            case PhysicalOperator.Join join ->
                new KeyedPlan(
                        join.keys(),
                        List.of(),
                        join.placement(),
                        null,
                        join.range().getRetentionNanos());
        };
    }

    /** Returns true if a window ends during {@code step}. */
    boolean endsWindow(Step step) {
        return panes != null
                && panes.getIndex(step.start().timeNanos())
                        != panes.getIndex(step.end().timeNanos());
    }

    /** Returns about how long an evicted key stays on disk, by which an eviction's benefit is weighted. */
    double getColdSeconds() {
        return panes == null ? FRAME_COLD_SECONDS : Math.clamp(panes.getPeriodNanos() / 1e9, 1, MAX_COLD_SECONDS);
    }
}
