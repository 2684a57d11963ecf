package io.bullpen.dataflow.graph;

import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalPlan;
import java.util.HashSet;
import java.util.Set;

/** Finds the nodes of a plan that must wait for the {@link BoundaryStages} of an OVER operator. */
final class OverInputs {
    /** The nodes whose rows reach an OVER operator through filters and joins alone. */
    private final Set<String> overInputIds = new HashSet<>();

    /** The nodes whose rows, directly or through {@code overInputIds}, reach a node that feeds no OVER operator. */
    private final Set<String> otherInputIds = new HashSet<>();

    OverInputs(PhysicalPlan plan) {
        plan.nodes().reversed().forEach(this::collectOverInput);
    }

    boolean isOverInput(PhysicalNode node) {
        return overInputIds.contains(node.id());
    }

    boolean isOtherInput(PhysicalNode node) {
        return otherInputIds.contains(node.id());
    }

    boolean feedsOver(PhysicalNode node) {
        return switch (node.operator()) {
            case PhysicalOperator.Over _ -> true;
            case PhysicalOperator.RowWise _ -> overInputIds.contains(node.id());
            case PhysicalOperator.Scan _,
                    PhysicalOperator.Exchange _,
                    PhysicalOperator.Combining _,
                    PhysicalOperator.PaneAggregate _,
                    PhysicalOperator.Stateful _,
                    PhysicalOperator.RowNumber _,
                    PhysicalOperator.Output _ -> false;
        };
    }

    private void collectOverInput(PhysicalNode node) {
        if (feedsOver(node)) {
            overInputIds.addAll(node.inputIds());
        }
        if (!feedsOver(node) || otherInputIds.contains(node.id())) {
            otherInputIds.addAll(node.inputIds());
        }
    }
}
