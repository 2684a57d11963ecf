package io.bullpen.environment.log;

/** The offsets from {@code start} to {@code end}, exclusive. The end of a partition includes open transactions. */
public record OffsetRange(long start, long end) {
    public boolean contains(long offset) {
        return start <= offset && offset < end;
    }
}
