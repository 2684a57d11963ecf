package io.bullpen.data;

/**
 * A point in event order. As a boundary, it separates the rows below it from the rows at or above it.
 *
 * @param sequence the source partition in the high 16 bits and the offset in the low 48 bits, or
 *     {@code Long.MIN_VALUE} for the point before all rows of {@code timeNanos}
 */
public record Position(
        @Stored("timeNanos") long timeNanos,
        @Stored("sequence") long sequence) implements Comparable<Position> {
    public static final Position BEGINNING = atTime(Long.MIN_VALUE);
    public static final int OFFSET_BITS = 48;

    public static Position atTime(long timeNanos) {
        return new Position(timeNanos, Long.MIN_VALUE);
    }

    public static long toSequence(int partition, long offset) {
        return ((long) partition << OFFSET_BITS) | offset;
    }

    public static int getPartition(long sequence) {
        return (int) (sequence >>> OFFSET_BITS);
    }

    public static long getOffset(long sequence) {
        return sequence & ((1L << OFFSET_BITS) - 1);
    }

    public static Position min(Position left, Position right) {
        return left.isAbove(right) ? right : left;
    }

    public static Position max(Position left, Position right) {
        return left.isAbove(right) ? left : right;
    }

    public boolean isAbove(long rowTimeNanos, long rowSequence) {
        return timeNanos > rowTimeNanos || (timeNanos == rowTimeNanos && sequence > rowSequence);
    }

    /** Returns the first event time of which no row is below this boundary. */
    public long roundUpToTime() {
        return sequence == Long.MIN_VALUE ? timeNanos : timeNanos + 1;
    }

    public boolean isAbove(Position other) {
        return isAbove(other.timeNanos, other.sequence);
    }

    @Override
    public int compareTo(Position other) {
        int byTime = Long.compare(timeNanos, other.timeNanos);
        return byTime != 0 ? byTime : Long.compare(sequence, other.sequence);
    }
}
