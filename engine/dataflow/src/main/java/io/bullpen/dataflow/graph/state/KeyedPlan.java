package io.bullpen.dataflow.graph.state;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Routing;
import java.util.List;

/** What the plan of a stateful operator says about its keys. */
record KeyedPlan(List<Expression> keys, Routing placement) {
    static KeyedPlan of(PhysicalOperator.Stateful operator) {
        return switch (operator) {
            case PhysicalOperator.WindowMerge merge ->
                new KeyedPlan(
                        merge.keys().stream().map(NamedExpression::expression).toList(), merge.placement());
            case PhysicalOperator.Over over -> new KeyedPlan(over.keys(), over.placement());
            case PhysicalOperator.WholeKey keyed -> new KeyedPlan(keyed.keys(), keyed.placement());
            case PhysicalOperator.Join join -> new KeyedPlan(join.keys(), join.placement());
        };
    }

    List<SqlType> listKeyTypes() {
        return keys.stream().map(Expression::type).toList();
    }
}
