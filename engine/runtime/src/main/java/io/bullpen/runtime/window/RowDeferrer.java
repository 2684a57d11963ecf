package io.bullpen.runtime.window;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BatchScope;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.window.aggregate.AggregateTable;
import io.bullpen.runtime.window.aggregate.GroupedRows;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One window's use of {@link DeferredRows}. While it is <em>active</em>, the panes of its table have no rare key, so each key of a pane
 * is either there or in the deferred rows. It starts and stops only while the table is empty.
 */
final class RowDeferrer {
    /** Fewer groups stay in the L2 cache between two tiles, or nearly. */
    static final int MIN_GROUP_COUNT = 2 << DeferredRows.BUCKET_BITS;
    /** Buckets are combined until they have this many groups, because a segment has a fixed cost. */
    private static final int MIN_LOADED_GROUP_COUNT = 1 << DeferredRows.BUCKET_BITS;

    private static final int MAX_LOADED_BUCKET_COUNT = 16;
    /** The groups of fewer windows take less memory than their rows. */
    static final int MIN_WINDOW_COUNT = 4;

    private static final long MAX_PENDING_BYTES = 64 << 20;
    /** The rows may take this fraction of a thread's share of the heap. */
    private static final int HEAP_DIVISOR = 8;

    /** It stops after this many panes in a row with fewer groups than a bucket has keys. A cut can leave a pane few rows. */
    private static final int MAX_SMALL_PANE_COUNT = 4;

    private final PaneTable table;
    private final BatchScope scope;
    private final List<Expression> keys;
    private final AggregateTable.VectorInput input;
    /** The strings of a batch do not outlast it. */
    private final boolean supportsInput;

    private final Vector[] vectors;
    private final BufferPool.Borrower borrower;
    private final Supplier<int[]> rowBuffer;
    private final Supplier<int[]> groupBuffer;
    private final Long2ObjectMap<Slot> slotsByPane = new Long2ObjectArrayMap<>();
    private GroupIndex loadedIndex = new GroupIndex();
    /** Is null until the table has had many groups. */
    private @Nullable DeferredRows shared;
    /** Is null unless it is active. */
    private @Nullable DeferredRows rows;

    private int[] columnIndexes = {};
    private boolean hasManyGroups;
    private int smallPaneCount;
    private long loadedRowCount;

    private static final class Slot {
        final int index;
        final long firstAppendedBytes;
        int nextBucket = 1;
        long groupCount;

        Slot(DeferredRows rows) {
            index = rows.allocateSlot();
            firstAppendedBytes = rows.getAppendedBytes();
        }
    }

    /** {@code scope} has bound {@code keys} and the columns of {@code input}. */
    RowDeferrer(PaneTable table, BatchScope scope, List<Expression> keys, AggregateTable.VectorInput input) {
        this.table = table;
        this.scope = scope;
        this.keys = keys;
        this.input = input;
        supportsInput =
                input.getColumns().stream().noneMatch(column -> column.type().kind() == TypeKind.VARCHAR);
        vectors = new Vector[input.getColumns().size()];
        borrower = scope.getPool().createBorrower();
        rowBuffer = borrower.bindIndexArray();
        groupBuffer = borrower.bindIndexArray();
    }

    boolean isActive() {
        return rows != null;
    }

    /** Returns true if this window and enough others have had many groups. */
    boolean requestStart() {
        if (rows != null || !supportsInput) {
            return false;
        }
        hasManyGroups |= table.countGroups() >= MIN_GROUP_COUNT;
        if (!hasManyGroups || !table.hasFewStepPanes()) {
            return false;
        }
        if (shared == null) {
            shared = DeferredRows.shareIn(scope, keys, table.getKeys());
            shared.addCandidate();
        }
        return shared.countCandidates() >= MIN_WINDOW_COUNT;
    }

    /** Precedes a flush for lack of memory, which leaves a pane fewer groups than it would have had. */
    void noteEarlyFlush() {
        hasManyGroups |= table.getKeys().size() >= 2 * MIN_GROUP_COUNT && table.countGroups() >= MIN_GROUP_COUNT / 4;
        smallPaneCount = 0;
    }

    boolean shouldStop() {
        return rows != null && smallPaneCount >= MAX_SMALL_PANE_COUNT;
    }

    void start() {
        rows = Objects.requireNonNull(shared);
        rows.addUsers(1);
        table.setKeyIdLimit(1 << DeferredRows.BUCKET_BITS);
        columnIndexes = input.getColumns().stream().mapToInt(rows::addColumn).toArray();
        smallPaneCount = 0;
    }

