package io.bullpen.planner.cost;

import io.bullpen.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The predicted output of a plan node.
 *
 * @param busiestShare the fraction of the rows that is in the busiest task
 * @param atReaders true if no exchange has moved the rows
 * @param sample the source rows from which these rows derive
 * @param groups null unless the rows are aggregates
 */
public record RowEstimate(
        double rowsPerEvent,
        double busiestShare,
        boolean atReaders,
        RowSample sample,
        @Nullable Groups groups) {
    /** One row per distinct value of {@code keys} among {@code spanNanos} of source rows, every {@code periodNanos}. */
    public record Groups(List<Expression> keys, long spanNanos, long periodNanos) {}

    RowEstimate selectRows(double selectivity, RowSample selected) {
        return new RowEstimate(rowsPerEvent * selectivity, busiestShare, atReaders, selected, groups);
    }

    RowEstimate moveRows(double newBusiestShare) {
        return new RowEstimate(rowsPerEvent, newBusiestShare, false, sample, groups);
    }
}
