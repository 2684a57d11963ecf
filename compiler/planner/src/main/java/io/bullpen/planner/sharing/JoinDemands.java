package io.bullpen.planner.sharing;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Join;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells each interval join which results its consumers keep, so that it need not form the others. The filters stay where
 * they are, so queries with different ones still share the join and its state.
 */
final class JoinDemands {
    private final Map<String, List<PhysicalNode>> consumersByNodeId = new HashMap<>();
    private final Set<ColumnReference> fallibleColumns;

    private JoinDemands(List<PhysicalNode> nodes, Set<ColumnReference> fallibleColumns) {
        this.fallibleColumns = fallibleColumns;
        for (PhysicalNode node : nodes) {
            node.inputIds()
                    .forEach(inputId -> consumersByNodeId
                            .computeIfAbsent(inputId, _ -> new ArrayList<>())
                            .add(node));
        }
    }

    static List<PhysicalNode> addDemands(List<PhysicalNode> nodes, Set<ColumnReference> fallibleColumns) {
        if (nodes.stream().noneMatch(node -> node.operator() instanceof Join)) {
            return nodes;
        }
        JoinDemands demands = new JoinDemands(nodes, fallibleColumns);
        return nodes.stream()
                .map(node ->
                        node.operator() instanceof Join join && !join.range().asOf()
                                ? node.withOperator(join.withDemands(demands.listDemands(node, join)))
                                : node)
                .toList();
    }

    /** Whether a left row of an outer join has a match must not depend on a later filter, so only that row can be tested. */
    private List<Expression> listDemands(PhysicalNode node, Join join) {
        Set<ColumnReference> testedColumns = join.inputColumns().stream()
                .limit(join.outer() ? 1 : 2)
                .flatMap(List::stream)
                .map(NamedExpression::toReference)
                .collect(Collectors.toSet());
        List<List<Expression>> demands = listConsumedRows(node)
                .map(conjuncts -> conjuncts.stream()
                        .filter(conjunct -> {
                            Set<ColumnReference> columns = Expressions.collectColumns(conjunct);
                            return !columns.isEmpty() && testedColumns.containsAll(columns);
                        })
                        .toList())
                .distinct()
                .toList();
        return demands.contains(List.of())
                ? List.of()
                : demands.stream().map(Expressions::combineConjuncts).toList();
    }

    /** Returns, for each path from {@code node}, conjuncts without which a row has no effect on that path. */
    private Stream<List<Expression>> listConsumedRows(PhysicalNode node) {
        return consumersByNodeId.getOrDefault(node.id(), List.of()).stream().flatMap(this::listRequiredRows);
    }

    private Stream<List<Expression>> listRequiredRows(PhysicalNode consumer) {
        if (consumer.operator() instanceof PhysicalOperator.Filter filter) {
            List<Expression> conjuncts = Expressions.splitConjuncts(filter.predicate());
            // FALSE hides the error of another conjunct, but NULL does not.
            return Expressions.canFail(filter.predicate(), fallibleColumns)
                    ? Stream.of(conjuncts.stream().map(JoinDemands::acceptNull).toList())
                    : listConsumedRows(consumer)
                            .map(later -> Stream.concat(conjuncts.stream(), later.stream())
                                    .toList());
        }
        return consumer.operator() instanceof PhysicalOperator.LookupJoin
                        || consumer.operator() instanceof PhysicalOperator.Exchange
                ? listConsumedRows(consumer)
                : Stream.of(List.of());
    }

    private static Expression acceptNull(Expression conjunct) {
        return new Call(ScalarFunction.COALESCE, List.of(conjunct, Literal.of(true, SqlType.BOOLEAN)), SqlType.BOOLEAN);
    }
}
