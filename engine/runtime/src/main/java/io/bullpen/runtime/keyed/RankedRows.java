package io.bullpen.runtime.keyed;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.runtime.state.RecordBytes;
import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;

/**
 * A copy of some rows of one key of a {@link TopRowsOperator}, which it sorts and prunes. A row is the index of its first byte.
 *
 * <pre>
 * row: | byte count: int32 | byte count of the order: int32 | pane: int64 | score: int64 |
 *      | order, then time and sequence, as by SortKeyEncoder | columns, as by RowFormat |
 * </pre>
 *
 * A row with a lower <em>score</em> ranks after one with a higher, so most comparisons read nothing else.
 */
final class RankedRows {
    static final int PANE = 8;
    static final int SCORE = 16;
    static final int NONE = -1;
    private static final int ORDER_BYTE_COUNT = 4;
    private static final int ORDER = 24;
    private static final int POSITION_BYTES = 2 * Long.BYTES;
    private static final int MAX_KEPT_BYTES = 1 << 20;

    private final RankFunction function;
    private final int limit;

    /** The latest panes of the rows before the one that {@link #pruneRows} examines. */
    private final LongHeapPriorityQueue dominators = new LongHeapPriorityQueue();

    private final IntComparator pendingOrder = (left, right) ->
            getPane(left) == getPane(right) ? compareRows(left, right) : Long.compare(getPane(left), getPane(right));

    private ByteWriter bytes = new ByteWriter();

    RankedRows(RankFunction function, int limit) {
        this.function = function;
        this.limit = limit;
    }

    /** Begins a row in the empty {@code target}. The caller appends the order, calls {@link #finishOrder}, and appends the rest. */
    static void beginRow(long pane, long score, ByteWriter target) {
        target.writeLong(0);
        target.writeLong(pane);
        target.writeLong(score);
    }

    static void finishOrder(ByteWriter target) {
        ByteWriter.putInt(target.getArray(), ORDER_BYTE_COUNT, target.getLength() - ORDER);
    }

    static void finishRow(ByteWriter target) {
        ByteWriter.putInt(target.getArray(), 0, target.getLength());
    }

    /** Returns true if {@code row}, which may still lack its columns, has a worse rank than the stored row at {@code address}. */
    boolean ranksAfter(byte[] row, long address) {
        int byteCount = countPeerBytes(ByteReader.getInt(row, ORDER_BYTE_COUNT));
        int difference = 0;
        for (int i = 0; i < byteCount && difference == 0; i++) {
            difference = Byte.compareUnsigned(row[ORDER + i], Memory.getByte(address + ORDER + i));
        }
        return difference > 0;
    }

    void clear() {
        bytes = bytes.getLength() > MAX_KEPT_BYTES ? new ByteWriter() : bytes;
        bytes.setLength(0);
    }

    /** Copies the rows in {@code byteCount} bytes from {@code address}, and makes them the elements of {@code rows}. */
    void loadRows(long address, int byteCount, IntArrayList rows) {
        rows.clear();
        for (int row = RecordBytes.appendBytes(address, byteCount, bytes);
                row < bytes.getLength();
                row += getByteCount(row)) {
            rows.add(row);
        }
    }

    /** Appends the rows at [start, end) of {@code rows} to {@code target}. Returns the index there of {@code markedRow}, or NONE. */
    int writeRows(IntArrayList rows, int start, int end, int markedRow, ByteWriter target) {
        int markedIndex = NONE;
        for (int i = start; i < end; i++) {
            int row = rows.getInt(i);
            markedIndex = row == markedRow ? target.getLength() : markedIndex;
            target.writeBytes(bytes.getArray(), row, getByteCount(row));
        }
        return markedIndex;
    }

    byte[] getBytes() {
        return bytes.getArray();
    }

    long getPane(int row) {
        return ByteReader.getLong(bytes.getArray(), row + PANE);
    }

    int getColumnStart(int row) {
        return row + ORDER + getOrderBytes(row) + POSITION_BYTES;
    }

    int getEnd(int row) {
        return row + getByteCount(row);
    }

    /**
     * Sorts {@code rows} by pane and rank, and keeps those within the limit of their pane. Returns the last row of the latest pane that
     * has reached the limit, or NONE.
     */
    int sortPendingRows(IntArrayList rows) {
        int[] elements = rows.elements();
        IntArrays.quickSort(elements, 0, rows.size(), pendingOrder);
        int threshold = NONE;
        int keptCount = 0;
        for (int start = 0, end; start < rows.size(); start = end) {
            end = findPaneEnd(rows, start);
            keptCount = pruneRows(elements, start, end, keptCount, /* sliding= */ false);
            threshold = hasReachedLimit() ? elements[keptCount - 1] : threshold;
        }
        rows.size(keptCount);
        return threshold;
    }

