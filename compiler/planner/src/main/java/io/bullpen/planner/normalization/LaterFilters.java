package io.bullpen.planner.normalization;

import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.ProjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The nodes between a logical node and the next one that combines rows. An inner join need not form the pairs that their
 * filters remove, unless an error would be reported for such a pair.
 *
 * @param nodes filters, projections and lookup joins, in the order in which rows pass them
 */
record LaterFilters(List<LogicalNode> nodes) {
    static final LaterFilters NONE = new LaterFilters(List.of());

    /** Returns the filters that follow the input of {@code node}, given that these follow {@code node}. */
    LaterFilters prependNode(LogicalNode node) {
        return node instanceof FilterNode || node instanceof ProjectNode || node instanceof LookupJoinNode
                ? new LaterFilters(
                        Stream.concat(Stream.of(node), nodes.stream()).toList())
                : NONE;
    }

    /** Returns the left and the right operand of each equality between the inputs of a join, as logical expressions. */
    List<List<Expression>> listEqualities(NormalizedRows left, NormalizedRows right) {
        Set<ColumnReference> fallibleColumns = new HashSet<>(listFallibleColumns(left));
        fallibleColumns.addAll(listFallibleColumns(right));
        List<List<Expression>> equalities = new ArrayList<>();
        ColumnBindings bindings = new ColumnBindings(_ -> {});
        for (LogicalNode node : nodes) {
            if (node instanceof ProjectNode project) {
                bindings = bindings.projectColumns(project.columns());
                continue;
            }
            List<Expression> evaluated = bindings.resolveExpressions(
                    node instanceof FilterNode filter ? List.of(filter.predicate()) : ((LookupJoinNode) node).keys());
            if (evaluated.stream().anyMatch(expression -> Expressions.canFail(expression, fallibleColumns))) {
                break;
            }
            if (node instanceof FilterNode) {
                Expressions.splitConjuncts(evaluated.getFirst()).stream()
                        .flatMap(LaterFilters::listOperandOrders)
                        .filter(operands ->
                                readsOnly(operands.getFirst(), left) && readsOnly(operands.getLast(), right))
                        .forEach(equalities::add);
            }
        }
        return equalities;
    }

    private static Stream<List<Expression>> listOperandOrders(Expression conjunct) {
        return conjunct instanceof Call call
                        && call.function() == ScalarFunction.EQUAL
                        && call.arguments()
                                .getFirst()
                                .type()
                                .equals(call.arguments().getLast().type())
                ? Stream.of(call.arguments(), call.arguments().reversed())
                : Stream.empty();
    }

    private static boolean readsOnly(Expression expression, NormalizedRows rows) {
        Set<ColumnReference> columns = Expressions.collectColumns(expression);
        return !columns.isEmpty() && rows.bindings().listColumns().containsAll(columns);
    }

    private static List<ColumnReference> listFallibleColumns(NormalizedRows rows) {
        return rows.bindings().listColumns().stream()
                .filter(column -> Expressions.canFail(rows.bindings().inlineColumns(column), rows.fallibleColumns()))
                .toList();
    }
}
