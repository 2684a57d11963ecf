package io.bullpen.exchange;

import io.bullpen.data.KeyGroups;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.Routing;
import io.bullpen.runtime.KeyFilter;
import io.bullpen.runtime.over.SliceBoundaries;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Evaluates a {@link Routing}. */
public final class Router {
    private final Routing routing;
    private final HashMapper hashMapper;
    private int[] keyGroups = {};

    public Router(Routing routing) {
        this.routing = routing;

        hashMapper = new HashMapper((hashes, count, results) -> {
            for (int i = 0; i < count; i++) {
                results[i] = ((Routing.ByHash) routing).toKeyGroup(hashes[i]);
            }
        });
    }

    /** Returns the filter that selects the keys which {@code placement} assigns to the task {@code taskIndex}. */
    public static KeyFilter createKeyFilter(
            Routing placement, List<Expression> operatorKeys, int taskIndex, int taskCount) {
        SliceBoundaries.KeyGroupFunction function = createKeyGroupFunction(placement, operatorKeys);
        return (keys, keyCount) -> {
            int[] groups = function.computeKeyGroups(keys, keyCount);
            return IntStream.range(0, keyCount)
                    .filter(key -> KeyGroups.getOwner(groups[key], taskCount) == taskIndex)
                    .toArray();
        };
    }

    /** Returns {@code placement} as a function of an operator's keys. */
    public static SliceBoundaries.KeyGroupFunction createKeyGroupFunction(
            Routing placement, List<Expression> operatorKeys) {
        if (!operatorKeys.containsAll(placement.keys())) {
            throw new IllegalArgumentException("placement " + placement + " is not a function of " + operatorKeys);
        }
        return (keys, keyCount) -> {
            Vector[] routingKeys = placement.keys().stream()
                    .map(key -> keys[operatorKeys.indexOf(key)])
                    .toArray(Vector[]::new);
            return new Router(placement).computeKeyGroups(routingKeys, keyCount);
        };
    }

    /**
     * Returns the key group of each row, in an array that the next call reuses.
     *
     * @param keys the values of {@link Routing#keys}
     */
    public int[] computeKeyGroups(Vector[] keys, int rowCount) {
        return switch (routing) {
            case Routing.ByHash _ -> hashMapper.mapRows(keys, rowCount);
            case Routing.ToSingle single -> {
                keyGroups = IntArrays.grow(keyGroups, rowCount, 0);
                Arrays.fill(keyGroups, 0, rowCount, single.keyGroup());
                yield keyGroups;
            }
            case Routing.BySourcePartition source -> {
                keyGroups = IntArrays.grow(keyGroups, rowCount, 0);

                for (int row = 0; row < rowCount; row++) {
                    keyGroups[row] = source.toKeyGroup(keys[0], row);
                }
                yield keyGroups;
            }
        };
    }
}
