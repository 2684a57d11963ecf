package io.bullpen.runtime.over.history;

/**
 * The rows that a history keeps for each key.
 *
 * @param rowLimit the size of the longest ROWS frame
 * @param ringRows the size of the longest ROWS frame of at most {@link #MAX_RING_ROWS}. None of its rows is sealed.
 * @param hasRange true if a RANGE frame may need more than {@code rowLimit}
 */
public record Retention(int rowLimit, int ringRows, boolean hasRange) {
    public static final int MAX_RING_ROWS = 1 << 10;

    boolean exceedsRing() {
        return hasRange || rowLimit > ringRows;
    }
}
