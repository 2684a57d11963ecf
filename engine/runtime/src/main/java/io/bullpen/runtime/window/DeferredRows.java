package io.bullpen.runtime.window;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.state.KeyTable;
import io.bullpen.runtime.tile.TileRuns;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of rare keys that the windows of one scope have yet to aggregate. A group per key and window would take many times the
 * memory of those rows, and a cache miss per row and window. So a row is stored once, in the <em>bucket</em> of its key ID, with a bit
 * for each <em>slot</em> that selects it. A slot is one pane of one window, which later reads one bucket at a time.
 */
final class DeferredRows {
    /** The groups of a bucket fit the L2 cache. Frequent keys tend to appear first, so the rows of bucket 0 are not deferred. */
    static final int BUCKET_BITS = 12;

    private final BatchScope scope;
    private final Supplier<int[]> keyIds;
    private final Supplier<RowMask> rareRows;
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> rowBuffer;
    private final Supplier<int[]> sortedRowBuffer;
    private final Map<Expression, Integer> indexesByColumn = new HashMap<>();
    private final List<ColumnReader> readers = new ArrayList<>();
    private final BitSet usedSlots = new BitSet();
    private final List<List<DeferredChunk>> buckets = new ArrayList<>();
    private final Deque<DeferredChunk> freeChunks = new ArrayDeque<>();
    private final RowMask takenRows = new RowMask();
    private int[] bucketEnds = {};
    private int candidateCount;
    private int userCount;
    private long chunkBytes;
    private long appendedBytes;
    private @Nullable BitSet markedKeyIds;
    // What the slots have selected in the current batch, until it is appended.
    private final RowMask selectedRows = new RowMask();
    private SlotMasks[] slotMasks = {};
    private @Nullable Vector[] selectedColumns = {};
    private boolean hasSelectedRows;

    private DeferredRows(BatchScope scope, List<Expression> keys, KeyTable table) {
        this.scope = scope;
        TileRuns runs = TileRuns.shareIn(scope, keys);
        keyIds = () -> runs.readRowKeyIds(table);
        RowMask mask = new RowMask();
        rareRows = scope.cachePerBatch(() -> {
            mask.selectAll(scope.getRowCount());
            MaskKernels.keepGreater(keyIds.get(), (1 << BUCKET_BITS) - 1, /* expected= */ true, mask);
            return mask;
        });
        borrower = scope.getPool().createBorrower();
        rowBuffer = borrower.bindIndexArray();
        sortedRowBuffer = borrower.bindIndexArray();
    }

    static DeferredRows shareIn(BatchScope scope, List<Expression> keys, KeyTable table) {
        return scope.share(List.of(DeferredRows.class, keys, table), () -> new DeferredRows(scope, keys, table));
    }

    /** Returns the index of {@code column}, which the scope has bound, among those of a chunk. */
    int addColumn(Expression column) {
        return indexesByColumn.computeIfAbsent(column, _ -> {
            readers.add(scope.bind(column));
            selectedColumns = Arrays.copyOf(selectedColumns, readers.size());
            return readers.size() - 1;
        });
    }

    /** Counts a further window that has many groups. */
    void addCandidate() {
        candidateCount++;
    }

    int countCandidates() {
        return candidateCount;
    }

    int countUsers() {
        return userCount;
    }

    /** Changes the number of windows that share the memory. */
    void addUsers(int change) {
        userCount += change;
        if (userCount == 0) {
            releaseFreeChunks();
        }
    }

    int allocateSlot() {
        int slot = usedSlots.nextClearBit(0);
        usedSlots.set(slot);
        if (slot / Long.SIZE == slotMasks.length) {
            slotMasks = Arrays.copyOf(slotMasks, slotMasks.length + 1);
            slotMasks[slot / Long.SIZE] = new SlotMasks();
        }
        return slot;
    }

    /** Requires that the slot has taken the rows of all buckets. */
    void releaseSlot(int slot) {
        usedSlots.clear(slot);
    }

    /** Returns the rows of the current batch whose keys are beyond bucket 0. */
    RowMask readRareRows() {
        return rareRows.get();
    }

    /** Moves the {@link #readRareRows} of {@code mask} to {@code slot}, with the given columns. A slot may do so once per batch. */
    void deferRows(int slot, int[] columnIndexes, RowMask mask) {
        if (!hasSelectedRows) {
            hasSelectedRows = true;
            selectedRows.selectAll(scope.getRowCount());
            selectedRows.clear();
            scope.runAfterConsumers(this::appendSelectedRows);
        }
        for (int index : columnIndexes) {
            selectedColumns[index] = readers.get(index).read();
        }
        long[] rare = readRareRows().getWords();
        long[] slotWords = slotMasks[slot / Long.SIZE].addSlot(slot);
        long[] maskWords = mask.getWords();
        long[] unionWords = selectedRows.getWords();
        for (int index = 0, count = mask.getWordCount(); index < count; index++) {
            long deferred = maskWords[index] & rare[index];
            slotWords[index] = deferred;
            unionWords[index] |= deferred;
            maskWords[index] ^= deferred;
        }
    }

