package io.bullpen.environment.log;

import io.bullpen.data.Stored;

/** The offsets from {@code start} to {@code end}, exclusive. The end of a partition includes open transactions. */
public record OffsetRange(
        @Stored("start") long start, @Stored("end") long end) {
    public boolean contains(long offset) {
        return start <= offset && offset < end;
    }
}
