package io.bullpen.runtime.over;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Prefix sums of one word of each row. Entries are stored modulo 2^32 until {@link #widenEntries} and then modulo 2^64,
 * so only their differences have a meaning. A key's record repeats its head entry, so appending never reads a ring.
 */
final class PrefixLane {
    private static final int INACTIVE = -1;
    private static final int CACHE_LINE_BYTES = 64;

    private final KeyRuns runs;
    private final KeyRecords records;
    private final Supplier<Buffers> buffers;

    private int headField = INACTIVE;
    private int[] narrowEntries = {};
    private long[] wideEntries = {};
    private boolean wide;

    /** Keeps the JIT compiler from removing the loads of {@link #prefetchLines}. */
    long prefetchedBits;

    private static final class Buffers {
        /** The entry that follows each row of the block. */
        long[] endEntries = {};

        final CacheLines lines = new CacheLines();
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

    /** Fills this new lane with a {@code function} of each word that {@code source} retains. */
    void deriveEntries(KeyRings rings, PrefixLane source, LongUnaryOperator function) {
        for (int keyId = 0; keyId < runs.keys.size(); keyId++) {
            long entry = 0;
            for (int distance = rings.getSize(keyId); distance > 0; distance--) {
                int address = rings.getAddress(keyId, distance - 1);
                entry += function.applyAsLong(source.loadWord(rings.getAddress(keyId, distance), address));
                setEntry(address, entry);
            }
            records.setField(keyId, headField, entry);
        }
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
        if (runs.hasLongRuns) {
            accumulateByRun(words, blockAddress, endEntries);
        } else {
            accumulateByRow(words, blockAddress, endEntries);
        }
        for (int run = 0; run < runs.runCount; run++) {
            records.setField(runs.runKeyIds[run], headField, endEntries[runs.runStarts[run + 1] - 1]);
        }
    }

    /** Sums each row of the block and its key's earlier rows that follow the entry at {@code addresses[row]}. */
    void sumFrames(int[] addresses, long[] target) {

        buffers.get().lines.listRuns(runs, addresses, getEntriesPerLine());
        prefetchLines();
        long[] endEntries = buffers.get().endEntries;
        int rowCount = runs.rowCount;
        for (int row = 0; row < rowCount; row++) {
            target[row] = subtractEntry(endEntries[row], addresses[row]);
        }
    }

    /** Is {@link #sumFrames(int[], long[])} for the addresses that {@code segments} pair with the rows. */
    void sumFrames(RingSegments segments, long[] target) {
        prefetchSegments(segments);
        long[] endEntries = buffers.get().endEntries;
        for (int segment = 0; segment < segments.count; segment++) {
            int firstRow = segments.firstRows[segment];
            int endRow = firstRow + segments.lengths[segment];
            int offset = segments.firstAddresses[segment] - firstRow;
            for (int row = firstRow; row < endRow; row++) {
                target[row] = subtractEntry(endEntries[row], offset + row);
            }
        }
    }

    /** Adds to each element of {@code target} the rows after its own and before {@code ends[row]}. */
    void addFollowingRows(int[] ends, long[] target) {
        long[] endEntries = buffers.get().endEntries;
        for (int row = 0; row < runs.rowCount; row++) {
            target[row] += endEntries[ends[row] - 1] - endEntries[row];
        }
    }

    void prefetchSegments(RingSegments segments) {
        buffers.get().lines.listSegments(segments, getEntriesPerLine());
        prefetchLines();
    }

    /** Loads the word of each row, which {@code segments} pair with the entry that precedes it. */
    void loadWords(RingSegments segments, long[] target) {
        prefetchSegments(segments);
        for (int segment = 0; segment < segments.count; segment++) {
            int firstRow = segments.firstRows[segment];
            int lastRow = firstRow + segments.lengths[segment] - 1;
            int offset = segments.firstAddresses[segment] - firstRow;
            for (int row = firstRow; row < lastRow; row++) {
                target[row] = loadWord(offset + row, offset + row + 1);
            }
            target[lastRow] = loadWord(offset + lastRow, segments.nextAddresses[segment]);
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

    void storeEndEntries(RingSegments segments) {
        long[] endEntries = buffers.get().endEntries;
        for (int segment = 0; segment < segments.count; segment++) {
            int firstRow = segments.firstRows[segment];
            int endRow = firstRow + segments.lengths[segment];
            int offset = segments.firstAddresses[segment] - firstRow;
            for (int row = firstRow; row < endRow; row++) {
                setEntry(offset + row, endEntries[row]);
            }
        }
    }

    void copyEntries(int sourceAddress, int targetAddress, int count) {
        Object entries = wide ? wideEntries : narrowEntries;
        System.arraycopy(entries, sourceAddress, entries, targetAddress, count);
    }

    long getRetainedBytes() {
        return (long) narrowEntries.length * Integer.BYTES + (long) wideEntries.length * Long.BYTES;
    }

    private void accumulateByRun(long[] words, int blockAddress, long[] endEntries) {
        for (int run = 0; run < runs.runCount; run++) {
            int end = runs.runStarts[run + 1];
            long entry = endEntries[runs.runStarts[run]];
            for (int row = runs.runStarts[run]; row < end; row++) {
                setEntry(blockAddress + row, entry);
                entry += words[row];
                endEntries[row] = entry;
            }
        }
    }

    /** Takes each run's head from its first element of {@code endEntries}, without a branch. */
    private void accumulateByRow(long[] words, int blockAddress, long[] endEntries) {
        long entry = 0;
        int previousRun = -1;
        int[] runsByRow = runs.getRunsByRow();
        for (int row = 0; row < runs.rowCount; row++) {
            int run = runsByRow[row];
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

    private void prefetchLines() {
        CacheLines lines = buffers.get().lines;
        long bits = 0;
        for (int i = 0; i < lines.count; i++) {
            bits |= getEntry(lines.addresses[i]);
        }
        prefetchedBits = bits;
    }

    private int getEntriesPerLine() {
        return CACHE_LINE_BYTES / (wide ? Long.BYTES : Integer.BYTES);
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
