package io.bullpen.runtime.window.aggregate;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of IDs. A bitmap holds the low IDs, and a hash set holds the others. The bitmap grows only in proportion to the set.
 */
final class IdSet {
    private static final long MIN_BITMAP_LIMIT = 1024;
    private static final long MAX_BITS_PER_ID = 64;
    private static final long OVERHEAD_BYTES = 40;
    private static final long SPARSE_OVERHEAD_BYTES = 64;
    private static final long SPARSE_ID_BYTES = 8;

    private long[] bitmap = LongArrays.EMPTY_ARRAY;

    private int bitmapIdCount;

    /** The largest ID that was beyond the bitmap when it was added. */
    private int maxId;

    /** The IDs beyond the bitmap. */
    private @Nullable IntOpenHashSet sparseIds;

    void add(int id) {
        if (id >>> 6 < bitmap.length) {
            setBit(id);
        } else {
            addBeyondBitmap(id);
        }
    }

    int size() {
        return bitmapIdCount + countSparseIds();
    }

    /** Returns the IDs in ascending order. */
    int[] listIds() {
        int[] ids = new int[size()];
        int count = 0;
        for (int index = 0; index < bitmap.length; index++) {
            for (long bits = bitmap[index]; bits != 0; bits &= bits - 1) {
                ids[count++] = index * Long.SIZE + Long.numberOfTrailingZeros(bits);
            }
        }
        System.arraycopy(listSparseIds(), 0, ids, count, ids.length - count);
        return ids;
    }

    long getRetainedBytes() {
        return OVERHEAD_BYTES
                + (long) bitmap.length * Long.BYTES
                + (sparseIds == null ? 0 : SPARSE_OVERHEAD_BYTES + sparseIds.size() * SPARSE_ID_BYTES);
    }

    private void setBit(int id) {
        bitmapIdCount += Long.bitCount((1L << id) & ~bitmap[id >>> 6]);
        bitmap[id >>> 6] |= 1L << id;
    }

    /** The bitmap grows only if it then covers all IDs, so the hash set is never rebuilt. */
    private void addBeyondBitmap(int id) {
        maxId = Math.max(maxId, id);
        if (maxId < MIN_BITMAP_LIMIT + MAX_BITS_PER_ID * size()) {
            bitmap = LongArrays.grow(bitmap, maxId / Long.SIZE + 1);
            setBit(id);
            if (sparseIds != null) {
                sparseIds.forEach((IntConsumer) this::setBit);
                sparseIds = null;
            }
            return;
        }
        if (sparseIds == null) {
            sparseIds = new IntOpenHashSet(2);
        }
        sparseIds.add(id);
    }

    private int countSparseIds() {
        return sparseIds == null ? 0 : sparseIds.size();
    }

    private int[] listSparseIds() {
        int[] ids = sparseIds == null ? new int[0] : sparseIds.toIntArray();
        Arrays.sort(ids);
        return ids;
    }
}
