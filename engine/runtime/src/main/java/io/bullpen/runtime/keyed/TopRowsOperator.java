package io.bullpen.runtime.keyed;

import static io.bullpen.runtime.keyed.RankedRows.NONE;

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
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs {@link TopRows}. It appends candidates, and a compaction sorts them and keeps the best of each key and pane. The last of a
 * full set becomes the key's <em>threshold</em>, so most later rows cost one comparison and are never copied.
 *
 * <p>A row is <em>pending</em> until its pane ends, and then joins its key's list in {@link RankedRows}. A window's results are the
 * start of that list. Later panes dominate the worse rows of earlier ones, and a row leaves when it has {@code limit} dominators. So a
 * slide costs its new rows and its results, and a list of n panes in random order has about {@code limit * ln(n)} rows.
 */
final class TopRowsOperator extends WholeKeyOperator {
    private static final int PANE = 1;
    private static final int FIRST_SORT_KEY = 2;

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
    private final IntComparator pendingOrder = (left, right) ->
            getPane(left) == getPane(right) ? compareRows(left, right) : Long.compare(getPane(left), getPane(right));

    private RankedRows ranked = new RankedRows();

    /** The pending rows are these, and all rows from {@code firstUnsortedRow}. */
    private IntArrayList sortedPendingRows = new IntArrayList();

    private int firstUnsortedRow;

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
                int threshold = keyIds[row] < thresholds.length ? thresholds[keyIds[row]] : NONE;
                boolean isInAllWindows = threshold != NONE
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

    /** Lists each key's ranked rows, and then its pending ones. */
    @Override
    int[] listLiveRows() {
        sortPendingRows();
        var rows = new IntArrayList(ranked.size() + sortedPendingRows.size());
        for (int keyId = 0, next = 0; keyId < table.getKeys().size(); keyId++) {
            for (int row = ranked.getBest(keyId); row != NONE; row = ranked.getWorse(row)) {
                if (isLive(row)) {
                    rows.add(row);
                }
            }
            for (int end = findKeyEnd(keyId, next); next < end; next++) {
                rows.add(sortedPendingRows.getInt(next));
            }
        }
        return rows.toIntArray();
    }

