package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Runs;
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
    /** With fewer predicates, their own passes cost less than the shared one. */
    private static final int MIN_SHARED_PREDICATES = 3;

    /** A predicate that selects one row in this many would make the branch of the shared pass unpredictable. */
    private static final int ROWS_PER_DENSE_SELECTION = 3;

    private final ExpressionScope scope;
    private final DistinctStrings strings;
    private final DistinctStrings.Cursor cursor;
    private final Supplier<Boolean> distribution;
    private final List<ColumnReader> predicates = new ArrayList<>();

    /** By predicate. The last element collects the rows that satisfy none. */
    private final int[][] selectedRows = new int[Long.SIZE + 1][0];

    private final int[] selectedCounts = new int[Long.SIZE + 1];
    private final Runs runs = new Runs();
    private long[] masksByValueId = {};
    private boolean hasErrors;

    /** The predicates whose selections of the current batch the shared pass has filled. */
    private long sharedMask;

    /** The predicates whose selections were dense in the previous batch. */
    private long denseMask;

    PredicateGroup(ExpressionScope scope, DistinctStrings strings) {
        this.scope = scope;
        this.strings = strings;
        cursor = strings.openCursor(this::computeMasks);
        distribution = scope.cachePerBatch(this::tryDistributeRows);
    }

    boolean isFull() {
        return predicates.size() == Long.SIZE;
    }

    /** Returns a selector for {@code predicate} that uses {@code fallback} once any predicate has yielded an error. */
    RowSelector addPredicate(Expression predicate, RowSelector fallback) {
        int index = predicates.size();
        predicates.add(strings.bindOverNewValues(predicate));
        return rowCount -> distribution.get() ? selectRows(index, rowCount) : fallback.selectRows(rowCount);
    }

    private boolean tryDistributeRows() {

        int[] valueIds = cursor.readValueIds();
        if (hasErrors) {
            return false;
        }
        int rowCount = scope.getRowCount();
        for (int index = 0; index < predicates.size(); index++) {
            clearSelection(index, rowCount);
        }
        if (runs.tryFindLongRuns(new Vector[] {strings.readColumn()}, rowCount)) {
            distributeRuns(valueIds);
        } else {
            distributeRows(valueIds, rowCount);
        }
        return true;
    }

    private RowSelector.Selection selectRows(int index, int rowCount) {
        int[] rows = selectedRows[index];
        int count = (sharedMask & (1L << index)) != 0
                ? selectedCounts[index]
                : selectAlone(index, cursor.readValueIds(), rowCount, rows);
        denseMask =
                count * ROWS_PER_DENSE_SELECTION >= rowCount ? denseMask | (1L << index) : denseMask & ~(1L << index);
        return new RowSelector.Selection(rows, count);
    }

    private int selectAlone(int index, int[] valueIds, int rowCount, int[] rows) {
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            rows[count] = row;
            count += (int) (masksByValueId[valueIds[row]] >>> index) & 1;
        }
        return count;
    }

    /** Has no unpredictable branch while each row satisfies at most one of the predicates. */
    private void distributeRows(int[] valueIds, int rowCount) {
        long sparseMask = ~denseMask & (-1L >>> (Long.SIZE - predicates.size()));
        sharedMask = Long.bitCount(sparseMask) < MIN_SHARED_PREDICATES ? 0 : sparseMask;
        if (sharedMask == 0) {
            return;
        }
        clearSelection(Long.SIZE, rowCount);
        for (int row = 0; row < rowCount; row++) {
            long mask = masksByValueId[valueIds[row]] & sparseMask;
            do {
                int index = Long.numberOfTrailingZeros(mask);
                selectedRows[index][selectedCounts[index]++] = row;
                mask &= mask - 1;
            } while (mask != 0);
        }
    }

    private void clearSelection(int index, int rowCount) {
        selectedRows[index] = IntArrays.grow(selectedRows[index], rowCount, 0);
        selectedCounts[index] = 0;
    }

    private void distributeRuns(int[] valueIds) {
        sharedMask = -1;
        int[] starts = runs.getStarts();
        for (int run = 0; run < runs.getCount(); run++) {
            int length = starts[run + 1] - starts[run];
            for (long mask = masksByValueId[valueIds[starts[run]]]; mask != 0; mask &= mask - 1) {
                int index = Long.numberOfTrailingZeros(mask);
                System.arraycopy(
                        RowSelector.Selection.listAllRows(),
                        starts[run],
                        selectedRows[index],
                        selectedCounts[index],
                        length);
                selectedCounts[index] += length;
            }
        }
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
