package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import java.util.List;

/**
 * Produces the rows of all {@code inputs}, which have equal columns. Rows with equal times are in the order of the inputs.
 *
 * @param hasAuxiliaryInput true if the last input repeats the rows of the first only for a frame, after which a filter drops them. It then has no
 *     error records, and no part in the timing of the results
 */
@Stored("Union")
public record UnionNode(
        @Stored("inputs") List<LogicalNode> inputs,

        @Stored(value = "hasAuxiliaryInput", defaultJson = "false")
        boolean hasAuxiliaryInput)
        implements LogicalNode {
    public UnionNode(List<LogicalNode> inputs) {
        this(inputs, false);
    }

    /** Returns the inputs except an auxiliary one. */
    public List<LogicalNode> listResultInputs() {
        return inputs.subList(0, inputs.size() - (hasAuxiliaryInput ? 1 : 0));
    }

    @Override
    public long getDelayNanos() {
        return listResultInputs().stream()
                .mapToLong(LogicalNode::getDelayNanos)
                .max()
                .orElse(0);
    }

    @Override
    public LogicalNode withInputs(List<LogicalNode> newInputs) {
        return new UnionNode(newInputs, hasAuxiliaryInput);
    }

    @Override
    public TimeRequirements getTimeRequirements() {
        return TimeRequirements.MERGED_INPUTS;
    }
}
