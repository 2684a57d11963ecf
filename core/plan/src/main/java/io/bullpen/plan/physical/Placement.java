package io.bullpen.plan.physical;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.Stored;
import java.util.List;

/**
 * Where the state of a query's first keyed operator is, under a strategy that routes by key.
 *
 * @param keyIndexes which of its keys, in canonical order, are hashed. If empty, all are, unless the source's
 *     partitioning already groups them.
 * @param maxParallelism the number of key groups in use, which is a power of two
 */
public record Placement(
        @Stored("keyIndexes") List<Integer> keyIndexes,
        @Stored("maxParallelism") int maxParallelism) {
    public static final Placement DEFAULT = new Placement(List.of(), KeyGroups.COUNT);
}
