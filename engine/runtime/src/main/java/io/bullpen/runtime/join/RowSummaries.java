package io.bullpen.runtime.join;

import io.bullpen.data.Decimals;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** The summary of each row of a {@link RowStore}, as {@link PairDemands} defines it. It is computed again after a restore. */
final class RowSummaries {
    private final PairDemands.Side side;
    private final ExpressionScope scope;
    private final List<ColumnReader> predicates;
    private final long[] predicateBits;
    private final List<ColumnReader> measureColumns;
    private long[] masks = {};
    private double[] measures = {};

    // These three describe the batch of the scope.
    private int[] batchRows = {};
    private int[] batchKeyIds = {};
    private int firstBatchRow;

    RowSummaries(PairDemands.Side side, RowStore store, List<Expression> keys, KeyTable keyTable, BufferPool pool) {
        this.side = side;
        scope = new ExpressionScope(column -> bindColumn((ColumnReference) column, store, keys, keyTable), pool);
        predicates = side.bitsByPredicate().keySet().stream().map(scope::bind).toList();
        predicateBits = side.bitsByPredicate().values().stream()
                .mapToLong(Long::longValue)
                .toArray();
        measureColumns = side.measures().stream()
                .map(measure -> scope.bind(measure.value()))
                .toList();
        scope.addConsumer(this::summarizeBatch);
    }

    int getMeasureCount() {
        return measureColumns.size();
    }

    long getMask(int row) {
        return masks[row];
    }

    /** Returns the measures of all rows, one row after another. */
    double[] getMeasures() {
        return measures;
    }

    /** Summarizes the {@code count} rows from {@code firstRow}, which have {@code keyIds}. */
    void appendRows(int firstRow, int[] keyIds, int count) {
        int maxBatchRows = scope.getPool().getBatchLimit().getMaxRowCount();
        masks = LongArrays.grow(masks, firstRow + count);
        measures = DoubleArrays.grow(measures, Math.multiplyExact(firstRow + count, getMeasureCount()));
        for (int first = 0; first < count; first += maxBatchRows) {
            int batchCount = Math.min(maxBatchRows, count - first);
            firstBatchRow = firstRow + first;
            batchRows = IntArrays.grow(batchRows, batchCount, 0);
            batchKeyIds = IntArrays.grow(batchKeyIds, batchCount, 0);
            for (int i = 0; i < batchCount; i++) {
                batchRows[i] = firstBatchRow + i;
                // A row without a key is in no list, so any key will do.
                batchKeyIds[i] = Math.max(keyIds[first + i], 0);
            }
            scope.acceptBatch(batchCount);
        }
    }

    /** Keeps the first {@code count} of {@code rows}, which get the numbers from 0. */
    void retainRows(int[] rows, int count) {
        int measureCount = getMeasureCount();
        long[] retainedMasks = new long[masks.length];
        double[] retainedMeasures = new double[measures.length];
        for (int i = 0; i < count; i++) {
            retainedMasks[i] = masks[rows[i]];
            for (int measure = 0; measure < measureCount; measure++) {
                retainedMeasures[i * measureCount + measure] = measures[rows[i] * measureCount + measure];
            }
        }
        masks = retainedMasks;
        measures = retainedMeasures;
    }

    long getRetainedBytes() {
        return ((long) masks.length + measures.length + batchRows.length) * Long.BYTES;
    }

    private ColumnReader bindColumn(ColumnReference column, RowStore store, List<Expression> keys, KeyTable keyTable) {
        Vector result = new Vector(column.type());
        int keyIndex = keys.indexOf(column);
        return () -> {
            result.gather(
                    keyIndex >= 0 ? keyTable.getColumn(keyIndex) : store.getVector(column),
                    keyIndex >= 0 ? batchKeyIds : batchRows,
                    scope.getRowCount());
            return result;
        };
    }

    private void summarizeBatch(int count) {
        Arrays.fill(masks, firstBatchRow, firstBatchRow + count, 0);
        for (int index = 0; index < predicateBits.length; index++) {
            addBits(predicates.get(index).read(), predicateBits[index], count);
        }
        for (int index = 0; index < getMeasureCount(); index++) {
            storeMeasures(measureColumns.get(index).read(), index, count);
        }
    }

    private void addBits(Vector conditions, long bits, int count) {
        long[] words = conditions.getWords();
        for (int i = 0; i < count; i++) {
            byte mark = conditions.getMark(i);
            masks[firstBatchRow + i] |= mark == Vector.PRESENT ? bits & -words[i] : mark == Vector.NULL ? 0 : bits;
        }
    }

    private void storeMeasures(Vector values, int index, int count) {
        PairDemands.Measure measure = side.measures().get(index);
        boolean isDouble = values.getType().kind() == TypeKind.DOUBLE;
        double unit = (measure.negated() ? -1 : 1)
                / (isDouble ? 1 : Decimals.toDoublePowerOfTen(values.getType().scale()));
        long[] words = values.getWords();
        for (int i = 0; i < count; i++) {
            double value = unit
                    * (isDouble
                            ? Double.longBitsToDouble(words[i])
                            : Decimals.estimateUnscaled(values.getHighWord(i), words[i]));
            byte mark = values.getMark(i);
            measures[(firstBatchRow + i) * getMeasureCount() + index] = mark == Vector.PRESENT
                    ? value + Math.abs(value) * PairDemands.RELATIVE_MARGIN
                    : mark == Vector.NULL && !measure.acceptsNull()
                            ? Double.NEGATIVE_INFINITY
                            : Double.POSITIVE_INFINITY;
        }
    }
}
