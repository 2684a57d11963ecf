package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.plan.physical.QueryLimits;
import io.bullpen.plan.physical.StandingQuery;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * One version of a query. It is in its dataflow's plan from its start time to {@code endNanos}. Replacing or resuming
 * a query adds a version with the same topic.
 *
 * @param endNanos the cut at which it is dropped, replaced or suspended, or {@link #NO_END}
 * @param options the {@code WITH} clause as written
 * @param outputStartNanos the event time below which it only builds state, because its predecessor has the output
 * @param startPoints for each partition, a point no later than its first row; empty for those of its dataflow
 * @param suspension why it has ended without a successor although it was not dropped, or null
 */
@Stored("QueryEntry")
public record QueryEntry(
        @Stored("query") StandingQuery query,
        @Stored("dataflowId") int dataflowId,
        @Stored("endNanos") long endNanos,
        @Stored("topic") String topic,
        @Stored("sql") String sql,
        @Stored("owner") String owner,
        @Stored("options") SortedMap<String, String> options,
        @Stored("limits") QueryLimits limits,
        @Stored("outputStartNanos") long outputStartNanos,
        @Stored("startPoints") List<SourcePoint> startPoints,
        @Stored("suspension") @Nullable String suspension)
        implements CatalogChange {
    public static final long NO_END = Long.MAX_VALUE;

    /** Returns true if this version is neither dropped nor succeeded by another. */
    public boolean isCurrent() {
        return endNanos == NO_END || suspension != null;
    }

    public boolean runsAt(long timeNanos) {
        return query.startNanos() <= timeNanos && timeNanos < endNanos;
    }

    public QueryEntry withEnd(long newEndNanos, @Nullable String newSuspension) {
        return new QueryEntry(
                query,
                dataflowId,
                newEndNanos,
                topic,
                sql,
                owner,
                options,
                limits,
                outputStartNanos,
                startPoints,
                newSuspension);
    }

    QueryEntry withDataflow(int newDataflowId, List<SourcePoint> newStartPoints) {
        return new QueryEntry(
                query,
                newDataflowId,
                endNanos,
                topic,
                sql,
                owner,
                options,
                limits,
                outputStartNanos,
                newStartPoints,
                suspension);
    }
}
