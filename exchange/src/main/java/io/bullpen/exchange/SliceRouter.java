package io.bullpen.exchange;

import io.bullpen.data.Hashing;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.expression.RowSelector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link Slicing}. The split keys divide the key groups into ranges in proportion to their shares, and each
 * maps the step's times linearly onto its range. So all tasks get equally many sliced rows, whatever their number, and
 * k keys on n tasks form fewer than k + n slices.
 *
 * <pre>
 * keys:  |             A, 50%              | B, 20%     | C |
 * tasks: |      0      |     1      |     2      |    3     |
 * </pre>
 */
public final class SliceRouter implements RowSelector {
    private static final int UNSPLIT = -1;

    private final @Nullable ColumnReference column;
    private final @Nullable ColumnReader keyColumn;
    private final ColumnReader timeColumn;
    /** Keys are matched by hash. A collision splits one more key, in every task alike. */
    private final Long2IntOpenHashMap rangesByHash = new Long2IntOpenHashMap(16, 0.25f);
    /** The first key group of each range, followed by the key group count. */
    private final double[] rangeStarts;

    private long[] hashes = {};
    private int[] rangesByRow = {};
    private int[] selectedRows = {};
    private long startNanos;
    private long endNanos;

    public SliceRouter(Slicing slicing, InputBinder input) {
        column = slicing.column();
        keyColumn = column == null ? null : input.bind(column);
        timeColumn = input.bind(PhysicalOperator.TIME);
        List<KeySplit.SplitKey> keys = slicing.keys();
        rangeStarts = new double[Math.max(1, keys.size()) + 1];
        rangesByHash.defaultReturnValue(UNSPLIT);
        if (column != null) {
            SqlType type = column.type();
            hashValues(
                    Vector.of(
                            type,
                            keys.stream()
                                    .map(key -> new Literal(key.text(), type).toValue())
                                    .toList()),
                    keys.size());
            double totalShare =
                    keys.stream().mapToDouble(KeySplit.SplitKey::share).sum();
            for (int range = 0; range < keys.size(); range++) {
                rangesByHash.put(hashes[range], range);
                rangeStarts[range + 1] =
                        rangeStarts[range] + KeyGroups.COUNT * keys.get(range).share() / totalShare;
            }
        }
        rangeStarts[rangeStarts.length - 1] = KeyGroups.COUNT;
    }

    /** Returns the filter that selects the sliced keys of an operator. */
    public StatefulOperator.KeyFilter createKeyFilter(List<Expression> operatorKeys) {
        return (keys, keyCount) -> {
            findRanges(column == null ? null : () -> keys[operatorKeys.indexOf(column)], keyCount);
            return IntStream.range(0, keyCount)
                    .filter(key -> rangesByRow[key] != UNSPLIT)
                    .toArray();
        };
    }

    /** Selects the sliced rows. */
    @Override
    public Selection selectRows(int rowCount) {
        findRanges(keyColumn, rowCount);
        selectedRows = IntArrays.grow(selectedRows, rowCount, 0);
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            selectedRows[count] = row;
            count += rangesByRow[row] == UNSPLIT ? 0 : 1;
        }
        return new Selection(selectedRows, count);
    }

    void beginStep(Step step) {
        startNanos = step.start().timeNanos();
        endNanos = step.end().timeNanos();
    }

    /** Overwrites the {@code keyGroups} of the sliced rows in the current batch. */
    void assignSlices(int[] keyGroups, int rowCount) {
        findRanges(keyColumn, rowCount);
        long[] times = timeColumn.read().getWords();
        // The first step starts at Long.MIN_VALUE, so differences are unsigned. Halving makes them fit a long.
        double scale = 1 / (((endNanos - startNanos) >>> 1) + 1.0);
        for (int row = 0; row < rowCount; row++) {
            int range = rangesByRow[row];
            if (range != UNSPLIT) {
                double fraction = ((times[row] - startNanos) >>> 1) * scale;
                double keyGroup = rangeStarts[range] + fraction * (rangeStarts[range + 1] - rangeStarts[range]);
                keyGroups[row] = Math.min((int) keyGroup, KeyGroups.COUNT - 1);
            }
        }
    }

    private void findRanges(@Nullable ColumnReader values, int rowCount) {
        rangesByRow = IntArrays.grow(rangesByRow, rowCount, 0);
        if (values != null) {
            hashValues(values.read(), rowCount);
            for (int row = 0; row < rowCount; row++) {
                rangesByRow[row] = rangesByHash.get(hashes[row]);
            }
        }
    }

    private void hashValues(Vector values, int rowCount) {
        hashes = LongArrays.grow(hashes, rowCount, 0);
        Hashing.hashRows(new Vector[] {values}, rowCount, hashes);
    }
}
