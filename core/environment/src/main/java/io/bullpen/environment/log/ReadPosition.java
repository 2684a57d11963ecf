package io.bullpen.environment.log;

import io.bullpen.data.Stored;

/**
 * How far a partition has been read. Only a new leader can replace records, so the pair identifies all records below
 * {@code offset}, even if the partition is truncated and grows to that offset again.
 *
 * @param leaderEpoch the epoch of the leader that appended the record before {@code offset}
 */
public record ReadPosition(
        @Stored("offset") long offset,
        @Stored("leaderEpoch") int leaderEpoch) {
    public static final int UNKNOWN_EPOCH = -1;

    public static ReadPosition max(ReadPosition first, ReadPosition second) {
        return second.offset > first.offset ? second : first;
    }
}
