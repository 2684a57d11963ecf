package io.bullpen.plan.table;

/** The rows of a reference table over event time. Any thread may call it, and it does not block. */
public interface ReferenceRows {
    /** Returns the version that a row at {@code timeNanos} joins. Throws a {@code QueryException} if that has been freed. */
    ReferenceVersion getVersion(long timeNanos);

    /** Returns the time of the last change at or before {@code timeNanos}, or {@code Long.MIN_VALUE}. */
    long findLastChangeNanos(long timeNanos);
}
