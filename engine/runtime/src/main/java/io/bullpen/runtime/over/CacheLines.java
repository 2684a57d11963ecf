package io.bullpen.runtime.over;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * An address in each cache line that a loop is about to read. A lane loads them in a loop that does nothing else, in which
 * the misses overlap. A line that is missing from the list costs about five times as much.
 */
final class CacheLines {
    int[] addresses = {};
    int count;

    /** Lists the lines of an address per row, which are mostly consecutive within a run. */
    void listRuns(KeyRuns runs, int[] rowAddresses, int entriesPerLine) {
        addresses = IntArrays.grow(addresses, runs.rowCount + 1, 0);
        int next = 0;
        for (int run = 0; run < runs.runCount; run++) {
            int row = runs.runStarts[run];
            int lastRow = runs.runStarts[run + 1] - 1;
            addresses[next++] = rowAddresses[row];
            while (lastRow - row > entriesPerLine) {
                row += entriesPerLine;
                addresses[next++] = rowAddresses[row];
            }
            addresses[next] = rowAddresses[lastRow];
            next += Integer.signum(lastRow - row);
        }
        count = next;
    }

    /** Lists the lines that {@code segments} cover in rings. */
    void listSegments(RingSegments segments, int entriesPerLine) {
        int next = 0;
        for (int segment = 0; segment < segments.ringSegmentCount; segment++) {
            int address = segments.firstAddresses[segment];
            int lastAddress = address + segments.lengths[segment] - 1;
            addresses = IntArrays.grow(addresses, next + segments.lengths[segment] + 1);
            addresses[next++] = address;
            while (lastAddress - address > entriesPerLine) {
                address += entriesPerLine;
                addresses[next++] = address;
            }
            addresses[next] = lastAddress;
            next += Integer.signum(lastAddress - address);
        }
        count = next;
    }
}