    void stop() {
        if (rows != null) {
            rows.addUsers(-1);
            rows = null;
            hasManyGroups = false;
            table.setKeyIdLimit(Integer.MAX_VALUE);
        }
    }

    /** Removes the rows of rare keys from {@code mask}, and defers them for {@code pane}. */
    void deferRows(Pane pane, RowMask mask) {
        if (rows != null) {
            Slot slot = slotsByPane.get(pane.getIndex());
            if (slot == null) {
                slot = new Slot(rows);
                slotsByPane.put(pane.getIndex(), slot);
            }
            if (!rows.readRareRows().isEmpty()) {
                rows.deferRows(slot.index, columnIndexes, mask);
            }
        }
    }

    /**
     * Aggregates the next deferred rows of {@code pane} in a temporary one, or returns null if none remain. No row may be added to
     * {@code pane} until then. The caller releases the groups of the result before the next call.
     */
    @Nullable
    Pane loadNextGroups(Pane pane) {
        Slot slot = slotsByPane.get(pane.getIndex());
        if (slot == null) {
            return null;
        }
        DeferredRows source = Objects.requireNonNull(rows);
        var loaded = new Pane(pane.getIndex(), table.getAggregates(), loadedIndex, _ -> {});
        for (int firstBucket = 0; slot.nextBucket < source.countBuckets(); slot.nextBucket++) {
            if (loaded.size() == 0) {
                firstBucket = slot.nextBucket;
                loadedIndex.setFirstKeyId(firstBucket << DeferredRows.BUCKET_BITS);
            } else if (loaded.size() >= MIN_LOADED_GROUP_COUNT
                    || slot.nextBucket - firstBucket == MAX_LOADED_BUCKET_COUNT) {
                break;
            }
            int keyIdLimit = (slot.nextBucket + 1) << DeferredRows.BUCKET_BITS;
            source.takeRows(slot.index, slot.nextBucket, (chunk, mask) -> addRows(chunk, mask, keyIdLimit, loaded));
        }
        borrower.returnBuffers();
        slot.groupCount += loaded.size();
        if (loaded.size() > 0) {
            return loaded;
        }
        smallPaneCount = slot.groupCount < MIN_LOADED_GROUP_COUNT / 2 ? smallPaneCount + 1 : 0;
        source.releaseSlot(slot.index);
        slotsByPane.remove(pane.getIndex());
        return null;
    }

    /** Returns a measure of the work so far. */
    long getLoadedRowCount() {
        return loadedRowCount;
    }

    /**
     * Returns the size of the rows that all windows have deferred since the oldest that this one still needs, as a fraction of their
     * limit. That is at most half of what a group for each key and window would take.
     */
    double measureFullness(long threadShareBytes) {
        if (rows == null) {
            return 0;
        }
        long pendingBytes = 0;
        for (Slot slot : slotsByPane.values()) {
            pendingBytes = Math.max(pendingBytes, rows.getAppendedBytes() - slot.firstAppendedBytes);
        }
        long groupBytes = (long) rows.countUsers()
                * table.getKeys().size()
                * (table.getAggregates().getGroupBytes() + GroupIndex.BYTES_PER_GROUP);
        return (double) pendingBytes
                / Math.min(groupBytes / 2, Math.min(MAX_PENDING_BYTES, threadShareBytes / HEAP_DIVISOR));
    }

    void markKeys(BitSet liveKeyIds) {
        if (rows != null) {
            rows.markKeys(liveKeyIds);
        }
    }

    void releaseFreeChunks() {
        if (rows != null) {
            rows.releaseFreeChunks();
        }
    }

    void releaseIndex() {
        loadedIndex = new GroupIndex();
    }

    long getRetainedBytes() {
        return loadedIndex.getRetainedBytes() + (rows == null ? 0 : rows.getShareBytes());
    }

    private void addRows(DeferredChunk chunk, RowMask mask, int keyIdLimit, Pane target) {
        var batch = new GroupedRows(rowBuffer.get(), groupBuffer.get(), mask.listRows(rowBuffer.get()));
        // An array for all IDs up to the limit is short enough.
        target.reserveKeys(keyIdLimit, keyIdLimit);
        target.assignGroups(chunk.getKeyIds(), batch);
        for (int i = 0; i < vectors.length; i++) {
            vectors[i] = chunk.getColumn(columnIndexes[i]);
        }
        input.addToCachedGroups(vectors, batch);
        loadedRowCount += batch.size();
    }
}
