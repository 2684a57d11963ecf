package io.bullpen.exchange;

import io.bullpen.data.Position;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the rows of a lane by time, once for all {@link KeySorter}s of a channel. Source rows with equal times are ordered by
 * sequence. Window results are ordered by their first tie breaker if that has words, and compared only if they also have one key.
 */
final class TimeSorter {
    private final ReceivedRows received;
    private final WordSorter sorter;
    private final Vector times;

    /** Is null if there are tie breakers. */
    private final @Nullable Vector sequences;

    private final List<TieBreaker> tieBreakers;
    private final Set<Lane> sortedLanes = EnumSet.noneOf(Lane.class);
    private int[] order = {};

    /** The {@link TieBreaker#computeOrderedWords} of the first tie breaker, if it has them in this step. */
    private long @Nullable [] tieWords;

    TimeSorter(ReceivedRows received, WordSorter sorter, List<SortKey> sortKeys, Function<Expression, Vector> columns) {
        this.received = received;
        this.sorter = sorter;
        times = columns.apply(PhysicalOperator.TIME);
        sequences = sortKeys.isEmpty() ? columns.apply(PhysicalOperator.SEQUENCE) : null;
        tieBreakers = sortKeys.stream()
                .map(key -> new TieBreaker(key, columns.apply(key.expression())))
                .toList();
    }

    long getBufferBytes() {
        return (long) order.length * Integer.BYTES;
    }

    /** Follows the loading of a step's rows. */
    void beginStep() {
        sortedLanes.clear();
        order = IntArrays.grow(order, received.getRowCount(), 0);
        tieWords = !tieBreakers.isEmpty() && tieBreakers.getFirst().hasOrderedWords()
                ? tieBreakers.getFirst().computeOrderedWords(received.getRowCount())
                : null;
    }

    /** Returns a read-only array that lists the sorted rows of {@code lane} in that lane's range. */
    int[] sortRows(Lane lane) {
        if (sortedLanes.add(lane)) {
            int start = received.getStart(lane);
            int end = received.getEnd(lane);
            long[] minorWords = sequences == null ? tieWords : sequences.getWords();
            if (sequences == null || !tryConcatenateRuns(sequences.getWords(), start, end)) {
                listRows(start, end, start);
                if (minorWords != null) {
                    sorter.sortRows(minorWords, order, start, end);
                }
            }
            sorter.sortRows(times.getWords(), order, start, end);
        }
        return order;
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
        return times.getWords()[left] == times.getWords()[right]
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
    private boolean tryConcatenateRuns(long[] words, int start, int end) {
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
