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
 * @param shardFilter also selects result keys, or is null. Disjoint filters report each error once; see {@link KeyedNode#createShardFilter}.
 */
public record ReferenceQuery(
        LogicalPlan plan,
        long startNanos,
        long outputStartNanos,
        long endNanos,
        @Nullable Predicate<List<@Nullable Object>> keyFilter,
        @Nullable Predicate<List<@Nullable Object>> shardFilter) {
    public ReferenceQuery(
            LogicalPlan plan, long startNanos, long endNanos, @Nullable Predicate<List<@Nullable Object>> keyFilter) {
        this(plan, startNanos, startNanos, endNanos, keyFilter, null);
    }

    public static ReferenceQuery of(QueryEntry entry, @Nullable Predicate<List<@Nullable Object>> keyFilter) {
        return new ReferenceQuery(
                entry.query().plan(),
                entry.query().startNanos(),
                entry.outputStartNanos(),
                entry.endNanos(),
                keyFilter,
                null);
    }

    public ReferenceQuery withShardFilter(@Nullable Predicate<List<@Nullable Object>> filter) {
        return new ReferenceQuery(plan, startNanos, outputStartNanos, endNanos, keyFilter, filter);
    }
}
