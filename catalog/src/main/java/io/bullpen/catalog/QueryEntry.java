package io.bullpen.catalog;

import io.bullpen.plan.physical.StandingQuery;
import java.util.SortedMap;

/**
 * A query in the catalog. It is in its dataflow's plan from its start time to {@code endNanos}.
 *
 * @param endNanos the cut at which it is dropped or replaced, or {@link #NO_END}
 * @param options the {@code WITH} clause as written
 */
public record QueryEntry(
        StandingQuery query,
        int dataflowId,
        long endNanos,
        String topic,
        String sql,
        String owner,
        SortedMap<String, String> options)
        implements CatalogChange {
    public static final long NO_END = Long.MAX_VALUE;

    public boolean runsAt(long timeNanos) {
        return query.startNanos() <= timeNanos && timeNanos < endNanos;
    }
}
