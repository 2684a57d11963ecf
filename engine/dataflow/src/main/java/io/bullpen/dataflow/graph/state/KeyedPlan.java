package io.bullpen.dataflow.graph.state;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import java.util.List;

/**
 * What the plan of a stateful operator says about its keys.
 *
 * @param retentionNanos how long after its last row a key's state matters
 */
record KeyedPlan(List<Expression> keys, Routing placement, long retentionNanos) {
    static KeyedPlan of(PhysicalOperator.Stateful operator) {
        return switch (operator) {
            case PhysicalOperator.WindowMerge merge ->
                new KeyedPlan(
                        merge.keys().stream().map(NamedExpression::expression).toList(),
                        merge.placement(),
                        Long.MAX_VALUE);
            case PhysicalOperator.Over over -> new KeyedPlan(over.keys(), over.placement(), over.getRetentionNanos());
            case PhysicalOperator.WholeKey keyed -> new KeyedPlan(keyed.keys(), keyed.placement(), Long.MAX_VALUE);
            case PhysicalOperator.Join join ->
                new KeyedPlan(join.keys(), join.placement(), join.range().getRetentionNanos());
        };
    }
}
