package io.bullpen.runtime.over;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.stream.Stream;

/**
 * The latest values of one argument for each key. A ring of n rows has n + 1 prefix sums, so the sum of any frame is a
 * difference of two entries. So is a single value of any type, because the sums wrap around. The NULL count and the
 * high word have lanes of their own at the same addresses, which exist from the first row that needs them.
 *
 * <p>A block is staged, then read, then appended. So a ring needs no room for the block, and results can be lazy.
 */
final class RowHistory {
    /** The retention of a history whose frames have no limit in rows. */
    static final int UNLIMITED = Integer.MAX_VALUE - 1;

    // A ring's header: | address | capacity | index of the newest entry | row count |
    private static final int CAPACITY = 1;
    private static final int HEAD = 2;
    private static final int SIZE = 3;
    private static final int HEADER_INTS = 4;

    private final PrefixLane words = new PrefixLane();
    private final PrefixLane nulls = new PrefixLane();
    private final PrefixLane highWords = new PrefixLane();
    private final KeyRuns runs;
    private final int maxSize;
    private final RingPool pool;
    private PrefixLane[] activeLanes = {};
    private int[] keyHeaders = {};
    private int[] runHeaders = {};
    private long[] runEntries = {};
    private long magnitudeBits;

    RowHistory(KeyRuns runs, int maxSize) {
        this.runs = runs;
        this.maxSize = maxSize;
        pool = new RingPool(maxSize + 1);
    }

    /** Copies the headers of the block's keys in a loop of its own, in which the cache misses overlap. */
    void beginBlock() {
        reserveKeys();
        runHeaders = IntArrays.grow(runHeaders, runs.runCount * HEADER_INTS);
        for (int run = 0; run < runs.runCount; run++) {
            System.arraycopy(keyHeaders, runs.runKeyIds[run] * HEADER_INTS, runHeaders, run * HEADER_INTS, HEADER_INTS);
        }
    }

    void reserveKeys() {
        keyHeaders = IntArrays.grow(keyHeaders, runs.keys.size() * HEADER_INTS);
    }

    /** Makes {@code values} the rows that positions in the block, and {@link #appendRows}, refer to. */
    void stageValues(Vector values, int rowCount) {
        long[] source = values.getWords();
        long[] sums = stageLane(words, rowCount);
        long sum = 0;
        long magnitudes = magnitudeBits;
        for (int row = 0; row < rowCount; row++) {
            long word = source[row] & ((values.getMark(row) - 1L) >> 63);
            magnitudes |= word ^ (word >> 63);
            sum += word;
            sums[row + 1] = sum;
        }
        magnitudeBits = magnitudes;
        if (values.hasMarks() || nulls.isActive()) {
            long[] counts = stageLane(nulls, rowCount);
            for (int row = 0; row < rowCount; row++) {
                counts[row + 1] = counts[row] + Integer.signum(values.getMark(row));
            }
        }
        if (values.isWide() || highWords.isActive()) {
            long[] highSums = stageLane(highWords, rowCount);
            for (int row = 0; row < rowCount; row++) {
                highSums[row + 1] = highSums[row] + (values.getHighWord(row) ^ (source[row] >> 63));
            }
        }
    }

    /** Returns the number of rows before {@code run} that are retained. */
    int getRunSize(int run) {
        return runHeaders[run * HEADER_INTS + SIZE];
    }

    int getKeySize(int keyId) {
        return keyHeaders[keyId * HEADER_INTS + SIZE];
    }

    /** Returns false if only rows have been counted, as for {@code COUNT(*)}. */
    boolean hasValues() {
        return words.isActive();
    }

    boolean hasNulls() {
        return nulls.isActive();
    }

    /** Returns true if the sum of any {@code rowCount} of the values so far fits a word. */
    boolean canSumInWord(long rowCount) {
        return !highWords.isActive() && magnitudeBits < Long.MAX_VALUE / rowCount;
    }

    void sumWords(int[] starts, int[] ends, long[] target) {
        sumFrames(words, starts, ends, target);
    }

    /** Requires {@link #hasNulls}. */
    void countNulls(int[] starts, int[] ends, long[] target) {
        sumFrames(nulls, starts, ends, target);
    }

    /** Overwrites {@code row} of {@code target} with a retained value. The key's newest has the {@code distance} 1. */
    void loadValue(int keyId, int distance, Vector target, int row) {
        int before = getAddress(keyHeaders, keyId * HEADER_INTS, distance);
        int after = getAddress(keyHeaders, keyId * HEADER_INTS, distance - 1);
        long word = words.subtractEntries(after, before);
        target.setWide(row, highWords.subtractEntries(after, before) ^ (word >> 63), word);
        target.setMark(row, (byte) nulls.subtractEntries(after, before));
    }

