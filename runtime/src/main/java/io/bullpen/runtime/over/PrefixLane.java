package io.bullpen.runtime.over;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Prefix sums of one word of each row. Rings are in pages, so growth copies nothing. Entries are stored modulo 2^32
 * until {@link #widenEntries} and then modulo 2^64, so only their differences have a meaning.
 */
final class PrefixLane {
    private static final int PAGE_BITS = 12;
    private static final int PAGE_ENTRIES = 1 << PAGE_BITS;

    /** Element i is the sum of the rows of the block before row i, regardless of their keys. */
    long[] blockSums = {0};

    /** Keeps the JIT compiler from removing the loads of {@link #prefetchEntries}. */
    long prefetchedBits;

    private int[][] narrowPages = new int[1][];
    private long[][] widePages = new long[1][];
    private int pageCount;
    private boolean wide;

    boolean isWide() {
        return wide;
    }

    /** Sign-extends all entries. The caller must then repair the rings whose entries have wrapped around. */
    void widenEntries() {
        for (int page = 0; page < pageCount; page++) {
            widePages[page] = Arrays.stream(narrowPages[page]).asLongStream().toArray();
            narrowPages[page] = new int[0];
        }
        wide = true;
    }

    /** Returns false while the word of every row so far is 0, and the lane has no storage. */
    boolean isActive() {
        return pageCount > 0;
    }

    /** Activates the lane, and makes the addresses below {@code addressLimit} valid. New entries are 0. */
    void ensureAddresses(int addressLimit) {
        while (pageCount <= (addressLimit - 1) >>> PAGE_BITS) {
            if (pageCount == widePages.length) {
                narrowPages = Arrays.copyOf(narrowPages, pageCount * 2);
                widePages = Arrays.copyOf(widePages, pageCount * 2);
            }
            if (wide) {
                widePages[pageCount++] = new long[PAGE_ENTRIES];
            } else {
                narrowPages[pageCount++] = new int[PAGE_ENTRIES];
            }
        }
    }

    long[] reserveBlock(int rowCount) {
        blockSums = LongArrays.grow(blockSums, rowCount + 1);
        return blockSums;
    }

    long getEntry(int address) {
        int index = address & (PAGE_ENTRIES - 1);
        return wide ? widePages[address >>> PAGE_BITS][index] : narrowPages[address >>> PAGE_BITS][index];
    }

    /** Loads entries in a loop that is as short as possible, so that many cache misses overlap. */
    void prefetchEntries(int[] addresses, int count) {
        long bits = 0;
        for (int i = 0; i < count; i++) {
            bits |= getEntry(addresses[i]);
        }
        prefetchedBits = bits;
    }

    void setEntry(int address, long sum) {
        if (wide) {
            widePages[address >>> PAGE_BITS][address & (PAGE_ENTRIES - 1)] = sum;
        } else {
            narrowPages[address >>> PAGE_BITS][address & (PAGE_ENTRIES - 1)] = (int) sum;
        }
    }

    /** Returns the sum of the rows between the entry at {@code earlierAddress} and {@code entry}. */
    long subtractFrom(long entry, int earlierAddress) {
        long difference = entry - getEntry(earlierAddress);
        return wide ? difference : (int) difference;
    }

    long subtractEntries(int address, int earlierAddress) {
        return isActive() ? subtractFrom(getEntry(address), earlierAddress) : 0;
    }

    long getRetainedBytes() {
        return (long) pageCount * PAGE_ENTRIES * (wide ? Long.BYTES : Integer.BYTES)
                + (long) blockSums.length * Long.BYTES;
    }
}
