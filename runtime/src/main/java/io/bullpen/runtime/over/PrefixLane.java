package io.bullpen.runtime.over;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Prefix sums, modulo 2^64, of one word of each row. Rings are in pages, so growth copies nothing. */
final class PrefixLane {
    private static final int PAGE_BITS = 12;
    private static final int PAGE_WORDS = 1 << PAGE_BITS;

    /** Element i is the sum of the rows of the block before row i, regardless of their keys. */
    long[] blockSums = {0};

    private long[][] pages = new long[1][];
    private int pageCount;

    /** Returns false while the word of every row so far is 0, and the lane has no storage. */
    boolean isActive() {
        return pageCount > 0;
    }

    /** Activates the lane, and makes the addresses below {@code addressLimit} valid. New entries are 0. */
    void ensureAddresses(int addressLimit) {
        while (pageCount <= (addressLimit - 1) >>> PAGE_BITS) {
            if (pageCount == pages.length) {
                pages = Arrays.copyOf(pages, pageCount * 2);
            }
            pages[pageCount++] = new long[PAGE_WORDS];
        }
    }

    long[] reserveBlock(int rowCount) {
        blockSums = LongArrays.grow(blockSums, rowCount + 1);
        return blockSums;
    }

    long getEntry(int address) {
        return pages[address >>> PAGE_BITS][address & (PAGE_WORDS - 1)];
    }

    void setEntry(int address, long sum) {
        pages[address >>> PAGE_BITS][address & (PAGE_WORDS - 1)] = sum;
    }

    long subtractEntries(int address, int earlierAddress) {
        return isActive() ? getEntry(address) - getEntry(earlierAddress) : 0;
    }

    long getRetainedBytes() {
        return ((long) pageCount * PAGE_WORDS + blockSums.length) * Long.BYTES;
    }
}
