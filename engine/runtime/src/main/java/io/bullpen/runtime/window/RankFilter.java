package io.bullpen.runtime.window;

import io.bullpen.data.ByteReader;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.Runs;
import io.bullpen.runtime.expression.RowFilter;
import io.bullpen.runtime.state.KeyTable;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs {@link PhysicalOperator.RankFilter}. A row's <em>score</em> is a word that is larger only if the row has a better
 * rank. Each partition has a heap of its best scores, and a row is removed if the heap is full of larger ones. Forgetting
 * the heaps only lets more rows pass, so they are neither saved nor allowed to grow.
 */
public final class RankFilter implements RowFilter {
    private static final int MAX_RETAINED_SCORES = 1 << 16;

    /** If a batch of at least this many rows loses less than a quarter of them, {@link #BYPASSED_BATCH_COUNT} batches pass untested. */
    private static final int MIN_SAMPLED_ROW_COUNT = 256;

    private static final int BYPASSED_BATCH_COUNT = 31;

    private final BatchScope scope;
    private final SortKey sortKey;
    private final int limit;
    private final boolean dropsOlderRows;
    private final long paneNanos;
    private final Vector paneIndexes = new Vector(PhysicalOperator.TIME.type());
    private final BoundColumns partitionColumns;
    private final ColumnReader sortColumn;
    private final KeyTable partitions;
    private final List<LongHeapPriorityQueue> heaps = new ArrayList<>();
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> rowBuffer;
    private final Supplier<int[]> partitionBuffer;
    private int scoreCount;
    private long timeNanos;
    private int remainingBypassCount;

    public RankFilter(PhysicalOperator.RankFilter plan, BatchScope scope) {
        this.scope = scope;
        sortKey = plan.sortKey();
        limit = plan.limit();
        // Such a filter has no warm-up after which it would remove more.
        dropsOlderRows = sortKey.descending() && sortKey.expression().equals(PhysicalOperator.TIME);
        paneNanos = plan.paneNanos();
        List<Expression> keys = Stream.concat(Stream.of(PhysicalOperator.TIME), plan.keys().stream())
                .toList();
        partitionColumns = new BoundColumns(keys, scope);
        sortColumn = scope.bind(sortKey.expression());
        partitions = new KeyTable(keys.stream().map(Expression::type).toList());
        borrower = scope.getPool().createBorrower();
        rowBuffer = borrower.bindIndexArray();
        partitionBuffer = borrower.bindIndexArray();
    }

    /** Adds the whole batch to the heaps before it keeps a row, so ascending scores pass only once per batch. */
    @Override
    public void filterRows(RowMask mask) {
        if (remainingBypassCount > 0) {
            remainingBypassCount--;
            return;
        }
        int[] partitionIds = findPartitions();
        Vector values = sortColumn.read();
        int[] rows = rowBuffer.get();
        int rowCount = mask.countRows();
        mask.listRows(rows);
        int candidateCount = 0;
        for (int i = 0; i < rowCount; i++) {
            LongHeapPriorityQueue heap = heaps.get(partitionIds[rows[i]]);
            long score = computeScore(sortKey, values, rows[i]);
            if (canBeWithinLimit(heap, score)) {
                addScore(heap, score);
                rows[candidateCount++] = rows[i];
            }
        }

        long[] maskWords = mask.getWords();
        mask.clear();
        for (int i = 0; i < candidateCount; i++) {
            int row = rows[i];
            if (canBeWithinLimit(heaps.get(partitionIds[row]), computeScore(sortKey, values, row))) {
                maskWords[row / Long.SIZE] |= 1L << row;
            }
        }
        if (dropsOlderRows && rowCount >= MIN_SAMPLED_ROW_COUNT && mask.countRows() > rowCount - rowCount / 4) {
            remainingBypassCount = BYPASSED_BATCH_COUNT;
        }
        borrower.returnBuffers();
    }

    private int[] findPartitions() {
        Vector[] keys = partitionColumns.readVectors();
        if (paneNanos > 1) {
            keys[0] = computePaneIndexes(keys[0].getWords());
        }
        long batchTimeNanos = keys[0].getWords()[0];
        if (batchTimeNanos != timeNanos || Math.max(scoreCount, heaps.size()) > MAX_RETAINED_SCORES) {
            timeNanos = batchTimeNanos;
            partitions.clear();
            heaps.clear();
            scoreCount = 0;
        }

        int rowCount = scope.getRowCount();
        int[] partitionIds = partitionBuffer.get();
        if (Arrays.stream(keys)
                .allMatch(key -> key.isPlain() && Runs.findRunEnd(key.getWords(), 0, rowCount) == rowCount)) {
            partitions.internKeys(keys, 1, partitionIds);
            Arrays.fill(partitionIds, 1, rowCount, partitionIds[0]);
        } else {
            partitions.internKeys(keys, rowCount, partitionIds);
        }
        while (heaps.size() < partitions.size()) {
            heaps.add(new LongHeapPriorityQueue());
        }
        return partitionIds;
    }

    private Vector computePaneIndexes(long[] times) {
        paneIndexes.reset(scope.getRowCount());
        long[] indexes = paneIndexes.getWords();
        long index = 0;
        for (int row = 0; row < scope.getRowCount(); row++) {
            if (Long.compareUnsigned(times[row] - index * paneNanos, paneNanos) >= 0) {
                index = Math.floorDiv(times[row], paneNanos);
            }
            indexes[row] = index;
        }
        return paneIndexes;
    }

    private boolean canBeWithinLimit(LongHeapPriorityQueue heap, long score) {
        return heap.size() < limit || score >= heap.firstLong();
    }

    private void addScore(LongHeapPriorityQueue heap, long score) {
        if (heap.size() < limit) {
            scoreCount++;
        } else {
            heap.dequeueLong();
        }
        heap.enqueue(score);
    }

    /** NULL, and a decimal beyond 64 bits, tie with the extreme values of a word. So do strings with equal first bytes. */
    public static long computeScore(SortKey sortKey, Vector values, int row) {
        if (values.getMark(row) != Vector.PRESENT) {
            return sortKey.nullsFirst() ? Long.MAX_VALUE : Long.MIN_VALUE;
        }
        long word = values.getWords()[row];
        if (values.getType().kind() == TypeKind.DOUBLE) {
            word ^= (word >> 63) & Long.MAX_VALUE;
        } else if (values.getType().kind() == TypeKind.VARCHAR) {
            StringDictionary dictionary = values.getDictionary();
            int length = Math.min(dictionary.getLength((int) word), Long.BYTES - 1);
            long prefix = ByteReader.getPartialLong(dictionary.getBytes(), dictionary.getOffset((int) word), length);
            word = Long.reverseBytes(prefix) ^ Long.MIN_VALUE;
        } else if (values.isWide() && values.getHighWord(row) != word >> 63) {
            word = values.getHighWord(row) < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        return sortKey.descending() ? word : ~word;
    }
}