    /** Returns the index after the elements from {@code start} that have one pane. */
    int findPaneEnd(IntArrayList rows, int start) {
        int end = start + 1;
        while (end < rows.size() && getPane(rows.getInt(end)) == getPane(rows.getInt(start))) {
            end++;
        }
        return end;
    }

    /** Merges the elements at [start, end) of {@code added} into {@code rows}, from the worst, and prunes those. Both are sorted. */
    void mergeRows(IntArrayList rows, IntArrayList added, int start, int end, boolean sliding) {
        int remaining = rows.size();
        rows.size(remaining + end - start);
        int[] elements = rows.elements();
        for (int next = end; next > start; ) {
            int index = remaining + next - start - 1;
            elements[index] = remaining > 0 && compareRows(elements[remaining - 1], added.getInt(next - 1)) > 0
                    ? elements[--remaining]
                    : added.getInt(--next);
        }
        rows.size(pruneRows(elements, 0, rows.size(), 0, sliding));
    }

    /** Returns true if the rows that were last pruned leave no rank for a row after them. */
    boolean hasReachedLimit() {
        return dominators.size() >= limit;
    }

    /** Returns the rank of the element at {@code index} of the sorted {@code rows}, whose predecessor has {@code previousRank}. */
    int computeRank(IntArrayList rows, int index, int previousRank) {
        if (index > 0 && arePeers(rows.getInt(index - 1), rows.getInt(index))) {
            return previousRank;
        }
        return function == RankFunction.DENSE_RANK ? previousRank + 1 : index + 1;
    }

    long getRetainedBytes() {
        return bytes.getArray().length;
    }

    /**
     * Moves the sorted rows at [start, end) that can still be within the limit to {@code target} onward, and returns their end. A row
     * <em>dominates</em> the worse ones, unless the windows are {@code sliding} and its pane leaves them earlier.
     */
    private int pruneRows(int[] rows, int start, int end, int target, boolean sliding) {
        dominators.clear();
        int keptEnd = target;
        for (int i = start; i < end && (sliding || !hasReachedLimit()); ) {
            int first = rows[i];
            int firstKept = keptEnd;
            do {
                if (!hasReachedLimit() || dominators.firstLong() < getPane(rows[i])) {
                    rows[keptEnd++] = rows[i];
                }
            } while (++i < end && arePeers(first, rows[i]));
            addDominators(rows, firstKept, keptEnd);
        }
        return keptEnd;
    }

    /** Peers share one dense rank, for as long as the latest of them stays. */
    private void addDominators(int[] peers, int start, int end) {
        long latestPane = Long.MIN_VALUE;
        for (int i = start; i < end; i++) {
            latestPane = Math.max(latestPane, getPane(peers[i]));
            if (function != RankFunction.DENSE_RANK || i == end - 1) {
                dominators.enqueue(function == RankFunction.DENSE_RANK ? latestPane : getPane(peers[i]));
                if (dominators.size() > limit) {
                    dominators.dequeueLong();
                }
            }
        }
    }

    private boolean arePeers(int left, int right) {
        return function != RankFunction.ROW_NUMBER && compareRows(left, right, 0) == 0;
    }

    private int compareRows(int left, int right) {
        return compareRows(left, right, POSITION_BYTES);
    }

    private int compareRows(int left, int right, int positionBytes) {
        byte[] array = bytes.getArray();
        long leftScore = ByteReader.getLong(array, left + SCORE);
        long rightScore = ByteReader.getLong(array, right + SCORE);
        if (leftScore != rightScore) {
            return leftScore > rightScore ? -1 : 1;
        }
        return Arrays.compareUnsigned(
                array,
                left + ORDER,
                left + ORDER + getOrderBytes(left) + positionBytes,
                array,
                right + ORDER,
                right + ORDER + getOrderBytes(right) + positionBytes);
    }

    private int countPeerBytes(int orderBytes) {
        return function == RankFunction.ROW_NUMBER ? orderBytes + POSITION_BYTES : orderBytes;
    }

    private int getOrderBytes(int row) {
        return ByteReader.getInt(bytes.getArray(), row + ORDER_BYTE_COUNT);
    }

    private int getByteCount(int row) {
        return ByteReader.getInt(bytes.getArray(), row);
    }
}
