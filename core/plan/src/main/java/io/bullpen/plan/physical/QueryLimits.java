package io.bullpen.plan.physical;

import io.bullpen.data.Stored;
import org.jspecify.annotations.Nullable;

/**
 * The limits above which a query is suspended. A null component selects the default.
 *
 * @param maxStateBytes the state of the query's operators in any one task
 * @param maxOutputRate result rows per second of event time
 */
public record QueryLimits(
        @Stored("maxStateBytes") @Nullable Long maxStateBytes,
        @Stored("maxOutputRate") @Nullable Long maxOutputRate) {
    public static final QueryLimits DEFAULT = new QueryLimits(null, null);
    public static final long DEFAULT_MAX_OUTPUT_RATE = 50_000_000;
}
