package io.bullpen.plan.logical;

import io.bullpen.data.Stored;
import io.bullpen.plan.table.StreamTable;
import java.util.List;

/** Produces the accepted rows of {@code table}, under the table's column names. */
@Stored("Scan")
public record ScanNode(@Stored("table") StreamTable table) implements LogicalNode {
    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return this;
    }
}