    @Override
    void retainRows(int[] rows) {
        super.retainRows(rows);
        RankedRows previous = ranked;
        ranked = new RankedRows();
        ranked.reserveCapacity(table.getKeys().size(), rows.length);
        sortedPendingRows = new IntArrayList();
        firstUnsortedRow = rows.length;
        for (int row = 0; row < rows.length; row++) {
            int dominatorCount = previous.getDominatorCount(rows[row]);
            if (dominatorCount == NONE) {
                sortedPendingRows.add(row);
            } else {
                ranked.insertRow(table.getKeyId(row), ranked.getWorst(table.getKeyId(row)), row, dominatorCount);
            }
        }
        thresholds = new int[table.getKeys().size()];
        for (int keyId = 0; keyId < thresholds.length; keyId++) {
            thresholds[keyId] = NONE;
            if (cumulative) {
                listBestRows(keyId, emittedNanos);
                updateThreshold(candidates.elements(), 0);
            }
        }
        int[] pending = sortedPendingRows.elements();
        for (int start = 0, end = 0; start < sortedPendingRows.size(); start = end) {
            end = findGroupEnd(pending, start, sortedPendingRows.size());
            computeRanks(pending, start, end);
            updateThreshold(pending, start);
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
        sortPendingRows();
        if (table.size() > 2L * (ranked.size() + sortedPendingRows.size())) {
            retainRows(listLiveRows());
        }
        var remainingRows = new IntArrayList();
        for (int keyId = 0, start = 0, end = 0; keyId < table.getKeys().size(); keyId++, start = end) {
            end = findKeyEnd(keyId, start);
            int next = emitKey(keyId, start, end, emittedIndex, limitIndex);
            remainingRows.addElements(remainingRows.size(), sortedPendingRows.elements(), next, end - next);
        }
        sortedPendingRows = remainingRows;
    }

    @Override
    public long getRetainedBytes() {
        return super.getRetainedBytes()
                + ranked.getRetainedBytes()
                + ((long) thresholds.length + candidates.elements().length + sortedPendingRows.elements().length)
                        * Integer.BYTES;
    }

    /** Keeps the best pending rows of each key and pane, in the order of keys, panes and ranks. */
    private void sortPendingRows() {
        int keyCount = table.getKeys().size();
        ranked.reserveCapacity(keyCount, table.size());
        int[] unsorted = IntStream.concat(
                        sortedPendingRows.intStream(), IntStream.range(firstUnsortedRow, table.size()))
                .filter(this::isLive)
                .toArray();
        int[] ends = new int[keyCount + 1];
        for (int row : unsorted) {
            ends[table.getKeyId(row) + 1]++;
        }
        for (int keyId = 0; keyId < keyCount; keyId++) {
            ends[keyId + 1] += ends[keyId];
        }
        int[] rows = new int[unsorted.length];
        for (int row : unsorted) {
            rows[ends[table.getKeyId(row)]++] = row;
        }
        int keptCount = 0;
        for (int keyId = 0, start = 0; keyId < keyCount; keyId++) {
            IntArrays.quickSort(rows, start, ends[keyId], pendingOrder);
            while (start < ends[keyId]) {
                int end = findGroupEnd(rows, start, ends[keyId]);
                System.arraycopy(rows, start, rows, keptCount, computeRanks(rows, start, end));
                keptCount += ranks.size();
                start = end;
            }
        }
        sortedPendingRows = IntArrayList.wrap(rows, keptCount);
        firstUnsortedRow = table.size();
    }

    /** Emits the windows of a key whose pending rows are at [start, end), and returns the index of the first that stays pending. */
    private int emitKey(int keyId, int start, int end, long emittedIndex, long limitIndex) {
        int[] pending = sortedPendingRows.elements();
        int next = start;
        long endIndex = emittedIndex;
        while (next < end || ranked.getBest(keyId) != NONE) {
            endIndex = ranked.getBest(keyId) == NONE ? Math.max(endIndex, getPane(pending[next])) : endIndex;
            if (endIndex++ >= limitIndex) {
                break;
            }
            while (next < end && getPane(pending[next]) < endIndex) {
                next = rankPane(keyId, pending, next, findGroupEnd(pending, next, end));
            }
            emitWindow(keyId, panes.getStartNanos(windows.findStartIndex(endIndex)), panes.getStartNanos(endIndex));
        }
        return next;
    }

    /**
     * Merges the sorted rows of a pane into the list, and returns {@code end}. It starts at the worst row, so each row that it passes
     * gains a dominator.
     */
    private int rankPane(int keyId, int[] rows, int start, int end) {
        int remainingCount = computeRanks(rows, start, end);
        int row = ranked.getWorst(keyId);
        while (remainingCount > 0) {
            int newRow = rows[start + remainingCount - 1];
            int newRank = ranks.getInt(remainingCount - 1);
            if (row == NONE || compareRows(row, newRow) < 0) {
                ranked.insertRow(keyId, row, newRow, newRank - 1);
                remainingCount--;
                continue;
            }
            boolean peers = compareRows(row, newRow, peerKeyCount) == 0;
            // Dense ranks count values, and those of different panes may be equal.
            int dominatorCount = function == RankFunction.DENSE_RANK
                    ? Math.max(ranked.getDominatorCount(row), peers ? newRank - 1 : newRank)
                    : ranked.getDominatorCount(row) + (peers ? newRank - 1 : remainingCount);
            if (dominatorCount < limit) {
                ranked.setDominatorCount(row, dominatorCount);
            } else {
                ranked.removeRow(keyId, row);
            }
            row = ranked.getBetter(row);
        }
        return end;
    }

    private void emitWindow(int keyId, long startNanos, long endNanos) {
        listBestRows(keyId, endNanos - 1);
        if (cumulative && !candidates.isEmpty()) {
            // All rows of a period expire together, so those beyond the limit never return.
            while (ranked.getWorst(keyId) != candidates.topInt()) {
                ranked.removeRow(keyId, ranked.getWorst(keyId));
            }
            updateThreshold(candidates.elements(), 0);
        }
        for (int i = 0; i < candidates.size(); i++) {
            int row = candidates.getInt(i);
            output.addResult(row, startNanos, endNanos, ((i + 1L) << Integer.SIZE) | ranks.getInt(i));
            if (table.getWord(EXPIRY, row) <= endNanos) {
                ranked.removeRow(keyId, row);
            }
        }
    }

    /** Sets {@link #candidates} and {@link #ranks} to the rows within the limit, and removes those that expire by {@code timeNanos}. */
    private void listBestRows(int keyId, long timeNanos) {
        candidates.clear();
        ranks.clear();
        for (int row = ranked.getBest(keyId); row != NONE; row = ranked.getWorse(row)) {
            if (table.getWord(EXPIRY, row) <= timeNanos) {
                ranked.removeRow(keyId, row);
            } else if (tryAddRank(candidates.isEmpty() ? NONE : candidates.topInt(), row)) {
                candidates.add(row);
            } else {
                return;
            }
        }
    }

    /** Makes the last of the rows from {@code start} that have {@link #ranks} the threshold of its key, if they are a full set. */
    private void updateThreshold(int[] rows, int start) {
        if (!ranks.isEmpty() && (function == RankFunction.DENSE_RANK ? ranks.topInt() : ranks.size()) >= limit) {
            int keyId = table.getKeyId(rows[start]);
            if (keyId < thresholds.length) {
                thresholds[keyId] = rows[start + ranks.size() - 1];
            }
        }
    }

    /** Replaces {@link #ranks} by those of the sorted rows from {@code start} that are within the limit, and returns their number. */
    private int computeRanks(int[] rows, int start, int end) {
        ranks.clear();
        int i = start;
        while (i < end && tryAddRank(i == start ? NONE : rows[i - 1], rows[i])) {
            i++;
        }
        return ranks.size();
    }

    /** Appends the rank of {@code row}, which follows {@code previousRow}, unless it exceeds the limit. */
    private boolean tryAddRank(int previousRow, int row) {
        int rank = ranks.size() + 1;
        if (previousRow != NONE) {
            if (compareRows(previousRow, row, peerKeyCount) == 0) {
                rank = ranks.topInt();
            } else if (function == RankFunction.DENSE_RANK) {
                rank = ranks.topInt() + 1;
            }
        }
        return rank <= limit && ranks.add(rank);
    }

    /** Returns the index after the rows of {@code keyId} in {@link #sortedPendingRows}, which begin at {@code start} if there are any. */
    private int findKeyEnd(int keyId, int start) {
        int end = start;
        while (end < sortedPendingRows.size() && table.getKeyId(sortedPendingRows.getInt(end)) == keyId) {
            end++;
        }
        return end;
    }

    /** Returns the index after the rows from {@code start} that have one key and pane, or {@code maxEnd}. */
    private int findGroupEnd(int[] rows, int start, int maxEnd) {
        int end = start + 1;
        while (end < maxEnd
                && table.getKeyId(rows[start]) == table.getKeyId(rows[end])
                && getPane(rows[start]) == getPane(rows[end])) {
            end++;
        }
        return end;
    }

    private long getPane(int row) {
        return table.getWord(PANE, row);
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
