package io.bullpen.lifecycle.source;

import java.util.concurrent.TimeUnit;

/**
 * Finds a row that is not late among the first ones after lost records. Only rows above all earlier ones count, which a burst with
 * one time or below the cut is not. The batch of a lagging producer is, but it ends with a jump to the times of the others.
 */
final class OrderedRows {
    private static final int MIN_ROW_COUNT = 3;

    /** A step is a jump if it exceeds all earlier ones by this factor, which becomes ever rarer in a steady feed. */
    private static final int JUMP_FACTOR = 2;

    /** A pause of the feed looks like a jump, so this is also the most event time with rows that one can add to a gap. */
    private static final long MAX_RUN_NANOS = TimeUnit.MINUTES.toNanos(10);

    private long firstNanos;
    private long highestNanos;
    private int rowCount;
    private double maxStepNanos;
    private long punctualNanos = Long.MAX_VALUE;

    /** {@code cutNanos} is a time that the partition had reached before the loss. */
    OrderedRows(long cutNanos) {
        highestNanos = cutNanos;
    }

    void addRow(long timeNanos) {
        if (timeNanos <= highestNanos) {
            return;
        }
        if (++rowCount == 1) {
            firstNanos = timeNanos;
        }
        double stepNanos = rowCount == 1 ? 0 : (double) timeNanos - highestNanos;
        if (rowCount == MIN_ROW_COUNT || (rowCount > MIN_ROW_COUNT && stepNanos > JUMP_FACTOR * maxStepNanos)) {
            punctualNanos = timeNanos;
        }
        maxStepNanos = Math.max(maxStepNanos, stepNanos);
        highestNanos = timeNanos;
    }

    /** Returns true if the rows may still be those of a lagging producer, which lie below {@code presentNanos}. */
    boolean canEndWithJump(long presentNanos) {
        return rowCount == 0 || (highestNanos < presentNanos && (double) highestNanos - firstNanos < MAX_RUN_NANOS);
    }

    /** Returns the time of the row after the last jump, or else of the third row, or {@code Long.MAX_VALUE} if there are fewer. */
    long getPunctualNanos() {
        return punctualNanos;
    }
}