    /** Appends the staged rows {@code [start, end)} to a key, and keeps at most its last {@code retainedCount}. */
    void appendRows(int keyId, int start, int end, int retainedCount) {
        int header = keyId * HEADER_INTS;
        int size = Math.min(keyHeaders[header + SIZE] + end - start, Math.min(retainedCount, maxSize));
        if (size == 0) {
            return;
        }
        if (size >= keyHeaders[header + CAPACITY]) {
            growRing(header, pool.roundCapacity(size + 1));
        }
        int address = keyHeaders[header];
        int capacity = keyHeaders[header + CAPACITY];
        int head = keyHeaders[header + HEAD];
        for (PrefixLane lane : activeLanes) {
            long[] sums = lane.blockSums;
            long bias = lane.getEntry(address + head) - sums[start];
            int slot = head;
            for (int entry = Math.max(start + 1, end - size); entry <= end; entry++) {
                slot = (slot + 1) & ((slot + 1 - capacity) >> 31);
                lane.setEntry(address + slot, bias + sums[entry]);
            }
            keyHeaders[header + HEAD] = slot;
        }
        keyHeaders[header + SIZE] = size;
    }

    /** Discards all but the last {@code retainedCount} rows of a key. */
    void trimKey(int keyId, int retainedCount) {
        reserveKeys();
        keyHeaders[keyId * HEADER_INTS + SIZE] = Math.min(getKeySize(keyId), retainedCount);
    }

    long getRetainedBytes() {
        return (long) keyHeaders.length * Integer.BYTES
                + words.getRetainedBytes()
                + nulls.getRetainedBytes()
                + highWords.getRetainedBytes();
    }

    /**
     * Loads the newest entry of each run's ring, and prefetches the entry at which its first frame starts. The loop that
     * loads is kept as short as possible, so that the processor has many cache misses in flight.
     */
    private void loadRunEntries(PrefixLane lane, int[] starts) {
        int entryCount = 2 * runs.runCount;
        runEntries = LongArrays.grow(runEntries, entryCount);
        for (int run = 0; run < runs.runCount; run++) {
            int runStart = runs.runStarts[run];
            runEntries[2 * run] = getAddress(runHeaders, run * HEADER_INTS, 0);
            runEntries[2 * run + 1] = getAddress(runHeaders, run * HEADER_INTS, runStart - starts[runStart]);
        }
        for (int i = 0; i < entryCount; i++) {
            runEntries[i] = lane.getEntry((int) runEntries[i]);
        }
    }

    /** Adds a frame's part in the block to its part in the ring, with no branch on the lengths of runs. */
    private void sumFrames(PrefixLane lane, int[] starts, int[] ends, long[] target) {
        loadRunEntries(lane, starts);
        long[] sums = lane.blockSums;
        for (int row = 0; row < runs.rowCount; row++) {
            int run = runs.runsByRow[row];
            int blockStart = Math.max(starts[row], runs.runStarts[run]);
            long ringSum = runEntries[2 * run]
                    - lane.getEntry(getAddress(runHeaders, run * HEADER_INTS, blockStart - starts[row]));
            target[row] = sums[ends[row]] - sums[blockStart] + ringSum;
        }
    }

    private long[] stageLane(PrefixLane lane, int rowCount) {
        if (!lane.isActive()) {
            lane.ensureAddresses(pool.getAddressLimit());
            activeLanes = Stream.of(words, nulls, highWords)
                    .filter(PrefixLane::isActive)
                    .toArray(PrefixLane[]::new);
        }
        return lane.reserveBlock(rowCount);
    }

    private void growRing(int header, int capacity) {
        int address = pool.allocateRing(capacity);
        int size = keyHeaders[header + SIZE];
        for (PrefixLane lane : activeLanes) {
            lane.ensureAddresses(pool.getAddressLimit());
            for (int distance = 0; distance <= size; distance++) {
                lane.setEntry(address + size - distance, lane.getEntry(getAddress(keyHeaders, header, distance)));
            }
        }
        pool.releaseRing(keyHeaders[header], keyHeaders[header + CAPACITY]);
        keyHeaders[header] = address;
        keyHeaders[header + CAPACITY] = capacity;
        keyHeaders[header + HEAD] = size;
    }

    /** Returns the address of the entry that is {@code distance} before the newest. */
    private static int getAddress(int[] headers, int header, int distance) {
        int slot = headers[header + HEAD] - distance;
        return headers[header] + slot + (headers[header + CAPACITY] & (slot >> 31));
    }
}
