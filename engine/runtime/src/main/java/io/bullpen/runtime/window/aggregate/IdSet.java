package io.bullpen.runtime.window.aggregate;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A set of IDs. A bitmap holds the low IDs, which frequent values tend to have, and a hash set holds the others. The
 * bitmap grows only in proportion to the set.
 */
final class IdSet {
    private static final long MIN_BITMAP_LIMIT = 1024;
    private static final long MAX_BITS_PER_SPARSE_ID = 64;
    private static final long OVERHEAD_BYTES = 40;
    private static final long SPARSE_OVERHEAD_BYTES = 64;
    private static final long SPARSE_ID_BYTES = 8;

    private long[] bitmap = LongArrays.EMPTY_ARRAY;

    private int bitmapIdCount;

    /** The IDs beyond the bitmap. */
    private @Nullable IntOpenHashSet sparseIds;

    void add(int id) {
        if (id >>> 6 < bitmap.length) {
            setBits(id >>> 6, 1L << id);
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

    private void setBits(int wordIndex, long bits) {
        bitmapIdCount += Long.bitCount(bits & ~bitmap[wordIndex]);
        bitmap[wordIndex] |= bits;
    }

    private void addBeyondBitmap(int id) {
        if (id < MIN_BITMAP_LIMIT + MAX_BITS_PER_SPARSE_ID * countSparseIds()) {
            extendBitmap(id / Long.SIZE + 1);
            add(id);
        } else {
            addSparseId(id);
        }
    }

    private void extendBitmap(int wordCount) {
        bitmap = LongArrays.grow(bitmap, wordCount);
        int[] ids = listSparseIds();
        sparseIds = null;
        for (int id : ids) {
            if (id / Long.SIZE < bitmap.length) {
                add(id);
            } else {
                addSparseId(id);
            }
        }
    }

    private void addSparseId(int id) {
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
