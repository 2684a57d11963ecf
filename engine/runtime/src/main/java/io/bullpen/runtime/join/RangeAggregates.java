package io.bullpen.runtime.join;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.PhysicalOperator.Join;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link Join#rangeCalls} of one batch of left rows. The right rows that any of them matches form one list, in which
 * each is once. Each left row has a range of that list, and neither its start nor its end ever decreases. So the cost is linear in
 * the rows, however many pairs they form.
 */
final class RangeAggregates {
    private static final int MAX_SLICE_ROWS = 2048;

    private final Join plan;
    private final JoinInput right;
    private final Supplier<KeyTable> keyTable;
    private final ExpressionScope scope;
    private final List<RangeAccumulator> accumulators = new ArrayList<>();

    // These two are the list.
    private long[] addresses = {};
    private int[] keyIds = {};
    private int rowCount;

    // These two are indexed by left row.
    private int[] starts = {};
    private int[] ends = {};
    private int rangeCount;

    /** The index in {@link KeyRows} that follows the last row of the list, if later ranges of its key may continue there. */
    private int nextIndex = Integer.MIN_VALUE;

    // These three are the slice of the list that the scope evaluates.
    private final long[] sliceAddresses = new long[MAX_SLICE_ROWS];
    private final int[] sliceKeyIds = new int[MAX_SLICE_ROWS];
    private int sliceStart;

    RangeAggregates(Join plan, JoinInput right, Supplier<KeyTable> keyTable, BufferPool pool) {
        this.plan = plan;
        this.right = right;
        this.keyTable = keyTable;
        scope = new ExpressionScope(this::bindRightColumn, pool);
        for (AggregateCall call : plan.rangeCalls()) {
            accumulators.add(RangeAccumulator.create(call, scope));
        }
        scope.addConsumer(count ->
                accumulators.forEach(accumulator -> accumulator.addSlice(sliceStart, count, starts, ends, rangeCount)));
    }

    /** Returns null unless {@code column} is the result of a call. */
    @Nullable
    ColumnReader findColumn(ColumnReference column) {
        int index = plan.rangeCalls().stream()
                .map(AggregateCall::toReference)
                .toList()
                .indexOf(column);
        return index < 0 ? null : accumulators.get(index)::getResults;
    }

    long getHeapBytes() {
        return (long) addresses.length * (Long.BYTES + Integer.BYTES)
                + accumulators.stream()
                        .mapToLong(RangeAccumulator::getHeapBytes)
                        .sum();
    }

    /** Precedes the ranges of newly loaded rows. */
    void beginKey() {
        nextIndex = Integer.MIN_VALUE;
    }

    /** Adds the current interval of {@code matcher}, which is not empty, and returns how many of its rows are new in the list. */
    int addRange(int keyId, RowMatcher matcher) {
        int first = matcher.start.getIndex();
        int end = matcher.end.getIndex();
        int newCount = end - Math.max(first, nextIndex);
        reserveRows(keyId, newCount);
        KeyRows rows = matcher.rows;
        for (int chunk = matcher.end.getChunk(), index = end - 1, row = rowCount - 1;
                index >= end - newCount;
                chunk--) {
            for (int chunkStart = Math.max(rows.getStart(chunk), end - newCount); index >= chunkStart; index--) {
                addresses[row--] = rows.getAddress(chunk, index);
            }
        }
        nextIndex = end;
        addBounds(end - first);
        return newCount;
    }

    /** Adds the range of a left row of an outer join that has no match. It has one row of NULLs. */
    void addUnmatchedRange(int keyId) {
        reserveRows(keyId, 1);
        addresses[rowCount - 1] = JoinOutput.NO_ROW;
        beginKey();
        addBounds(1);
    }

    /** Computes the results of the added ranges, and starts a new list. */
    void computeResults() {
        accumulators.forEach(accumulator -> accumulator.beginRanges(rangeCount));
        int maxCount = Math.min(MAX_SLICE_ROWS, scope.getMaxRowCount());
        for (sliceStart = 0; sliceStart < rowCount; sliceStart += maxCount) {
            int count = Math.min(maxCount, rowCount - sliceStart);
            System.arraycopy(addresses, sliceStart, sliceAddresses, 0, count);
            System.arraycopy(keyIds, sliceStart, sliceKeyIds, 0, count);
            scope.acceptBatch(count);
        }
        rowCount = 0;
        rangeCount = 0;
        beginKey();
    }

    private void reserveRows(int keyId, int count) {
        addresses = LongArrays.grow(addresses, rowCount + count);
        keyIds = IntArrays.grow(keyIds, rowCount + count);
        Arrays.fill(keyIds, rowCount, rowCount + count, keyId);
        rowCount += count;
    }

    /** The range ends with the list. */
    private void addBounds(int length) {
        starts = IntArrays.grow(starts, rangeCount + 1);
        ends = IntArrays.grow(ends, rangeCount + 1);
        starts[rangeCount] = rowCount - length;
        ends[rangeCount++] = rowCount;
    }

    private ColumnReader bindRightColumn(Expression column) {
        Supplier<Vector> buffer = scope.getBorrower().bindVector(column.type());
        int keyIndex = plan.keys().indexOf(column);
        if (keyIndex >= 0) {
            return () -> {
                keyTable.get().gatherColumn(keyIndex, sliceKeyIds, scope.getRowCount(), buffer.get());
                return buffer.get();
            };
        }
        ColumnReference stored = column.equals(Join.RIGHT_TIME) ? PhysicalOperator.TIME : (ColumnReference) column;
        ColumnReader values = right.getFormat().bindColumn(stored, () -> sliceAddresses, scope::getRowCount, buffer);
        return plan.outer()
                ? () -> JoinOutput.markUnmatchedRows(values.read(), sliceAddresses, scope.getRowCount())
                : values;
    }
}
