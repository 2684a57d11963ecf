package io.bullpen.reference.execution;

import io.bullpen.catalog.QueryEntry;
import io.bullpen.plan.logical.LogicalPlan;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A query that sees the rows from {@code startNanos}, and whose watermark stops at {@code endNanos}.
 *
 * @param outputStartNanos the event time below which its results and errors are discarded
 * @param keyFilter selects the result keys to compute, or is null for all. With a filter, errors may go unreported.
 */
public record ReferenceQuery(
        LogicalPlan plan,
        long startNanos,
        long outputStartNanos,
        long endNanos,
        @Nullable Predicate<List<@Nullable Object>> keyFilter) {
    public ReferenceQuery(
            LogicalPlan plan, long startNanos, long endNanos, @Nullable Predicate<List<@Nullable Object>> keyFilter) {
        this(plan, startNanos, startNanos, endNanos, keyFilter);
    }

    public static ReferenceQuery of(QueryEntry entry, @Nullable Predicate<List<@Nullable Object>> keyFilter) {
        return new ReferenceQuery(
                entry.query().plan(),
                entry.query().startNanos(),
                entry.outputStartNanos(),
                entry.endNanos(),
                keyFilter);
    }
}