    /** Returns a limit above the buckets that have rows. */
    int countBuckets() {
        appendSelectedRows();
        return buckets.size();
    }

    /** Passes the rows that {@code slot} has in {@code bucket} to {@code consumer} in their order, and removes them. */
    void takeRows(int slot, int bucket, BiConsumer<DeferredChunk, RowMask> consumer) {
        buckets.get(bucket).removeIf(chunk -> {
            if (!chunk.tryTakeRows(slot, takenRows)) {
                return false;
            }
            consumer.accept(chunk, takenRows);
            if (chunk.hasPendingRows()) {
                return false;
            }
            chunkBytes -= chunk.getRetainedBytes();
            chunk.clear();
            chunkBytes += chunk.getRetainedBytes();
            freeChunks.push(chunk);
            return true;
        });
    }

    /** Sets the bits of the keys of all slots. Each user calls it with the same set. */
    @SuppressWarnings("ReferenceEquality") // Each sweep has a set of its own.
    void markKeys(BitSet liveKeyIds) {
        if (liveKeyIds != markedKeyIds) {
            markedKeyIds = liveKeyIds;
            buckets.forEach(chunks -> chunks.forEach(chunk -> chunk.markKeys(liveKeyIds)));
        }
    }

    /** Returns about the size of all rows so far. */
    long getAppendedBytes() {
        return appendedBytes;
    }

    /** Returns one user's part of the memory. */
    long getShareBytes() {
        return chunkBytes / Math.max(1, userCount);
    }

    void releaseFreeChunks() {
        while (!freeChunks.isEmpty()) {
            chunkBytes -= freeChunks.pop().getRetainedBytes();
        }
    }

    private void appendSelectedRows() {
        if (!hasSelectedRows) {
            return;
        }
        hasSelectedRows = false;
        markedKeyIds = null;
        long rowBytes = Integer.BYTES;
        for (SlotMasks masks : slotMasks) {
            if (!masks.isEmpty()) {
                masks.transpose(selectedRows.getWordCount());
                rowBytes += Long.BYTES;
            }
        }
        for (Vector column : selectedColumns) {
            rowBytes += column == null ? 0 : column.isWide() ? 2 * Long.BYTES : Long.BYTES;
        }
        int rowCount = selectedRows.listRows(rowBuffer.get());
        appendedBytes += rowCount * rowBytes;
        int bucketCount = sortRows(keyIds.get(), rowBuffer.get(), rowCount, sortedRowBuffer.get());
        while (buckets.size() < bucketCount) {
            buckets.add(new ArrayList<>());
        }
        for (int bucket = 1; bucket < bucketCount; bucket++) {
            appendToBucket(buckets.get(bucket), bucketEnds[bucket - 1], bucketEnds[bucket]);
        }
        Arrays.fill(selectedColumns, null);
        Arrays.stream(slotMasks).forEach(SlotMasks::clear);
        borrower.returnBuffers();
    }

    /** Sorts {@code rows} stably by their buckets, fills {@code bucketEnds}, and returns a limit above those buckets. */
    private int sortRows(int[] rowKeyIds, int[] rows, int rowCount, int[] sortedRows) {
        int maxKeyId = 0;
        for (int row = 0, count = scope.getRowCount(); row < count; row++) {
            maxKeyId = Math.max(maxKeyId, rowKeyIds[row]);
        }
        int bucketCount = (maxKeyId >>> BUCKET_BITS) + 1;
        bucketEnds = IntArrays.grow(bucketEnds, bucketCount + 1, 0);
        int[] offsets = bucketEnds;
        Arrays.fill(offsets, 0, bucketCount + 1, 0);
        for (int i = 0; i < rowCount; i++) {
            offsets[(rowKeyIds[rows[i]] >>> BUCKET_BITS) + 1]++;
        }
        for (int bucket = 1; bucket < bucketCount; bucket++) {
            offsets[bucket] += offsets[bucket - 1];
        }
        for (int i = 0; i < rowCount; i++) {
            sortedRows[offsets[rowKeyIds[rows[i]] >>> BUCKET_BITS]++] = rows[i];
        }
        return bucketCount;
    }

    private void appendToBucket(List<DeferredChunk> chunks, int start, int end) {
        for (int first = start, count; first < end; first += count) {
            if (chunks.isEmpty() || chunks.getLast().getRowCount() == DeferredChunk.CAPACITY) {
                chunks.add(freeChunks.isEmpty() ? new DeferredChunk() : freeChunks.pop());
            }
            DeferredChunk chunk = chunks.getLast();
            count = Math.min(end - first, DeferredChunk.CAPACITY - chunk.getRowCount());
            System.arraycopy(sortedRowBuffer.get(), first, rowBuffer.get(), 0, count);
            chunkBytes -= chunk.getRetainedBytes();
            chunk.appendRows(keyIds.get(), selectedColumns, slotMasks, rowBuffer.get(), count);
            chunkBytes += chunk.getRetainedBytes();
        }
    }
}
