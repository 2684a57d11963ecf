package io.bullpen.planner;

import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;

/** Estimates the output volume of a query from its shape. The selectivities are assumptions, not statistics. */
final class OutputEstimator {
    private static final double SELECTIVE = 0.1;
    private static final double RANGE_SELECTIVITY = 0.5;

    private OutputEstimator() {}

    static double estimateRowsPerEvent(LogicalPlan plan) {
        double rowsPerEvent = 1;
        boolean afterOver = false;
        for (LogicalNode node : plan.listNodes()) {
            afterOver |= node instanceof LogicalNode.Over;
            rowsPerEvent *= switch (node) {
                // A condition on the result of a frame is typically an alert.
                case LogicalNode.Filter filter -> afterOver ? SELECTIVE : estimateSelectivity(filter.predicate());
                case LogicalNode.WindowAggregate _, LogicalNode.WindowTopN _ -> SELECTIVE;
                case LogicalNode.Scan _, LogicalNode.Project _, LogicalNode.LookupJoin _, LogicalNode.Over _ -> 1;
            };
        }
        return rowsPerEvent;
    }

    private static double estimateSelectivity(Expression predicate) {
        if (!(predicate instanceof Call call)) {
            return RANGE_SELECTIVITY;
        }
        var operands = call.arguments().stream().mapToDouble(OutputEstimator::estimateSelectivity);
        return switch (call.function()) {
            case AND -> operands.reduce(1, (left, right) -> left * right);
            case OR -> operands.reduce(0, (left, right) -> left + right - left * right);
            case NOT -> 1 - operands.sum();
            case EQUAL, IN, LIKE, IS_NULL -> SELECTIVE;
            case NOT_EQUAL -> 1 - SELECTIVE;
            default -> RANGE_SELECTIVITY;
        };
    }
}
