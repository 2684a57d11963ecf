package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import java.util.List;

/** Produces the rows of all {@code inputs}, which have equal columns. Rows with equal times are in the order of the inputs. */
@Stored("Union")
public record UnionNode(@Stored("inputs") List<LogicalNode> inputs) implements LogicalNode {
    @Override
    public LogicalNode withInputs(List<LogicalNode> newInputs) {
        return new UnionNode(newInputs);
    }

    @Override
    public TimeRequirements getTimeRequirements() {
        return TimeRequirements.MERGED_INPUTS;
    }
}
