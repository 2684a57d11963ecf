package io.bullpen.runtime.window;

import io.bullpen.data.Vector;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of one bucket of {@link DeferredRows}. A row has values only in the columns of the slots that select it. */
final class DeferredChunk {
    static final int CAPACITY = 2048;

    private int[] keyIds = {};
    private @Nullable Vector[] columns = {};
    /** For each 64 slots, a word per row with a bit per slot. */
    private long[][] signatures = {};
    /** For each 64 slots, those that have a row. The signatures of a word that is 0 are unspecified. */
    private long[] pendingSlots = {};

    private int rowCount;

    int getRowCount() {
        return rowCount;
    }

    int[] getKeyIds() {
        return keyIds;
    }

    Vector getColumn(int index) {
        return Objects.requireNonNull(columns[index]);
    }

    /** Adds the first {@code count} of {@code rows} of a batch. An element of {@code batchColumns} is null if no slot needs it. */
    void appendRows(int[] batchKeyIds, @Nullable Vector[] batchColumns, SlotMasks[] masks, int[] rows, int count) {
        int end = rowCount + count;
        if (end > keyIds.length) {
            keyIds = Arrays.copyOf(keyIds, Math.max(Long.SIZE, Integer.highestOneBit(end - 1) * 2));
        }
        for (int i = 0; i < count; i++) {
            keyIds[rowCount + i] = batchKeyIds[rows[i]];
        }
        columns = columns.length < batchColumns.length ? Arrays.copyOf(columns, batchColumns.length) : columns;
        for (int index = 0; index < batchColumns.length; index++) {
            Vector source = batchColumns[index];
            if (source != null) {
                columns[index] = Objects.requireNonNullElseGet(columns[index], () -> new Vector(source.getType()));
                getColumn(index).ensureCapacity(keyIds.length);
                getColumn(index).append(rowCount, source, rows, count);
            }
        }
        for (int word = 0; word < masks.length; word++) {
            appendSignatures(word, masks[word], rows, count);
        }
        rowCount = end;
    }

    /** Selects the rows of {@code slot} in {@code mask}, forgets that they are its rows, and returns false if there are none. */
    boolean tryTakeRows(int slot, RowMask mask) {
        int word = slot / Long.SIZE;
        long bit = 1L << slot;
        if (word >= pendingSlots.length || (pendingSlots[word] & bit) == 0) {
            return false;
        }
        long[] rowSignatures = signatures[word];
        mask.selectAll(rowCount);
        for (int index = 0; index < mask.getWordCount(); index++) {
            mask.getWords()[index] &= MaskKernels.selectEqual(rowSignatures, index * Long.SIZE, bit, bit);
        }
        pendingSlots[word] &= ~bit;
        // Only further rows can make the slot pending again.
        for (int row = 0, end = rowCount < CAPACITY ? rowCount : 0; row < end; row++) {
            rowSignatures[row] &= ~bit;
        }
        return true;
    }

    boolean hasPendingRows() {
        return Arrays.stream(pendingSlots).anyMatch(slots -> slots != 0);
    }

    void markKeys(BitSet liveKeyIds) {
        for (int row = 0; row < rowCount; row++) {
            liveKeyIds.set(keyIds[row]);
        }
    }

    /** Empties a chunk without pending rows, and keeps its arrays. */
    void clear() {
        rowCount = 0;
        for (Vector column : columns) {
            if (column != null) {
                column.reset(0);
            }
        }
    }

    long getRetainedBytes() {
        long byteCount = (long) keyIds.length * Integer.BYTES;
        for (long[] words : signatures) {
            byteCount += (long) words.length * Long.BYTES;
        }
        for (Vector column : columns) {
            byteCount += column == null ? 0 : column.getArrayBytes();
        }
        return byteCount;
    }

    private void appendSignatures(int word, SlotMasks masks, int[] rows, int count) {
        if (word == signatures.length) {
            signatures = Arrays.copyOf(signatures, word + 1);
            signatures[word] = LongArrays.EMPTY_ARRAY;
            pendingSlots = Arrays.copyOf(pendingSlots, word + 1);
        }
        if (masks.isEmpty() && pendingSlots[word] == 0) {
            return;
        }
        signatures[word] = LongArrays.ensureCapacity(signatures[word], keyIds.length);
        Arrays.fill(
                signatures[word],
                pendingSlots[word] == 0 ? 0 : rowCount,
                masks.isEmpty() ? rowCount + count : rowCount,
                0);
        pendingSlots[word] |= masks.isEmpty() ? 0 : masks.gatherSignatures(rows, count, signatures[word], rowCount);
    }
}
