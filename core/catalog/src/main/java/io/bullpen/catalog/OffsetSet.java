package io.bullpen.catalog;

import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.stream.Stream;

/** Offsets of one partition, as nonempty ranges that are in order and do not touch. */
public record OffsetSet(List<OffsetRange> ranges) {
    public static final OffsetSet EMPTY = new OffsetSet(List.of());

    /** Returns the offsets of {@code range}, which may be empty. */
    public static OffsetSet of(OffsetRange range) {
        return startingAt(range.start()).retainBelow(range.end());
    }

    static OffsetSet startingAt(long offset) {
        return new OffsetSet(List.of(new OffsetRange(offset, Long.MAX_VALUE)));
    }

    public boolean contains(long offset) {
        return ranges.stream().anyMatch(range -> range.contains(offset));
    }

    public boolean startsBelow(long offset) {
        return !ranges.isEmpty() && ranges.getFirst().start() < offset;
    }

    /** Returns the offset after the last one, or 0 if it is empty. */
    public long getEnd() {
        return ranges.isEmpty() ? 0 : ranges.getLast().end();
    }

    public boolean isUnbounded() {
        return getEnd() == Long.MAX_VALUE;
    }

    public OffsetSet retainBelow(long offset) {
        return subtract(startingAt(offset));
    }

    public OffsetSet retainFrom(long offset) {
        return subtract(retainBelow(offset));
    }

    public OffsetSet add(OffsetSet other) {
        return startingAt(0).subtract(startingAt(0).subtract(this).subtract(other));
    }

    public OffsetSet subtract(OffsetSet other) {
        List<OffsetRange> remaining = ranges;
        for (OffsetRange removed : other.ranges) {
            remaining = remaining.stream()
                    .flatMap(range -> Stream.of(
                            new OffsetRange(range.start(), Math.min(range.end(), removed.start())),
                            new OffsetRange(Math.max(range.start(), removed.end()), range.end())))
                    .filter(range -> range.start() < range.end())
                    .toList();
        }
        return new OffsetSet(remaining);
    }
}
