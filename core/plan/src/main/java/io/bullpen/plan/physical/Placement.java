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
 * @param operatorGroup 0 unless the operator needs all rows of a key in one task. Queries of different groups share no
 *     operator, and from group 2 on, each group assigns the keys to other tasks.
 */
public record Placement(
        @Stored("keyIndexes") List<Integer> keyIndexes,
        @Stored("maxParallelism") int maxParallelism,
        @Stored(value = "operatorGroup", defaultJson = "0") int operatorGroup) {
    public static final Placement DEFAULT = new Placement(List.of(), KeyGroups.COUNT);

    public Placement(List<Integer> keyIndexes, int maxParallelism) {
        this(keyIndexes, maxParallelism, 0);
    }

    public Placement withOperatorGroup(int newOperatorGroup) {
        return new Placement(keyIndexes, maxParallelism, newOperatorGroup);
    }

    /** Returns 0, 1/2, 1/4, 3/4, 1/8 and so on of the key groups, which spreads a key evenly for any number of groups. */
    public int getKeyGroupOffset() {
        return KeyGroups.fromHash(Long.reverse(Math.max(0, operatorGroup - 1)));
    }
}
