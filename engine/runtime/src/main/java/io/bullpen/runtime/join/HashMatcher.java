package io.bullpen.runtime.join;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Finds the rows with a probe's fingerprint, for equalities that are not among the keys. It indexes the loaded rows of one key for
 * one step, in a table that stays in the cache. For a short interval, that is much cheaper than a key per distinct value.
 */
final class HashMatcher extends RowMatcher {
    /** A key is indexed once its probes have compared this many times as many rows as it has. */
    private static final int SCANS_BEFORE_INDEX = 2;

    private static final int NONE = -1;

    private final PairFilter filter;
    private final JoinInput probes;
    private final RowSummaries summaries;
    private final int summaryOffset;
    private long scannedCount;

    /** Is 0 until the key is indexed. */
    private int bucketCount;

    /** The first row of each bucket that has not left the interval, as its index less {@link #firstIndex}. */
    private int[] buckets = {};

    private int[] nextRows = {};
    private long[] rowAddresses = {};
    private int firstIndex;

    HashMatcher(KeyRows rows, PairFilter filter, JoinInput probes) {
        super(rows);
        this.filter = filter;
        this.probes = probes;
        summaries = rows.getInput().getSummaries();
        summaryOffset = rows.getInput().getFormat().getSummaryOffset();
    }

    @Override
    void loadKey(int keyId, long firstNanos, long lastNanos) {
        super.loadKey(keyId, firstNanos, lastNanos);
        scannedCount = 0;
        bucketCount = 0;
    }

    @Override
    boolean matchesAllRows() {
        return false;
    }

    @Override
    int listMatches(long probe) {
        count = 0;
        long fingerprint = probes.getSummaries().getFingerprint(probes.getSummary(probe));
        if (bucketCount == 0) {
            scannedCount += end.getIndex() - start.getIndex();
            if (scannedCount <= (long) SCANS_BEFORE_INDEX * rows.getRowCount()) {
                scanRows(probe, fingerprint);
                return 0;
            }
            buildIndex();
        }
        int bucket = (int) fingerprint & (bucketCount - 1);
        int row = buckets[bucket];
        while (row != NONE && row < start.getIndex() - firstIndex) {
            row = nextRows[row];
            buckets[bucket] = row;
        }
        int testCount = 0;
        for (; row != NONE && row < end.getIndex() - firstIndex; row = nextRows[row], testCount++) {
            testRow(firstIndex + row, rowAddresses[row], probe, fingerprint);
        }
        return testCount - count;
    }

    @Override
    long getHeapBytes() {
        return super.getHeapBytes()
                + ((long) buckets.length + nextRows.length) * Integer.BYTES
                + (long) rowAddresses.length * Long.BYTES;
    }

    private void scanRows(long probe, long fingerprint) {
        for (int chunk = start.getChunk(), index = start.getIndex(); index < end.getIndex(); chunk++) {
            long address = rows.getAddress(chunk, index);
            int chunkEnd = Math.min(rows.getStart(chunk + 1), end.getIndex());
            for (; index < chunkEnd; index++, address += rows.getRowBytes()) {
                testRow(index, address, probe, fingerprint);
            }
        }
    }

    private void testRow(int index, long address, long probe, long fingerprint) {
        if (summaries.getFingerprint(address + summaryOffset) == fingerprint) {
            filter.setProbe(probe);
            if (filter.acceptsRow(address)) {
                addMatch(index, address);
            }
        }
    }

    private void buildIndex() {
        firstIndex = start.getIndex();
        int rowCount = -firstIndex;
        bucketCount = Integer.highestOneBit(Math.min(rowCount, 1 << 28)) * 4;
        buckets = IntArrays.grow(buckets, bucketCount, 0);
        nextRows = IntArrays.grow(nextRows, rowCount, 0);
        rowAddresses = LongArrays.grow(rowAddresses, rowCount, 0);
        Arrays.fill(buckets, 0, bucketCount, NONE);
        for (int chunk = rows.getEndChunk() - 1, index = -1; index >= firstIndex; chunk--) {
            long address = rows.getAddress(chunk, index);
            int chunkStart = Math.max(rows.getStart(chunk), firstIndex);
            for (; index >= chunkStart; index--, address -= rows.getRowBytes()) {
                if (summaries.getMask(address + summaryOffset) != 0) {
                    int bucket = (int) summaries.getFingerprint(address + summaryOffset) & (bucketCount - 1);
                    rowAddresses[index - firstIndex] = address;
                    nextRows[index - firstIndex] = buckets[bucket];
                    buckets[bucket] = index - firstIndex;
                }
            }
        }
    }
}
