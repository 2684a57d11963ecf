package io.bullpen.runtime.over;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Supplier;

/**
 * Prefix sums of one word of each row. Entries are stored modulo 2^32 until {@link #widenEntries} and then modulo 2^64,
 * so only their differences have a meaning. A key's record repeats its head entry, so appending never reads a ring.
 */
final class PrefixLane {
    private static final int INACTIVE = -1;

    /** The wide entries in a cache line. */
    private static final int PREFETCH_STRIDE = 8;

    private final KeyRuns runs;
    private final KeyRecords records;
    private final Supplier<Buffers> buffers;

    private int headField = INACTIVE;
    private int[] narrowEntries = {};
    private long[] wideEntries = {};
    private boolean wide;

    /** Keeps the JIT compiler from removing the loads of {@link #prefetchEntries}. */
    long prefetchedBits;

    private static final class Buffers {
        /** The entry that follows each row of the block. */
        long[] endEntries = {};
    }

    PrefixLane(KeyRuns runs) {
        this.runs = runs;
        records = runs.records;
        buffers = runs.borrower.bindBuffer(Buffers.class, Buffers::new);
    }

    boolean isWide() {
        return wide;
    }

    /** Requires that each entry differs from its ring's head by less than 2^31. */
    void widenEntries(KeyRings rings) {
        wideEntries = new long[narrowEntries.length];
        for (int keyId = 0; isActive() && keyId < runs.keys.size(); keyId++) {
            long head = records.getField(keyId, headField);
            for (int distance = 0; distance <= rings.getSize(keyId); distance++) {
                int address = rings.getAddress(keyId, distance);
                int difference = narrowEntries[address] - (int) head;
                wideEntries[address] = head + difference;
            }
        }
        narrowEntries = new int[0];
        wide = true;
    }

    /** Returns false while the word of every row so far is 0, and the lane has no storage. */
    boolean isActive() {
        return headField != INACTIVE;
    }

    void allocateField() {
        headField = records.allocateField();
    }

    void releaseStorage() {
        if (isActive()) {
            records.releaseField(headField);
        }
        headField = INACTIVE;
        narrowEntries = new int[0];
        wideEntries = new long[0];
    }

    /** Makes the addresses below {@code addressLimit} valid. New entries are 0. */
    void ensureAddresses(int addressLimit) {
        if (wide) {
            wideEntries = LongArrays.grow(wideEntries, addressLimit);
        } else {
            narrowEntries = IntArrays.grow(narrowEntries, addressLimit);
        }
    }

    /**
     * Computes the entries of the block from the word of each row, and advances the heads in the records. The entry that
     * precedes a row is stored at {@code blockAddress + row}, so that one load finds the start of any frame.
     */
    void stageWords(long[] words, int blockAddress) {
        Buffers borrowed = buffers.get();
        borrowed.endEntries = LongArrays.grow(borrowed.endEntries, runs.rowCount, 0);
        long[] endEntries = borrowed.endEntries;
        for (int run = 0; run < runs.runCount; run++) {
            endEntries[runs.runStarts[run]] = records.getField(runs.runKeyIds[run], headField);
        }
        accumulateWords(words, blockAddress, endEntries);
        for (int run = 0; run < runs.runCount; run++) {
            records.setField(runs.runKeyIds[run], headField, endEntries[runs.runStarts[run + 1] - 1]);
        }
    }

    /** Sums each row of the block and its key's earlier rows that follow the entry at {@code addresses[row]}. */
    void sumFrames(int[] addresses, long[] target) {

        prefetchEntries(addresses);
        long[] endEntries = buffers.get().endEntries;
        int rowCount = runs.rowCount;
        for (int row = 0; row < rowCount; row++) {
            target[row] = subtractEntry(endEntries[row], addresses[row]);
        }
    }

    /** Adds to each element of {@code target} the rows after its own and before {@code ends[row]}. */
    void addFollowingRows(int[] ends, long[] target) {
        long[] endEntries = buffers.get().endEntries;
        for (int row = 0; row < runs.rowCount; row++) {
            target[row] += endEntries[ends[row] - 1] - endEntries[row];
        }
    }

    /** Loads {@code count} words. {@code addressPairs} has the entry before and the entry after each of them. */
    void loadWords(int[] addressPairs, int count, long[] target) {
        prefetchWords(addressPairs, count);
        for (int i = 0; i < count; i++) {
            target[i] = loadWord(addressPairs[2 * i], addressPairs[2 * i + 1]);
        }
    }

    long loadWord(int addressBefore, int addressAfter) {
        return subtractEntry(getEntry(addressAfter), addressBefore);
    }

    /** Stores the entry that follows each row of the block, in row order. */
    void storeEndEntries(int[] addresses) {
        long[] endEntries = buffers.get().endEntries;
        for (int row = 0; row < runs.rowCount; row++) {
            setEntry(addresses[row], endEntries[row]);
        }
    }

    void copyEntries(int sourceAddress, int targetAddress, int count) {
        Object entries = wide ? wideEntries : narrowEntries;
        System.arraycopy(entries, sourceAddress, entries, targetAddress, count);
    }

    long getRetainedBytes() {
        return (long) narrowEntries.length * Integer.BYTES + (long) wideEntries.length * Long.BYTES;
    }

    /** Takes each run's head from its first element of {@code endEntries}, without a branch. */
    private void accumulateWords(long[] words, int blockAddress, long[] endEntries) {
        long entry = 0;
        int previousRun = -1;
        for (int row = 0; row < runs.rowCount; row++) {
            int run = runs.runsByRow[row];
            int startMask = previousRun - run;
            entry = (entry & ~startMask) | (endEntries[row] & startMask);
            setEntry(blockAddress + row, entry);
            entry += words[row];
            endEntries[row] = entry;
            previousRun = run;
        }
    }

    private long subtractEntry(long entry, int earlierAddress) {
        return wide ? entry - wideEntries[earlierAddress] : (int) entry - narrowEntries[earlierAddress];
    }

    /** Loads the first entry of each run. Nearly every load misses the cache, so more misses overlap than in a loop over rows. */
    private void prefetchEntries(int[] addresses) {
        long bits = 0;
        for (int run = 0; run < runs.runCount; run++) {
            bits |= getEntry(addresses[runs.runStarts[run]]);
        }
        prefetchedBits = bits;
    }

    /** Consecutive words mostly share a cache line, so a loop over all of them would overlap few misses. */
    private void prefetchWords(int[] addressPairs, int count) {
        long bits = 0;
        for (int i = 0; i < count; i += PREFETCH_STRIDE) {
            bits |= getEntry(addressPairs[2 * i]);
        }
        prefetchedBits = bits;
    }

    private long getEntry(int address) {
        return wide ? wideEntries[address] : narrowEntries[address];
    }

    private void setEntry(int address, long entry) {
        if (wide) {
            wideEntries[address] = entry;
        } else {
            narrowEntries[address] = (int) entry;
        }
    }
}
