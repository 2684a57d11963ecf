package io.bullpen.runtime.keyed;

import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.expression.TimeGrid;
import io.bullpen.plan.expression.Window;
import io.bullpen.plan.expression.WindowGrid;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.TopRows;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs {@link TopRows}. It appends candidates, and a compaction sorts them and keeps the best of each key and pane. The last of a
 * full set becomes the key's <em>threshold</em>, so most later rows cost one comparison and are never copied.
 */
final class TopRowsOperator extends WholeKeyOperator {
    private static final int PANE = 1;
    private static final int FIRST_SORT_KEY = 2;
    private static final int NO_THRESHOLD = -1;

    private final WindowGrid windows;
    private final TimeGrid panes;
    private final boolean cumulative;
    private final RankFunction function;
    private final int limit;
    private final SortKey[] order;

    /** Rows have equal ranks if this many leading sort keys are equal. */
    private final int peerKeyCount;

    private final ColumnReader timeColumn;
    private final BoundColumns sortColumns;
    private final BoundColumns storedColumns;
    private final IntArrayList candidates = new IntArrayList();
    private final IntArrayList ranks = new IntArrayList();
    private final IntComparator rowOrder = this::compareRows;

    /** By key ID. It omits the keys that are newer than the last compaction. */
    private int[] thresholds = {};

    TopRowsOperator(TopRows plan, InputBinder input, BatchConsumer downstream) {
        List<SortKey> totalOrder = new ArrayList<>(plan.order());
        boolean latestFirst = plan.function().ranksLatestFirst(plan.order());
        totalOrder.add(new SortKey(PhysicalOperator.TIME, latestFirst, true));
        totalOrder.add(new SortKey(PhysicalOperator.SEQUENCE, latestFirst, true));
        List<Expression> sortValues =
                totalOrder.stream().map(SortKey::expression).toList();
        List<ColumnReference> columns = new ArrayList<>(List.of(createWordColumn("$pane")));
        sortValues.forEach(value -> columns.add(new ColumnReference("$sort" + columns.size(), value.type())));
        columns.addAll(plan.columns());
        super(plan.keys(), columns, input, downstream);
        windows = new WindowGrid(plan.window());
        panes = windows.getPanes();
        cumulative = plan.window().kind() == Window.Kind.CUMULATE;
        function = plan.function();
        limit = plan.limit();
        peerKeyCount = (function == RankFunction.ROW_NUMBER ? totalOrder : plan.order()).size();
        order = totalOrder.toArray(SortKey[]::new);
        timeColumn = input.bind(PhysicalOperator.TIME);
        sortColumns = new BoundColumns(sortValues, input);
        storedColumns = new BoundColumns(
                Stream.concat(sortValues.stream(), plan.columns().stream()).toList(), input);
        output.defineBounds(plan.windowStart(), plan.windowEnd());
        output.defineWords(plan.rowNumber(), index -> output.getTag(index) >> Integer.SIZE);
        output.defineWords(function.deriveColumn(plan.rowNumber()), index -> (int) output.getTag(index));
        for (ColumnReference column : plan.columns()) {
            int columnIndex = PANE + columns.indexOf(column);
            output.defineStored(column, () -> table.getVector(columnIndex));
        }
    }

    @Override
    boolean hasOneRowPerKey() {
        return false;
    }

    @Override
    void addRows(int[] keyIds, int rowCount) {
        long[] times = timeColumn.read().getWords();
        Vector[] sortValues = sortColumns.readVectors();
        candidates.clear();
        for (int row = 0; row < rowCount; ) {
            long pane = panes.getIndex(times[row]);
            long paneStartNanos = panes.getStartNanos(pane);
            long paneNanos = panes.getStartNanos(pane + 1) - paneStartNanos;
            long expiryNanos = panes.getStartNanos(windows.findLastEndIndex(pane));
            for (; row < rowCount && Long.compareUnsigned(times[row] - paneStartNanos, paneNanos) < 0; row++) {
                int threshold = keyIds[row] < thresholds.length ? thresholds[keyIds[row]] : NO_THRESHOLD;
                boolean isInAllWindows = threshold != NO_THRESHOLD
                        && getPane(threshold) <= pane
                        && table.getWord(EXPIRY, threshold) == expiryNanos;
                if (!isInAllWindows || !ranksAfter(sortValues, row, threshold)) {
                    int stored = table.addRow(keyIds[row]);
                    table.setWord(EXPIRY, stored, expiryNanos);
                    table.setWord(PANE, stored, pane);
                    candidates.add(row);
                }
            }
        }
        if (!candidates.isEmpty()) {
            Vector[] values = storedColumns.readVectors();
            for (int index = 0; index < values.length; index++) {
                table.copyToLastRows(values[index], candidates.elements(), candidates.size(), FIRST_SORT_KEY + index);
            }
        }
    }

    /** Returns the best rows of each key and pane, in the order of keys, panes and ranks. */
    @Override
    int[] listLiveRows() {
        int[] rows = super.listLiveRows();
        long openPane = panes.getIndex(emittedNanos);
        for (int row : rows) {
            // The ended panes of a CUMULATE period are in the same remaining windows as its open pane.
            if (cumulative && getPane(row) < openPane) {
                table.getVector(PANE).getWords()[row] = openPane;
            }
        }
        IntArrays.mergeSort(rows, (left, right) -> {
            int comparison = compareGroups(left, right);
            return comparison != 0 ? comparison : compareRows(left, right);
        });
        int keptCount = 0;
        for (int start = 0, end = 0; start < rows.length; start = end) {
            end = findGroupEnd(rows, start);
            System.arraycopy(rows, start, rows, keptCount, computeRanks(rows, start, end));
            keptCount += ranks.size();
        }
        return Arrays.copyOf(rows, keptCount);
    }

