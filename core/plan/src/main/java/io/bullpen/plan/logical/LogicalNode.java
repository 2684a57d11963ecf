package io.bullpen.plan.logical;

import io.bullpen.plan.table.StreamTable;
import java.util.List;

/**
 * The meaning of a query, as a tree of operators whose leaves are streams.
 *
 * <p>Every row has an implicit event time. That of a window result is its window's end minus 1 ns, and window results
 * with equal times are ordered by their group keys, ascending with NULL first.
 *
 * <p>Errors are values, and pass through projections and aggregate results. A row is removed, with one error record,
 * at the first node that finds an error in a predicate, a key, a sort key or an aggregate argument, or else if a
 * result column holds one.
 */
public sealed interface LogicalNode
        permits ScanNode,
                FilterNode,
                ProjectNode,
                LookupJoinNode,
                TableJoinNode,
                OverNode,
                WindowAggregateNode,
                GapFillNode,
                SessionAggregateNode,
                RowTopNNode,
                WindowTopNNode,
                LatestNode,
                ChangesNode,
                UnionNode,
                StreamJoinNode {
    default List<LogicalNode> getInputs() {
        return switch (this) {
            case ScanNode _ -> List.of();
            case UnaryNode unary -> List.of(unary.input());
            case StreamJoinNode join -> List.of(join.left(), join.right());
            case UnionNode union -> union.inputs();
        };
    }

    /** Returns this node over other inputs, which are as many as its own. */
    LogicalNode withInputs(List<LogicalNode> inputs);

    /** Returns an element per input, or none if the node treats each row by itself. */
    default List<InputRequirements> getInputRequirements() {
        return List.of();
    }

    default TimeRequirements getTimeRequirements() {
        return TimeRequirements.NONE;
    }

    /** Returns the leftmost stream. */
    default StreamTable findStream() {
        return this instanceof ScanNode scan
                ? scan.table()
                : getInputs().getFirst().findStream();
    }

    /** Returns the most by which joins have moved the event time of a row that this node produces. */
    default long getDelayNanos() {
        return getInputs().stream().mapToLong(LogicalNode::getDelayNanos).max().orElse(0);
    }
}
