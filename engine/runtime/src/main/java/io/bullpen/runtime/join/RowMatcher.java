package io.bullpen.runtime.join;

import io.bullpen.data.SaturatingMath;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Finds the rows of one input that pair with a <em>probe</em>, which is a row of the other. This class lists all rows in the probe's
 * interval, and its subclasses only those that can meet {@link PairDemands}.
 */
class RowMatcher {
    final KeyRows rows;

    // These two bound the current interval.
    final KeyRows.Cursor start;
    final KeyRows.Cursor end;

    // These three are the matches of the last probe, in event order.
    long[] addresses = {};
    int[] indexes = {};
    int count;

    RowMatcher(KeyRows rows) {
        this.rows = rows;
        start = rows.new Cursor();
        end = rows.new Cursor();
    }

    /** Returns the fastest matcher of the rows of {@code searched}, which is the input at {@code inputIndex}. */
    static RowMatcher create(PairDemands demands, int inputIndex, JoinInput searched, JoinInput probes) {
        KeyRows rows = new KeyRows(searched);
        PairFilter filter = new PairFilter(demands, inputIndex == 1, searched, probes);
        if (searched.getSummaries().hasFingerprints()) {
            return new HashMatcher(rows, filter, probes);
        }
        return searched.getSummaries().isSelective() ? new SummaryMatcher(rows, filter) : new RowMatcher(rows);
    }

    /** Is {@link KeyRows#loadKey}, and precedes the key's probes. */
    void loadKey(int keyId, long firstNanos, long lastNanos) {
        rows.loadKey(keyId, firstNanos, lastNanos);
        start.moveToStart();
        end.moveToStart();
    }

    /** Selects the rows from {@code firstNanos} to {@code lastNanos}, and returns true if there are any. Neither may decrease. */
    final boolean advanceInterval(long firstNanos, long lastNanos) {
        start.skipBefore(firstNanos);
        end.skipBefore(SaturatingMath.addSaturated(lastNanos, 1));
        return start.getIndex() < end.getIndex();
    }

    /** Returns true if every probe with the same interval has the same matches, if it is demanded. */
    boolean matchesAllRows() {
        return true;
    }

    /** Lists the matches of the row at {@code probe} in the current interval, which is not empty. Returns the rows that it tested in vain. */
    int listMatches(long probe) {
        count = end.getIndex() - start.getIndex();
        addresses = LongArrays.grow(addresses, count, 0);
        for (int chunk = start.getChunk(), index = start.getIndex(), i = 0; i < count; chunk++) {
            long address = rows.getAddress(chunk, index);
            int chunkEnd = Math.min(rows.getStart(chunk + 1), end.getIndex());
            for (; index < chunkEnd; index++, address += rows.getRowBytes()) {
                addresses[i++] = address;
            }
        }
        return 0;
    }

    long getHeapBytes() {
        return rows.getHeapBytes() + (long) addresses.length * Long.BYTES + (long) indexes.length * Integer.BYTES;
    }

    final void addMatch(int index, long address) {
        if (count == indexes.length) {
            indexes = IntArrays.grow(indexes, count + 1);
            addresses = LongArrays.grow(addresses, indexes.length);
        }
        indexes[count] = index;
        addresses[count++] = address;
    }

    /** Lists the rows from {@code first} to {@code last} of {@code chunk} that pass {@code filter}, and returns how many failed. */
    final int testRows(int chunk, int first, int last, PairFilter filter) {
        int previousCount = count;
        long address = rows.getAddress(chunk, first);
        for (int index = first; index <= last; index++, address += rows.getRowBytes()) {
            if (filter.acceptsRow(address)) {
                addMatch(index, address);
            }
        }
        return last - first + 1 - (count - previousCount);
    }
}