    @Override
    void retainRows(int[] rows) {
        super.retainRows(rows);
        thresholds = new int[table.getKeys().size()];
        Arrays.fill(thresholds, NO_THRESHOLD);
        int[] retained = IntStream.range(0, rows.length).toArray();
        for (int start = 0, end = 0; start < retained.length; start = end) {
            end = findGroupEnd(retained, start);
            int rowCount = computeRanks(retained, start, end);
            if ((function == RankFunction.DENSE_RANK ? ranks.topInt() : rowCount) >= limit) {
                thresholds[table.getKeyId(start)] = end - 1;
            }
        }
    }

    @Override
    long findNextEndNanos(int row) {
        return panes.getStartNanos(Math.max(getPane(row), panes.getIndex(emittedNanos)) + 1);
    }

    @Override
    void emitWindows(long limitNanos) {
        long emittedIndex = panes.getIndex(emittedNanos);
        long limitIndex = panes.getIndex(limitNanos);
        if (limitIndex == emittedIndex) {
            return;
        }
        retainRows(listLiveRows());
        for (int firstRow = 0, endRow = 0; firstRow < table.size(); firstRow = endRow) {
            while (endRow < table.size() && table.getKeyId(endRow) == table.getKeyId(firstRow)) {
                endRow++;
            }
            emitKey(firstRow, endRow, emittedIndex, limitIndex);
        }
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes() + ((long) thresholds.length + candidates.elements().length) * Integer.BYTES;
    }

    /** Ranks the best rows of the previous window with those that enter, unless one of the best has left. */
    private void emitKey(int firstRow, int endRow, long emittedIndex, long limitIndex) {
        candidates.clear();
        int oldestRow = firstRow;
        int nextRow = firstRow;
        long endIndex = emittedIndex;
        while (oldestRow < endRow && Math.max(endIndex, getPane(oldestRow)) < limitIndex) {
            endIndex = Math.max(endIndex, getPane(oldestRow)) + 1;
            for (; nextRow < endRow && getPane(nextRow) < endIndex; nextRow++) {
                candidates.add(nextRow);
            }
            if (getPane(oldestRow) != getPane(nextRow - 1)) {
                IntArrays.quickSort(candidates.elements(), 0, candidates.size(), rowOrder);
            }
            candidates.size(computeRanks(candidates.elements(), 0, candidates.size()));
            long startNanos = panes.getStartNanos(windows.findStartIndex(endIndex));
            long endNanos = panes.getStartNanos(endIndex);
            int oldestResult = endRow;
            for (int i = 0; i < candidates.size(); i++) {
                output.addResult(
                        candidates.getInt(i), startNanos, endNanos, ((i + 1L) << Integer.SIZE) | ranks.getInt(i));
                oldestResult = Math.min(oldestResult, candidates.getInt(i));
            }
            while (oldestRow < endRow && table.getWord(EXPIRY, oldestRow) <= endNanos) {
                oldestRow++;
            }
            if (oldestResult < oldestRow) {
                candidates.clear();
                nextRow = oldestRow;
            }
        }
    }

    /** Replaces {@link #ranks} by those of the sorted rows from {@code start} that are within the limit, and returns their number. */
    private int computeRanks(int[] rows, int start, int end) {
        ranks.clear();
        for (int i = start, rank = 1; i < end; i++) {
            if (i > start && compareRows(rows[i - 1], rows[i], peerKeyCount) != 0) {
                rank = function == RankFunction.DENSE_RANK ? rank + 1 : i - start + 1;
            }
            if (rank > limit) {
                break;
            }
            ranks.add(rank);
        }
        return ranks.size();
    }

    private int findGroupEnd(int[] rows, int start) {
        int end = start + 1;
        while (end < rows.length && compareGroups(rows[start], rows[end]) == 0) {
            end++;
        }
        return end;
    }

    private long getPane(int row) {
        return table.getWord(PANE, row);
    }

    private int compareGroups(int left, int right) {
        int comparison = Integer.compare(table.getKeyId(left), table.getKeyId(right));
        return comparison != 0 ? comparison : Long.compare(getPane(left), getPane(right));
    }

    private int compareRows(int left, int right) {
        return compareRows(left, right, order.length);
    }

    private int compareRows(int left, int right, int sortKeyCount) {
        int comparison = 0;
        for (int index = 0; comparison == 0 && index < sortKeyCount; index++) {
            comparison = compareWithStored(index, table.getVector(FIRST_SORT_KEY + index), left, right);
        }
        return comparison;
    }

    private boolean ranksAfter(Vector[] sortValues, int row, int storedRow) {
        int comparison = 0;
        for (int index = 0; comparison == 0 && index < peerKeyCount; index++) {
            comparison = compareWithStored(index, sortValues[index], row, storedRow);
        }
        return comparison > 0;
    }

    private int compareWithStored(int sortIndex, Vector values, int row, int storedRow) {
        Vector stored = table.getVector(FIRST_SORT_KEY + sortIndex);
        SortKey key = order[sortIndex];
        if ((values.getMark(row) | stored.getMark(storedRow)) != Vector.PRESENT) {
            int nullsLast = values.getMark(row) - stored.getMark(storedRow);
            return key.nullsFirst() ? -nullsLast : nullsLast;
        }
        int ascending = VectorRows.compareValues(values, row, stored, storedRow);
        return key.descending() ? -ascending : ascending;
    }
}
