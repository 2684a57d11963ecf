package io.bullpen.session.select;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.dataflow.graph.output.ResultKeys;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.physical.StandingQuery;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Committed results are ordered only within a result key, so an aggregate that depends on the order must not span keys. */
public final class AggregateOrderCheck {
    private AggregateOrderCheck() {}

    public static boolean dependsOnOrder(LogicalPlan plan) {
        return plan.listNodes(WindowAggregateNode.class).stream()
                .flatMap(groups -> groups.calls().stream())
                .anyMatch(AggregateCall::dependsOnOrder);
    }

    /**
     * Fails if {@code plan}, which reads the results of a query, has such an aggregate.
     *
     * @param writers the definitions that have written those results, or none if some are unknown
     */
    public static void requireOrderedGroups(LogicalPlan plan, List<StandingQuery> writers) {
        for (WindowAggregateNode groups : plan.listNodes(WindowAggregateNode.class)) {
            List<Expression> keys =
                    groups.keys().stream().map(NamedExpression::expression).toList();
            for (AggregateCall call : groups.calls()) {
                if (call.dependsOnOrder() && !hasOneResultKey(groups.input(), keys, writers)) {
                    throw new QueryException(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "the results of \"%s\" are ordered only within a result key, and an aggregate depends on their order; GROUP BY that key, if no replacement has changed it, or use ORDER BY with LIMIT or DISTINCT ON"
                                    .formatted(plan.findStream().name()));
                }
            }
        }
    }

    /** Returns true if the rows of {@code node} that are equal in {@code keys} stem from one result key of all {@code writers}. */
    private static boolean hasOneResultKey(LogicalNode node, List<Expression> keys, List<StandingQuery> writers) {
        if (node instanceof ScanNode) {
            Set<String> names = keys.stream()
                    .flatMap(key -> key instanceof ColumnReference column ? Stream.of(column.name()) : Stream.empty())
                    .collect(Collectors.toSet());
            return ResultKeys.determinesKey(writers, names);
        }
        Stream<Expression> inputKeys = switch (node) {
            case ProjectNode project -> resolveKeys(project.columns(), keys);
            case WindowAggregateNode groups -> resolveKeys(groups.keys(), keys);
            case FilterNode filter ->
                Stream.concat(
                        keys.stream(),
                        Expressions.splitConjuncts(filter.predicate()).stream()
                                .flatMap(AggregateOrderCheck::findConstantOperands));
            default -> keys.stream();
        };
        return hasOneResultKey(node.getInputs().getFirst(), inputKeys.toList(), writers);
    }

    private static Stream<Expression> resolveKeys(List<NamedExpression> columns, List<Expression> keys) {
        return columns.stream()
                .filter(column -> keys.contains(column.toReference()))
                .map(NamedExpression::expression);
    }

    private static Stream<Expression> findConstantOperands(Expression conjunct) {
        return conjunct instanceof Call call
                        && call.function() == ScalarFunction.EQUAL
                        && call.arguments().stream().anyMatch(Literal.class::isInstance)
                ? call.arguments().stream()
                : Stream.empty();
    }
}
