package io.bullpen.exchange;

import io.bullpen.data.Hashing;
import io.bullpen.data.KeyGroups;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.physical.KeySplit;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.StatefulOperator;
import io.bullpen.runtime.Step;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link Slicing}. The split keys form layers of about equal shares. Those of a layer divide the key groups
 * into ranges in proportion to their shares, and each maps the step's times linearly onto its range. So all tasks get
 * equally many sliced rows, whatever their number. Keys differ in the work per row, which the layers average out.
 *
 * <pre>
 * layer 0: |             A, 8%               |  D, 3%     | F |
 * layer 1: | G |  E, 2% |    C, 4%      |        B, 5%        |
 * tasks:   |      0      |     1      |     2      |    3     |
 * </pre>
 */
final class SliceRouter {
    private static final int UNSPLIT = -1;

    private final @Nullable ColumnReference column;
    private final @Nullable ColumnReader keyColumn;

    /** Keys are matched by hash. A collision splits one more key, in every task alike. */
    private final Long2IntOpenHashMap rangesByHash = new Long2IntOpenHashMap(16, 0.25f);

    private final double[] rangeStarts;
    private final double[] rangeWidths;

    private final HashMapper rangeMapper = new HashMapper(this::findRangesByHash);
    private int[] rangesByRow = {};
    private int[] selectedRows = {};
    private long startNanos;
    private long endNanos;

    SliceRouter(Slicing slicing, InputBinder input) {
        column = slicing.column();
        keyColumn = column == null ? null : input.bind(column);

        List<KeySplit.SplitKey> keys = slicing.keys();
        rangeStarts = new double[Math.max(1, keys.size())];
        rangeWidths = new double[rangeStarts.length];
        rangeWidths[0] = KeyGroups.COUNT;
        rangesByHash.defaultReturnValue(UNSPLIT);
        if (column != null) {
            SqlType type = column.type();
            Vector values = Vector.of(
                    type,
                    keys.stream()
                            .map(key -> new Literal(key.text(), type).toValue())
                            .toList());
            long[] hashes = new long[keys.size()];
            Hashing.hashRows(new Vector[] {values}, keys.size(), hashes);
            for (int range = 0; range < keys.size(); range++) {
                rangesByHash.put(hashes[range], range);
            }
            assignRanges(keys);
        }
    }

    private void assignRanges(List<KeySplit.SplitKey> keys) {
        double[] layerShares = new double[Slicing.LAYER_COUNT];
        int[] layers = new int[keys.size()];
        for (int range = 0; range < keys.size(); range++) {
            for (int layer = 1; layer < layerShares.length; layer++) {
                layers[range] = layerShares[layer] < layerShares[layers[range]] ? layer : layers[range];
            }
            rangeStarts[range] = layerShares[layers[range]];
            layerShares[layers[range]] += keys.get(range).share();
        }
        for (int range = 0; range < keys.size(); range++) {
            double scale = KeyGroups.COUNT / layerShares[layers[range]];
            double start = rangeStarts[range] * scale;
            rangeWidths[range] = keys.get(range).share() * scale;
            // Every other layer is reversed, so that the most frequent keys do not all begin at task 0.
            rangeStarts[range] =
                    layers[range] % 2 == 0 ? start : Math.max(0, KeyGroups.COUNT - start - rangeWidths[range]);
        }
    }

    /** Returns the filter that selects the sliced keys of an operator. */
    StatefulOperator.KeyFilter createKeyFilter(List<Expression> operatorKeys) {
        return (keys, keyCount) -> {
            findRanges(column == null ? null : () -> keys[operatorKeys.indexOf(column)], keyCount);
            return IntStream.range(0, keyCount)
                    .filter(key -> rangesByRow[key] != UNSPLIT)
                    .toArray();
        };
    }

    /** Stably moves the sliced rows to the start of {@code order}, and returns their number. Overwrites {@code scratch}. */
    int partitionRows(int[] order, int rowCount, int[] scratch) {
        findRanges(keyColumn, rowCount);
        int slicedCount = 0;
        for (int i = 0; i < rowCount; i++) {
            int row = order[i];
            order[slicedCount] = row;
            scratch[i - slicedCount] = row;
            slicedCount += ~rangesByRow[row] >>> 31;
        }
        System.arraycopy(scratch, 0, order, slicedCount, rowCount - slicedCount);
        return slicedCount;
    }

    void beginStep(Step step) {
        startNanos = step.start().timeNanos();
        endNanos = step.end().timeNanos();
    }

    /** Overwrites the {@code keyGroups} of the sliced rows in the current batch. */
    void assignSlices(int[] keyGroups, long[] times, int rowCount) {
        int slicedCount = selectSlicedRows(rowCount);
        // The first step starts at Long.MIN_VALUE, so differences are unsigned. Halving makes them fit a long.
        double scale = 1 / (((endNanos - startNanos) >>> 1) + 1.0);
        for (int i = 0; i < slicedCount; i++) {
            int row = selectedRows[i];
            int range = rangesByRow[row];
            double fraction = ((times[row] - startNanos) >>> 1) * scale;
            double keyGroup = rangeStarts[range] + fraction * rangeWidths[range];
            keyGroups[row] = Math.min((int) keyGroup, KeyGroups.COUNT - 1);
        }
    }

    private int selectSlicedRows(int rowCount) {
        findRanges(keyColumn, rowCount);
        selectedRows = IntArrays.grow(selectedRows, rowCount, 0);
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            selectedRows[count] = row;
            count += ~rangesByRow[row] >>> 31;
        }
        return count;
    }

    private void findRanges(@Nullable ColumnReader values, int rowCount) {
        rangesByRow = values == null
                ? IntArrays.grow(rangesByRow, rowCount, 0)
                : rangeMapper.mapRows(new Vector[] {values.read()}, rowCount);
    }

    private void findRangesByHash(long[] hashes, int count, int[] ranges) {
        for (int i = 0; i < count; i++) {
            ranges[i] = rangesByHash.get(hashes[i]);
        }
    }
}
