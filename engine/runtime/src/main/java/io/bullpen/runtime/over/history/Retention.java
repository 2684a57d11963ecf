package io.bullpen.runtime.over.history;

import java.util.List;

/**
 * The rows that a history must keep.
 *
 * @param lanes has an element per lane
 * @param rangeNanos the longest RANGE frame, or -1 for a history of ROWS frames. The first column of the former is the time.
 * @param storesSlots true if frames are so long that their cursors and sums are part of checkpoints
 */
public record Retention(List<Lane> lanes, long rangeNanos, boolean storesSlots) {
    /** A checkpoint repeats a whole ring, but only the last of a key's chunks. */
    public static final int MAX_RING_ROWS = 512;
    /**
     * What the calls of one lane need.
     *
     * @param rowCount how many of the lane's last rows its ROWS frames need; 0 if the lane is unused
     * @param startNanos the earliest start of its calls
     * @param latestStartNanos the latest start of its calls
     */
    public record Lane(int rowCount, long startNanos, long latestStartNanos) {}

    public boolean isRange() {
        return rangeNanos >= 0;
    }

    /** Returns true if the frames are short ROWS frames, whose frequent keys have rings. */
    public boolean usesRings() {
        return !isRange() && lanes.stream().allMatch(lane -> lane.rowCount() <= MAX_RING_ROWS);
    }

    /** Returns {@code timeNanos - rangeNanos}, or the least time if that underflows. */
    public static long subtractRange(long timeNanos, long rangeNanos) {
        return Math.max(timeNanos, Long.MIN_VALUE + rangeNanos) - rangeNanos;
    }
}
