package io.bullpen.runtime;

import io.bullpen.data.Vector;
import java.util.stream.IntStream;

/** Selects keys, such as those that belong to a shard. */
@FunctionalInterface
public interface KeyFilter {
    KeyFilter ALL = (_, keyCount) -> IntStream.range(0, keyCount).toArray();

    /** Returns the ascending indexes of the selected rows of {@code keys}, which has one vector per key of the operator. */
    int[] selectKeys(Vector[] keys, int keyCount);
}
