package io.bullpen.plan.physical;

import java.util.List;

/**
 * One operator of a {@link PhysicalPlan}. Every task runs every node.
 *
 * @param id for a stateful operator, the name of its state. It is derived from the meaning of the input rows and the
 *     keys, so it stays the same when other queries, or calls of this operator, come and go.
 * @param inputIds empty for a scan
 */
public record PhysicalNode(String id, List<String> inputIds, PhysicalOperator operator) {
    /** Returns the input of an operator that has exactly one. */
    public String getOnlyInputId() {
        if (inputIds.size() != 1) {
            throw new IllegalStateException("node %s has %d inputs, expected 1".formatted(id, inputIds.size()));
        }
        return inputIds.getFirst();
    }

    public PhysicalNode withInputs(List<String> newInputIds) {
        return new PhysicalNode(id, newInputIds, operator);
    }

    public PhysicalNode withOperator(PhysicalOperator newOperator) {
        return new PhysicalNode(id, inputIds, newOperator);
    }
}
