package io.bullpen.planner.normalization;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.Routing;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The keys of an aggregation: expressions over its input, and the output columns that hold them. */
public record GroupKeys(List<NamedExpression> keys) {
    /** Names {@code expressions} uniquely within {@code scope}. A key that is a column keeps its name. */
    static GroupKeys of(List<Expression> expressions, String scope) {
        return new GroupKeys(expressions.stream()
                .map(key -> new NamedExpression(
                        key instanceof ColumnReference column ? column.name() : Digest.createName("key", scope, key),
                        key))
                .toList());
    }

    public List<Expression> listExpressions() {
        return keys.stream().map(NamedExpression::expression).toList();
    }

    public List<Expression> listColumns() {
        return keys.stream().<Expression>map(NamedExpression::toReference).toList();
    }

    /** Returns the substitution that rewrites a function of the keys for the output of the aggregation. */
    public Map<Expression, Expression> mapToColumns() {
        return keys.stream().collect(Collectors.toMap(NamedExpression::expression, NamedExpression::toReference));
    }

    /** Returns these keys as computed from the output of an aggregation by {@code inputKeys}. */
    public GroupKeys computeFrom(GroupKeys inputKeys) {
        Map<Expression, Expression> columns = inputKeys.mapToColumns();
        return new GroupKeys(keys.stream()
                .map(key -> new NamedExpression(key.name(), Expressions.substitute(key.expression(), columns)))
                .toList());
    }

    /** Rewrites a routing by some of these keys for the output of the aggregation. */
    public Routing translateRouting(Routing routing) {
        return routing.withKeys(Expressions.substituteAll(routing.keys(), mapToColumns()));
    }
}
