package io.bullpen.runtime.over;

import io.bullpen.data.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    private int[] runAddresses = {};
    private long[] headEntries = {};
    /** The lane whose newest entry for each run is in {@code headEntries}. */
    private @Nullable PrefixLane headLane;

    private long maxMagnitude;

    RowHistory(KeyRuns runs, int maxSize) {
        this.runs = runs;
        this.maxSize = maxSize;
        pool = new RingPool(maxSize + 1);
        highWords.widenEntries();
    }

    /** Copies the headers of the block's keys in a loop of its own, in which the cache misses overlap. */
    void beginBlock() {
        reserveKeys();
        headLane = null;
        runAddresses = IntArrays.grow(runAddresses, 2 * runs.runCount, 0);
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
        long magnitude = maxMagnitude;
        for (int row = 0; row < rowCount; row++) {
            long word = source[row] & ((values.getMark(row) - 1L) >> 63);
            magnitude = Math.max(magnitude, word ^ (word >> 63));
            sum += word;
            sums[row + 1] = sum;
        }
        maxMagnitude = magnitude;
        if (!words.isWide() && magnitude >= Integer.MAX_VALUE / Math.max(maxSize, 1)) {
            widenWords();
        }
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
        return !highWords.isActive() && maxMagnitude < Long.MAX_VALUE / rowCount;
    }

    void sumWords(int[] starts, int[] ends, long[] target) {
        sumFrames(words, starts, ends, target);
    }

    /**
     * Sums and counts each row and the {@code preceding} rows before it, from the position {@code firstVisible[run]}
     * onward. Only the first {@code preceding} rows of a run need its ring.
     */
    void sumTrailingRows(int preceding, int[] firstVisible, long[] target, long[] counts) {
        loadHeadEntries(words);
        prefetchTrailingRows(preceding, firstVisible);
        long[] sums = words.blockSums;
        subtractShifted(sums, preceding, runs.rowCount, target);
        Arrays.fill(counts, 0, runs.rowCount, preceding + 1L);
        for (int run = 0; run < runs.runCount; run++) {
            int row = runs.runStarts[run];
            int end = row + Math.min(runs.runStarts[run + 1] - row, preceding + 1);
            int visibleCount = row - firstVisible[run];
            long headEntry = headEntries[run];
            long sumBeforeRun = sums[row];
            int index = 0;
            do {
                int distance = Math.min(preceding - index, visibleCount);
                long ringSum = words.subtractFrom(headEntry, getAddress(runHeaders, run * HEADER_INTS, distance));
                target[row] = sums[row + 1] - sumBeforeRun + ringSum;
                counts[row] = (long) distance + ++index;
            } while (++row < end);
        }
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

    /** Writes the last {@code count} values of a key, oldest first, to unmarked rows from {@code firstRow} onward. */
    void loadValues(int keyId, int count, Vector target, int firstRow) {
        if (!hasValues() || activeLanes.length > 1) {
            for (int i = 0; i < count; i++) {
                loadValue(keyId, count - i, target, firstRow + i);
            }
            return;
        }
        long[] values = target.getWords();
        int before = getAddress(keyHeaders, keyId * HEADER_INTS, count);
        for (int i = 0; i < count; i++) {
            int after = getAddress(keyHeaders, keyId * HEADER_INTS, count - i - 1);
            values[firstRow + i] = words.subtractFrom(words.getEntry(after), before);
            before = after;
        }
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

    private void loadHeadEntries(PrefixLane lane) {
        if (lane.equals(headLane)) {
            return;
        }
        headLane = lane;
        headEntries = LongArrays.grow(headEntries, runs.runCount, 0);
        for (int run = 0; run < runs.runCount; run++) {
            runAddresses[run] = getAddress(runHeaders, run * HEADER_INTS, 0);
        }
        for (int run = 0; run < runs.runCount; run++) {
            headEntries[run] = lane.getEntry(runAddresses[run]);
        }
    }

    /** Prefetches the first and the last entry at which a frame of each run starts. */
    private void prefetchTrailingRows(int preceding, int[] firstVisible) {
        int[] runStarts = runs.runStarts;
        for (int run = 0; run < runs.runCount; run++) {
            int firstDistance = Math.min(preceding, runStarts[run] - firstVisible[run]);
            int lastDistance = Math.max(firstDistance - (runStarts[run + 1] - runStarts[run] - 1), 0);
            runAddresses[2 * run] = getAddress(runHeaders, run * HEADER_INTS, firstDistance);
            runAddresses[2 * run + 1] = getAddress(runHeaders, run * HEADER_INTS, lastDistance);
        }
        words.prefetchEntries(runAddresses, 2 * runs.runCount);
    }

    /** Adds a frame's part in the block to its part in the ring, with no branch on the lengths of runs. */
    private void sumFrames(PrefixLane lane, int[] starts, int[] ends, long[] target) {
        loadHeadEntries(lane);
        long[] sums = lane.blockSums;
        for (int row = 0; row < runs.rowCount; row++) {
            int run = runs.runsByRow[row];
            int blockStart = Math.max(starts[row], runs.runStarts[run]);
            long ringSum = lane.subtractFrom(
                    headEntries[run], getAddress(runHeaders, run * HEADER_INTS, blockStart - starts[row]));
            target[row] = sums[ends[row]] - sums[blockStart] + ringSum;
        }
    }

    /** Sums frames as if the block were one run. The copy aligns the operands, so that the loop is vectorized. */
    private static void subtractShifted(long[] sums, int preceding, int rowCount, long[] target) {
        if (preceding < rowCount) {
            System.arraycopy(sums, 0, target, preceding, rowCount - preceding);
        }
        for (int row = preceding; row < rowCount; row++) {
            target[row] = sums[row + 1] - target[row];
        }
    }

    /** Makes each entry relative to the newest of its ring, from which it differs by less than 2^31. */
    private void widenWords() {
        words.widenEntries();
        for (int header = 0; header + HEADER_INTS <= keyHeaders.length; header += HEADER_INTS) {
            long headEntry = words.getEntry(getAddress(keyHeaders, header, 0));
            for (int distance = 0; distance <= keyHeaders[header + SIZE]; distance++) {
                int address = getAddress(keyHeaders, header, distance);
                int difference = (int) (words.getEntry(address) - headEntry);
                words.setEntry(address, difference);
            }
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
