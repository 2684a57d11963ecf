package io.bullpen.planner.sharing;

import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.planner.normalization.GroupKeys;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A PaneAggregate under construction. It has the calls of all its consumers, and a length that divides their windows. */
final class SharedPane {
    private final PlanNode node;
    private final @Nullable SharedPane finerPane;
    private final Map<String, AggregateCall> callsByName = new TreeMap<>();
    private BigInteger paneNanos = BigInteger.ZERO;

    /** Creates a pane that combines the partial aggregates of {@code finerPane}, or aggregates rows if that is null. */
    SharedPane(String id, PlanNode input, GroupKeys keys, @Nullable SharedPane finerPane) {
        this.finerPane = finerPane;
        node = input.addChild(
                id,
                () -> new PhysicalOperator.PaneAggregate(
                        paneNanos.longValueExact(), keys.keys(), List.copyOf(callsByName.values()), finerPane != null),
                input.getProvided().deriveAfterAggregation(keys));
    }

    boolean isCombining() {
        return finerPane != null;
    }

    PlanNode getNode() {
        return node;
    }

    void addConsumer(Window window, List<AggregateCall> calls) {
        paneNanos = paneNanos.gcd(
                BigInteger.valueOf(new WindowGrid(window).getPanes().computeAlignmentNanos()));
        calls.forEach(call -> callsByName.put(call.name(), call));
        if (finerPane != null) {
            finerPane.addConsumer(window, calls);
        }
    }
}
