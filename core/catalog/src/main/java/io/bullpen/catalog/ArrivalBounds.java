package io.bullpen.catalog;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The arrival bounds of one partition. Beyond {@link #MAX_COUNT} the oldest is removed, and its records then count as
 * removed by retention, because a replay would classify them differently.
 *
 * @param bounds disjoint, in offset order
 */
public record ArrivalBounds(List<ArrivalBound> bounds) {
    public static final int MAX_COUNT = 512;

    /** Returns the bounds of all partitions. One of {@code added} replaces the bounds that start within its offsets. */
    static List<ArrivalBound> mergeBounds(List<ArrivalBound> existing, List<ArrivalBound> added) {
        Map<Integer, NavigableMap<Long, ArrivalBound>> byPartition = new TreeMap<>();
        Stream.concat(existing.stream(), added.stream()).forEachOrdered(bound -> {
            NavigableMap<Long, ArrivalBound> byOffset =
                    byPartition.computeIfAbsent(bound.partition(), _ -> new TreeMap<>());
            byOffset.tailMap(bound.offsets().start()).keySet().removeIf(bound.offsets()::contains);
            byOffset.put(bound.offsets().start(), bound);
            if (byOffset.size() > MAX_COUNT) {
                byOffset.pollFirstEntry();
            }
        });
        return byPartition.values().stream()
                .flatMap(byOffset -> byOffset.values().stream())
                .toList();
    }

    /** Returns the offset below which a bound may have been removed. */
    public long findFirstReplayableOffset() {
        return bounds.size() < MAX_COUNT ? 0 : bounds.getFirst().offsets().start();
    }

    /** Returns true if the records from {@code offset} remain replayable with one more bound. */
    public boolean canAddBound(long offset) {
        return bounds.size() < MAX_COUNT || bounds.get(1).offsets().start() <= offset;
    }

    /** Returns the first bound that covers {@code offset} or a later offset. */
    public Optional<ArrivalBound> findBoundFrom(long offset) {
        return bounds.stream().filter(bound -> bound.offsets().end() > offset).findFirst();
    }
}
