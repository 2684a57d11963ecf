package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.OverCall;
import io.bullpen.plan.logical.InputRequirements.Order;
import java.util.List;

/**
 * Appends one column per call.
 *
 * @param sessionGapNanos unless 0, no frame extends across a gap of at least this length between the rows of a key
 */
@Stored("Over")
public record OverNode(
        @Stored("input") LogicalNode input,
        @Stored("keys") List<Expression> keys,
        @Stored("calls") List<OverCall> calls,

        @Stored(value = "sessionGapNanos", defaultJson = "0")
        long sessionGapNanos)
        implements LogicalNode, UnaryNode {
    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new OverNode(inputs.getFirst(), keys, calls, sessionGapNanos);
    }

    @Override
    public List<InputRequirements> getInputRequirements() {
        return List.of(new InputRequirements(keys, Order.SEQUENTIAL, List.of()));
    }

    @Override
    public TimeRequirements getTimeRequirements() {
        return new TimeRequirements(
                List.of(), calls.stream().map(OverCall::frame).toList());
    }
}
