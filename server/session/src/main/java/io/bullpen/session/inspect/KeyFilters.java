package io.bullpen.session.inspect;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.session.read.KeyPushdown;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Repeats a filter on keys below the operators that have those keys, so that a replay holds state only for the selected ones. */
final class KeyFilters {
    private KeyFilters() {}

    /** Returns the rows of {@code node} that satisfy {@code predicate}. */
    static LogicalNode applyFilter(LogicalNode node, Expression predicate) {
        LogicalNode result = node;
        for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
            if (!Expressions.collectColumns(conjunct).contains(PhysicalOperator.TIME)) {
                result = filterInputs(result, conjunct);
            }
        }
        return new FilterNode(result, predicate);
    }

    private static LogicalNode filterInputs(LogicalNode node, Expression predicate) {
        List<LogicalNode> inputs = new ArrayList<>(node.getInputs());
        Set<ColumnReference> columns = Expressions.collectColumns(predicate);
        for (int index = 0; index < inputs.size(); index++) {
            Map<Expression, Expression> sources = KeyPushdown.mapToInput(node, index, columns);
            if (sources.keySet().containsAll(columns)) {
                Expression translated = Expressions.substitute(predicate, sources);
                LogicalNode input = filterInputs(inputs.get(index), translated);
                boolean holdsRows = !node.getInputRequirements().isEmpty() && !(node instanceof GapFillNode);
                inputs.set(index, holdsRows ? new FilterNode(input, translated) : input);
            }
        }
        return node.withInputs(inputs);
    }
}
