package io.bullpen.runtime.over.history;

import io.bullpen.state.Memory;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Chooses the keys that have rings. Rings take less time than chunks, but a checkpoint has all rings of a key that got one row. So a key
 * has them while its rows in a period of event time are many in proportion to their size. No result depends on the choice.
 *
 * <pre>
 * slot: | start of the period, in units of 2^30 ns: 32 bits | rows since then: 32 bits |      0 before the first row
 * </pre>
 */
final class KeyRates {
    private static final int TIME_SHIFT = 30;

    /** About 10 s. */
    private static final int PERIOD = 9;

    /** With a checkpoint in each period, a key at the threshold uploads this much per row. */
    private static final int RING_BYTES_PER_ROW = 32;

    private static final int MIN_ROW_COUNT = 16;

    /** A key keeps its rings until its rate is this many times lower than the one at which it got them. */
    private static final int HYSTERESIS = 3;

    /** The keys that are to get or lose their rings after the tile. */
    final IntArrayList frequentKeyIds = new IntArrayList();

    final IntArrayList rareKeyIds = new IntArrayList();
    private int time;
    private int minRowCount;

    void setTime(long timeNanos) {
        time = (int) (timeNanos >> TIME_SHIFT);
    }

    void setRingBytes(int byteCount) {
        minRowCount = Math.max(MIN_ROW_COUNT, byteCount / RING_BYTES_PER_ROW);
    }

    /** Counts the rows of a run in the slot at {@code address}. */
    void countRun(int keyId, long address, int runLength, boolean hasRings) {
        long slot = Memory.getLong(address);
        int start = slot == 0 ? time : (int) (slot >> Integer.SIZE);
        int rowCount = Math.min((int) slot + runLength, minRowCount);
        long elapsed = Integer.toUnsignedLong(time - start);
        if (elapsed >= PERIOD) {
            if (hasRings && (long) rowCount * HYSTERESIS * PERIOD < minRowCount * elapsed && rowCount < minRowCount) {
                rareKeyIds.add(keyId);
            }
            start = time;
            rowCount = runLength;
        }
        if (!hasRings && rowCount >= minRowCount) {
            frequentKeyIds.add(keyId);
        }
        Memory.putLong(address, (long) start << Integer.SIZE | rowCount);
    }
}
