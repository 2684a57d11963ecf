package io.bullpen.planner.cost;

import io.bullpen.plan.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The predicted output of a plan node.
 *
 * @param busiestShare the fraction of the rows that is in the busiest task
 * @param evenShare that fraction if all keys were equally frequent
 * @param atReaders true if no exchange has moved the rows
 * @param sample the source rows from which these rows derive
 * @param groups null unless the rows are aggregates
 */
public record RowEstimate(
        double rowsPerEvent,
        double busiestShare,
        double evenShare,
        boolean atReaders,
        RowSample sample,
        @Nullable Groups groups) {
    /** One row per distinct value of {@code keys} among {@code spanNanos} of source rows, every {@code periodNanos}. */
    public record Groups(List<Expression> keys, long spanNanos, long periodNanos) {}

    RowEstimate selectRows(double selectivity, RowSample selected) {
        return new RowEstimate(rowsPerEvent * selectivity, busiestShare, evenShare, atReaders, selected, groups);
    }

    RowEstimate moveRows(double newBusiestShare, double newEvenShare) {
        return new RowEstimate(rowsPerEvent, newBusiestShare, newEvenShare, false, sample, groups);
    }

    /** Returns these rows with the share of their {@code groupCount} groups. A frequent key is one group like any other. */
    RowEstimate weighByGroups(double groupCount) {
        double share = Math.min(busiestShare, evenShare + 1 / Math.max(1, groupCount));
        return new RowEstimate(rowsPerEvent, share, evenShare, atReaders, sample, groups);
    }
}
