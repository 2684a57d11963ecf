package io.bullpen.runtime.over;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Ranges of consecutive rows, each of which is paired with consecutive addresses of a history. */
final class RingSegments {
    int count;

    /** The segments in rings precede those in the staged block, which is in the cache. */
    int ringSegmentCount;

    int[] firstRows = {};
    int[] firstAddresses = {};
    int[] lengths = {};

    /** For a segment in a ring, the address that follows it there. */
    int[] nextAddresses = {};

    void clear() {
        count = 0;
        ringSegmentCount = 0;
    }

    /**
     * Pairs each row of the block with the entry before its frame, which has {@code precedingCount} earlier rows.
     *
     * @param blockAddress the address of the entry that precedes the first row of the block
     */
    void describeFrames(KeyRuns runs, KeyRings rings, int precedingCount, int blockAddress) {
        clear();
        for (int run = 0; run < runs.runCount; run++) {
            int keyId = runs.runKeyIds[run];
            int length = Math.min(precedingCount, runs.getRunLength(run));
            addRingRange(rings, keyId, runs.runStarts[run], rings.getAddress(keyId, precedingCount), length);
        }
        for (int run = 0; run < runs.runCount; run++) {
            int start = runs.runStarts[run];
            addSegment(
                    start + precedingCount,
                    blockAddress + start,
                    Math.max(runs.getRunLength(run) - precedingCount, 0),
                    0);
        }
    }

    /** Pairs the rows of the block that stay in their ring with the addresses at which they are appended. */
    void describeAppends(KeyRuns runs, KeyRings rings) {
        clear();
        for (int run = 0; run < runs.runCount; run++) {
            int keyId = runs.runKeyIds[run];
            int keptCount = Math.min(runs.getRunLength(run), rings.getCapacity(keyId));
            int skippedCount = runs.getRunLength(run) - keptCount;
            int index = (rings.getHeadIndex(keyId) + 1 + skippedCount) % rings.getCapacity(keyId);
            addRingRange(
                    rings, keyId, runs.runStarts[run] + skippedCount, rings.getFirstAddress(keyId) + index, keptCount);
        }
    }

    /** Adds {@code length} entries of a key's ring from {@code address} onward, as two segments if they wrap around. */
    void addRingRange(KeyRings rings, int keyId, int firstRow, int address, int length) {
        int ringStart = rings.getFirstAddress(keyId);
        int lengthToEnd = ringStart + rings.getCapacity(keyId) - address;
        if (length < lengthToEnd) {
            addSegment(firstRow, address, length, address + length);
        } else {
            addSegment(firstRow, address, lengthToEnd, ringStart);
            addSegment(firstRow + lengthToEnd, ringStart, length - lengthToEnd, ringStart + length - lengthToEnd);
        }
        ringSegmentCount = count;
    }

    /** Omits an empty segment. */
    private void addSegment(int firstRow, int address, int length, int nextAddress) {
        if (count == lengths.length) {
            growArrays();
        }
        firstRows[count] = firstRow;
        firstAddresses[count] = address;
        lengths[count] = length;
        nextAddresses[count] = nextAddress;
        count += Integer.signum(length);
    }

    private void growArrays() {
        lengths = IntArrays.grow(lengths, count + 1);
        firstRows = Arrays.copyOf(firstRows, lengths.length);
        firstAddresses = Arrays.copyOf(firstAddresses, lengths.length);
        nextAddresses = Arrays.copyOf(nextAddresses, lengths.length);
    }
}
