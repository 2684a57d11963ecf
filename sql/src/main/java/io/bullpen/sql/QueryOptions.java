package io.bullpen.sql;

import io.bullpen.plan.physical.Strategy;
import io.bullpen.plan.table.DataFormat;
import java.util.Collections;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The validated {@code WITH} clause of a query. A null component leaves the choice to the engine.
 *
 * @param startNanos null for {@code 'latest'}, and {@code Long.MIN_VALUE} for {@code 'earliest'}
 * @param retentionMillis the retention of the result topic; -1 for {@code 'unlimited'}
 * @param written the clause as written
 */
public record QueryOptions(
        @Nullable DataFormat format,
        @Nullable Long startNanos,
        @Nullable Strategy strategy,
        @Nullable Integer partitionCount,
        @Nullable Long retentionMillis,
        SortedMap<String, String> written) {
    public static final QueryOptions DEFAULT =
            new QueryOptions(null, null, null, null, null, Collections.emptySortedMap());
}
