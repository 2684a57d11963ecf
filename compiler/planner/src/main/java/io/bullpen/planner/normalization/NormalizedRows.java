package io.bullpen.planner.normalization;

import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.StreamTable;
import java.util.List;
import java.util.Set;

/**
 * The output of a logical node in physical terms.
 *
 * @param table the leftmost stream
 * @param pipeline the operators after {@code segments}
 * @param name names the rows that enter {@code pipeline}
 * @param tieBreakers the order of rows with equal times; empty if their sequences give it
 * @param keys the result key
 */
record NormalizedRows(
        StreamTable table,
        List<Segment> segments,
        RowPipeline pipeline,
        String name,
        ColumnBindings bindings,
        Set<ColumnReference> fallibleColumns,
        StreamProperties provided,
        List<SortKey> tieBreakers,
        List<Expression> keys) {
    /** Returns sort keys that order rows with equal times, also where they have lost their sequences. */
    List<SortKey> listOrderKeys() {
        return tieBreakers.isEmpty() ? List.of(SortKey.ofAscending(PhysicalOperator.SEQUENCE)) : tieBreakers;
    }
}
