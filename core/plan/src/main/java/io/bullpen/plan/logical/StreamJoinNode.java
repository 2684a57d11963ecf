package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.InputRequirements.Order;
import java.util.List;

/**
 * Produces the columns of both inputs for each pair of rows that has equal keys without a NULL, lies in {@code range} and
 * satisfies {@code condition}. If {@code outer}, a left row without such a pair gets NULLs. A pair for which
 * {@code condition} is an error is removed, and counts as a match.
 *
 * <p>A result of an inner interval join has the later time of its two rows. Any other has that of its left row plus the
 * delay of {@code range}. Results with equal times are in the order of their left rows, and then of their right rows.
 *
 * @param condition TRUE unless this is an outer interval join
 */
@Stored("StreamJoin")
public record StreamJoinNode(
        @Stored("left") LogicalNode left,
        @Stored("right") LogicalNode right,
        @Stored("leftKeys") List<Expression> leftKeys,
        @Stored("rightKeys") List<Expression> rightKeys,
        @Stored("range") JoinRange range,
        @Stored("condition") Expression condition,
        @Stored("outer") boolean outer)
        implements LogicalNode {
    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new StreamJoinNode(inputs.getFirst(), inputs.getLast(), leftKeys, rightKeys, range, condition, outer);
    }

    @Override
    public List<InputRequirements> getInputRequirements() {
        return List.of(
                new InputRequirements(leftKeys, Order.SEQUENTIAL, List.of()),
                new InputRequirements(rightKeys, Order.SEQUENTIAL, List.of()));
    }

    @Override
    public TimeRequirements getTimeRequirements() {
        return TimeRequirements.MERGED_INPUTS;
    }

    @Override
    public long getDelayNanos() {
        return LogicalNode.super.getDelayNanos() + (hasLeftRowTimes() ? range.getDelayNanos() : 0);
    }

    /** Returns true if the event time of a result follows from its left row alone. */
    boolean hasLeftRowTimes() {
        return outer || range.asOf();
    }
}
