package io.bullpen.exchange;

import io.bullpen.data.Hashing;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.KeyFilter;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the keys that a {@link Slicing} splits. They are matched by hash, so a collision splits one more key, in every shard alike. */
final class SlicedKeys {
    private static final int UNSPLIT = -1;

    private final @Nullable ColumnReference column;
    private final Long2IntOpenHashMap rangesByHash = new Long2IntOpenHashMap(16, 0.25f);
    private final HashMapper rangeMapper = new HashMapper(this::findRangesByHash);
    private int[] zeros = {};

    SlicedKeys(Slicing slicing) {
        column = slicing.column();
        rangesByHash.defaultReturnValue(UNSPLIT);
        if (column != null) {
            SqlType type = column.type();
            Vector values = Vector.of(
                    type,
                    slicing.keys().stream()
                            .map(key -> new Literal(key.text(), type).toValue())
                            .toList());
            long[] hashes = new long[slicing.keys().size()];
            Hashing.hashRows(new Vector[] {values}, hashes.length, hashes);
            for (int range = 0; range < hashes.length; range++) {
                rangesByHash.put(hashes[range], range);
            }
        }
    }

    /** Returns the filter that selects the sliced keys of an operator. */
    KeyFilter createKeyFilter(List<Expression> operatorKeys) {
        return (keys, keyCount) -> {
            int[] ranges = findRanges(column == null ? null : () -> keys[operatorKeys.indexOf(column)], keyCount);
            return IntStream.range(0, keyCount)
                    .filter(key -> ranges[key] != UNSPLIT)
                    .toArray();
        };
    }

    /** Returns the index of each row's split key, or -1, in a reused array. {@code values} is null if every row is sliced. */
    int[] findRanges(@Nullable ColumnReader values, int rowCount) {
        if (values == null) {
            zeros = IntArrays.grow(zeros, rowCount, 0);
            return zeros;
        }
        return rangeMapper.mapRows(new Vector[] {values.read()}, rowCount);
    }

    private void findRangesByHash(long[] hashes, int count, int[] ranges) {
        for (int i = 0; i < count; i++) {
            ranges[i] = rangesByHash.get(hashes[i]);
        }
    }
}
