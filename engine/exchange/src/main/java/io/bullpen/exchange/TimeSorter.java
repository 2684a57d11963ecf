package io.bullpen.exchange;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows of each lane by time, once for all {@link RowOrder}s of a channel. Source rows with equal times are ordered by
 * sequence. Window results are ordered by their first tie breaker if that has words, and compared only if they also have one key.
 */
final class TimeSorter {
    private final SortColumn times;

    /** Is null if there are tie breakers. */
    private final @Nullable SortColumn sequences;

    private final List<SortColumn> tieColumns;
    private final List<TieBreaker> tieBreakers = new ArrayList<>();
    private int[] order = {};

    /** The {@link TieBreaker#computeOrderedWords} of the first tie breaker, if it has them in this step. */
    private long @Nullable [] tieWords;

    TimeSorter(List<SortKey> sortKeys, Function<Expression, SortColumn> columns) {
        times = columns.apply(PhysicalOperator.TIME);
        sequences = sortKeys.isEmpty() ? columns.apply(PhysicalOperator.SEQUENCE) : null;
        tieColumns = sortKeys.stream().map(SortKey::expression).map(columns).toList();
        for (int index = 0; index < sortKeys.size(); index++) {
            tieBreakers.add(
                    new TieBreaker(sortKeys.get(index), tieColumns.get(index).getRows()));
        }
    }

    long getBufferBytes() {
        return (long) order.length * Integer.BYTES
                + times.getRows().getArrayBytes()
                + tieColumns.stream()
                        .mapToLong(column -> column.getRows().getArrayBytes())
                        .sum();
    }

    /** Returns a read-only array that lists the sorted rows of each lane in that lane's range. */
    int[] getOrder() {
        return order;
    }

    /** Sorts each of {@code lanes}, and may overwrite {@code scratch}. */
    void sortRows(ReceivedRows received, Set<Lane> lanes, Vector scratch, WordSorter sorter) {
        int rowCount = received.getRowCount();
        order = IntArrays.grow(order, rowCount, 0);
        if (sequences == null) {
            tieColumns.forEach(column -> column.readRows(received, 0, rowCount));
            TieBreaker first = tieBreakers.getFirst();
            tieWords = first.hasOrderedWords() ? first.computeOrderedWords(rowCount) : null;
        } else {
            received.readColumn(sequences.getIndex(), 0, rowCount, scratch);
        }
        long[] minorWords = sequences == null ? tieWords : scratch.getWords();
        for (Lane lane : lanes) {
            int start = received.getStart(lane);
            int end = received.getEnd(lane);
            if (sequences == null || !tryConcatenateRuns(scratch.getWords(), start, end, sorter)) {
                listRows(start, end, start);
                if (minorWords != null) {
                    sorter.sortRows(minorWords, order, start, end);
                }
            }
        }
        Vector timeRows = sequences == null ? times.getRows() : scratch;
        received.readColumn(times.getIndex(), 0, rowCount, timeRows);
        lanes.forEach(
                lane -> sorter.sortRows(timeRows.getWords(), order, received.getStart(lane), received.getEnd(lane)));
    }

    /** Completes the order of {@code [start, end)} of {@code rows}, which have been grouped by {@code keyIds} after {@link #sortRows}. */
    void resolveTies(int[] rows, int start, int end, int[] keyIds) {
        for (int first = start, next = start; !tieBreakers.isEmpty() && first < end; first = next) {
            while (next < end && keyIds[rows[next]] == keyIds[rows[first]] && areTied(rows[next], rows[first])) {
                next++;
            }
            if (next - first > 1) {
                int[] tiedRows = IntArrays.copy(rows, first, next - first);
                IntArrays.mergeSort(tiedRows, this::compareTiedRows);
                System.arraycopy(tiedRows, 0, rows, first, tiedRows.length);
            }
        }
    }

    private boolean areTied(int left, int right) {
        return times.getRows().getWords()[left] == times.getRows().getWords()[right]
                && (tieWords == null || tieWords[left] == tieWords[right]);
    }

    private int compareTiedRows(int left, int right) {
        int result = 0;
        for (int i = 0; result == 0 && i < tieBreakers.size(); i++) {
            result = tieBreakers.get(i).compare(left, right);
        }
        return result;
    }

    /**
     * Source rows arrive in runs of one partition with ascending offsets, so ordering the runs orders the rows by sequence. Returns
     * false if two runs overlap.
     */
    private boolean tryConcatenateRuns(long[] words, int start, int end, WordSorter sorter) {
        IntArrayList starts = new IntArrayList();
        LongArrayList firstWords = new LongArrayList();
        for (int row = start; row < end; row = findRunEnd(words, row, end)) {
            starts.add(row);
            firstWords.add(words[row]);
        }
        starts.add(end);
        int[] runs = IntStream.range(0, firstWords.size()).toArray();
        sorter.sortRows(firstWords.elements(), runs, 0, runs.length);
        int index = start;
        for (int run : runs) {
            if (index > start && firstWords.getLong(run) <= words[order[index - 1]]) {
                return false;
            }
            listRows(starts.getInt(run), starts.getInt(run + 1), index);
            index += starts.getInt(run + 1) - starts.getInt(run);
        }
        return true;
    }

    private static int findRunEnd(long[] words, int start, int end) {
        long lastOfPartition = words[start] | ((1L << Position.OFFSET_BITS) - 1);
        int row = start + 1;
        while (row < end && words[row] > words[row - 1] && words[row] <= lastOfPartition) {
            row++;
        }
        return row;
    }

    private void listRows(int startRow, int endRow, int firstIndex) {
        int[] rows = order;
        int offset = startRow - firstIndex;
        for (int index = firstIndex; index < endRow - offset; index++) {
            rows[index] = index + offset;
        }
    }
}
