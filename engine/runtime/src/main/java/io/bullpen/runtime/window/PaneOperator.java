package io.bullpen.runtime.window;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import java.util.List;

/** An operator that adds its input to the panes of a table, and emits one row per group once a pane has ended. */
abstract sealed class PaneOperator implements Operator permits PaneAggregateOperator, WindowMergeOperator {
    final PaneTable table;
    final GroupOutput output;

    PaneOperator(PaneTable table, List<NamedExpression> keys, BatchConsumer downstream) {
        this.table = table;
        output = new GroupOutput(keys, table, downstream);
    }

    @Override
    public final ColumnReader bindOutput(ColumnReference column) {
        return output.bindColumn(column);
    }

    @Override
    public void beginStep(Step step) {
        table.beginStep(step);
    }

    @Override
    public long getIdleEndNanos() {
        return table.getOpenPaneEndNanos();
    }
}
