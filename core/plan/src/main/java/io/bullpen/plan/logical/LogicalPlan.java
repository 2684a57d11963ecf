package io.bullpen.plan.logical;

import io.bullpen.data.Column;
import io.bullpen.data.Stored;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.List;

/**
 * A complete query. Its result key is the keys of the last Over, WindowAggregate or WindowTopN node, whether or not
 * they are selected, and is empty if there is no such node.
 *
 * @param columns the names, types and nullability of the columns of {@code root}
 */
public record LogicalPlan(
        @Stored("root") LogicalNode.Project root,
        @Stored("columns") List<Column> columns) {
    /** Returns the nodes from the scan to the root. */
    public List<LogicalNode> listNodes() {
        List<LogicalNode> nodes = new ArrayList<>();
        LogicalNode node = root;
        while (node != null) {
            nodes.add(node);
            node = switch (node) {
                case LogicalNode.Scan _ -> null;
                case LogicalNode.Filter filter -> filter.input();
                case LogicalNode.Project project -> project.input();
                case LogicalNode.LookupJoin join -> join.input();
                case LogicalNode.Over over -> over.input();
                case LogicalNode.WindowAggregate aggregate -> aggregate.input();
                case LogicalNode.WindowTopN topN -> topN.input();
            };
        }
        return nodes.reversed();
    }

    public StreamTable findStream() {
        return ((LogicalNode.Scan) listNodes().getFirst()).table();
    }
}
