package io.bullpen.runtime.window;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.Origin;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import java.util.List;

/** Adds the input of an operator to its panes: in the unfiltered batch if it selects enough rows of that, and otherwise from a copy. */
final class PaneInput {
    private final SelectionGrouper selectedRows;
    private final RowGrouper copiedRows;
    private final RowDeferrer deferrer;

    /** The input rows are partial aggregates if they are {@code combined}. */
    PaneInput(PaneTable table, List<NamedExpression> keys, boolean combined, InputBinder binder) {
        AggregateTable aggregates = table.getAggregates();
        Origin origin = binder.getOrigin();
        List<Expression> expressions =
                keys.stream().map(NamedExpression::expression).toList();
        deferrer = new RowDeferrer(table, origin.getScope(), expressions, aggregates.createVectorInput(combined));
        selectedRows = new SelectionGrouper(
                table,
                expressions,
                origin,
                combined ? aggregates.bindPartials(origin.getScope()) : aggregates.bindRuns(origin.getScope()),
                deferrer);
        copiedRows = new RowGrouper(
                table, expressions, binder, combined ? aggregates.bindPartials(binder) : aggregates.bindValues(binder));
    }

    /** Returns what keeps the rows of rare keys out of the panes, once it is started. */
    RowDeferrer getDeferrer() {
        return deferrer;
    }

    void addBatch(int rowCount) {
        if (!selectedRows.tryAddBatch(rowCount)) {
            copiedRows.addBatch(rowCount);
        }
    }
}
