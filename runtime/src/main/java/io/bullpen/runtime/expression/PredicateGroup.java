package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.ColumnReader;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Up to 64 predicates of one VARCHAR column. Each distinct value has a bit mask of the predicates that it satisfies,
 * so one pass fills all selections, at a cost that follows the selected rows and not the number of predicates.
 */
final class PredicateGroup {
    /** With fewer predicates, their branch-free passes cost less than the mispredicted branches of the shared one. */
    private static final int MIN_PREDICATE_COUNT = 4;

    private final ExpressionScope scope;
    private final DistinctStrings strings;
    private final DistinctStrings.Cursor cursor;
    private final Supplier<Boolean> distribution;
    private final List<ColumnReader> predicates = new ArrayList<>();
    private final int[][] selectedRows = new int[Long.SIZE][0];
    private final int[] selectedCounts = new int[Long.SIZE];
    private long[] masksByValueId = {};
    private boolean hasErrors;

    PredicateGroup(ExpressionScope scope, DistinctStrings strings) {
        this.scope = scope;
        this.strings = strings;
        cursor = strings.openCursor(this::computeMasks);
        distribution = scope.cachePerBatch(this::tryDistributeRows);
    }

    boolean isFull() {
        return predicates.size() == Long.SIZE;
    }

    /** Returns a selector for {@code predicate} that uses {@code fallback} when the shared pass does not apply. */
    RowSelector addPredicate(Expression predicate, RowSelector fallback) {
        int index = predicates.size();
        predicates.add(strings.bindOverNewValues(predicate));
        return rowCount -> distribution.get()
                ? new RowSelector.Selection(selectedRows[index], selectedCounts[index])
                : fallback.selectRows(rowCount);
    }

    private boolean tryDistributeRows() {
        if (predicates.size() < MIN_PREDICATE_COUNT) {
            return false;
        }
        int[] valueIds = cursor.readValueIds();
        if (hasErrors) {
            return false;
        }
        int rowCount = scope.getRowCount();
        for (int index = 0; index < predicates.size(); index++) {
            selectedRows[index] = IntArrays.grow(selectedRows[index], rowCount, 0);
            selectedCounts[index] = 0;
        }
        for (int row = 0; row < rowCount; row++) {
            for (long mask = masksByValueId[valueIds[row]]; mask != 0; mask &= mask - 1) {
                int index = Long.numberOfTrailingZeros(mask);
                selectedRows[index][selectedCounts[index]++] = row;
            }
        }
        return true;
    }

    private void computeMasks(int firstValueId, int valueCount) {
        hasErrors &= firstValueId > 0;
        masksByValueId = LongArrays.grow(masksByValueId, firstValueId + valueCount);
        Arrays.fill(masksByValueId, firstValueId, firstValueId + valueCount, 0);
        for (int index = 0; index < predicates.size(); index++) {
            Vector conditions = predicates.get(index).read();
            for (int row = 0; row < valueCount; row++) {
                byte mark = conditions.getMark(row);
                hasErrors |= mark > Vector.NULL;
                masksByValueId[firstValueId + row] |=
                        mark == Vector.PRESENT ? conditions.getWords()[row] << index : 0;
            }
        }
    }
}
