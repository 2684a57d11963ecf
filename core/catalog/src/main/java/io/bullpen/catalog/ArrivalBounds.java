package io.bullpen.catalog;

import io.bullpen.data.Stored;
import io.bullpen.environment.log.OffsetRange;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The arrival bounds of one partition. A lookup or a change decodes only the blocks that it needs.
 *
 * @param firstReplayableOffset the offset below which a release up to 0.3.0 has evicted bounds for {@link #computeMaxCount}. Their records count as
 *     removed by retention, because a replay would classify them differently.
 * @param blocks the bounds, disjoint and in offset order
 */
public record ArrivalBounds(
        @Stored("partition") int partition,
        @Stored("firstReplayableOffset") long firstReplayableOffset,
        @Stored("blocks") List<ArrivalBoundBlock> blocks) {
    /** At one bound per default {@code 'max-future-skew'}, this many last 11 days. */
    public static final int MAX_COUNT = 1 << 14;

    private static final int MAX_COUNT_PER_STREAM = 1 << 20;

    /** The limit of format version 2, which did not store {@code firstReplayableOffset}. */
    private static final int LEGACY_MAX_COUNT = 512;

    /** Returns the number of bounds that each partition of a stream with {@code partitionCount} partitions keeps. */
    public static int computeMaxCount(int partitionCount) {
        return Math.clamp(MAX_COUNT_PER_STREAM / Math.max(1, partitionCount), LEGACY_MAX_COUNT, MAX_COUNT);
    }

    /** Converts the {@code bounds} of one partition from format version 2. */
    static ArrivalBounds convertLegacyBounds(List<ArrivalBound> bounds) {
        ArrivalBound first = bounds.getFirst();
        return new ArrivalBounds(
                first.partition(),
                bounds.size() < LEGACY_MAX_COUNT ? 0 : first.offsets().start(),
                ArrivalBoundBlock.encodeBlocks(bounds));
    }

    /** One of {@code added} replaces the bounds that start within its offsets. Beyond {@code maxCount}, which only transactions of format 3 exceed, the oldest are evicted. */
    ArrivalBounds addBounds(List<ArrivalBound> added, int maxCount) {
        long minOffset =
                added.stream().mapToLong(bound -> bound.offsets().start()).min().orElseThrow();
        int keptCount = Math.max(0, Math.min(findBlockIndex(minOffset), blocks.size() - 1));
        NavigableMap<Long, ArrivalBound> byOffset = new TreeMap<>();
        Stream.concat(streamBounds(keptCount), added.stream()).forEachOrdered(bound -> {
            byOffset.subMap(bound.offsets().start(), bound.offsets().end()).clear();
            byOffset.put(bound.offsets().start(), bound);
        });
        ArrivalBounds all = withBlocks(blocks.subList(0, keptCount), ArrivalBoundBlock.encodeBlocks(byOffset.values()));
        if (all.countBounds() <= maxCount) {
            return all;
        }
        long firstOffset = all.findStartOfLast(maxCount);
        return new ArrivalBounds(partition, firstOffset, all.removeBoundsBelow(firstOffset).blocks);
    }

    /** Removes the bounds that end at or below {@code offset}. */
    ArrivalBounds removeBoundsBelow(long offset) {
        int index = findBlockIndex(offset);
        if (index == blocks.size()) {
            return withBlocks(List.of(), List.of());
        }
        List<ArrivalBound> remaining = blocks.get(index).decodeBounds(partition).stream()
                .filter(bound -> bound.offsets().end() > offset)
                .toList();
        return withBlocks(ArrivalBoundBlock.encodeBlocks(remaining), blocks.subList(index + 1, blocks.size()));
    }

    /** Returns the bounds of the records below {@code endOffset}. */
    ArrivalBounds truncateAt(long endOffset) {
        List<ArrivalBound> remaining = streamBounds(0)
                .filter(bound -> bound.offsets().start() < endOffset)
                .map(bound -> new ArrivalBound(
                        partition,
                        new OffsetRange(
                                bound.offsets().start(),
                                Math.min(bound.offsets().end(), endOffset)),
                        bound.timeNanos()))
                .toList();
        return new ArrivalBounds(
                partition, Math.min(firstReplayableOffset, endOffset), ArrivalBoundBlock.encodeBlocks(remaining));
    }

    public int countBounds() {
        return blocks.stream().mapToInt(ArrivalBoundBlock::boundCount).sum();
    }

    /** Returns the offset that follows the last bound, or 0. */
    long getEndOffset() {
        return blocks.isEmpty() ? 0 : blocks.getLast().endOffset();
    }

    /** Returns the last two bounds, or all if there are fewer. */
    public List<ArrivalBound> listLastTwo() {
        List<ArrivalBound> bounds = streamBounds(Math.max(0, blocks.size() - 2)).toList();
        return bounds.subList(Math.max(0, bounds.size() - 2), bounds.size());
    }

    /** Returns the bounds that {@code earlier} lacks. */
    public Stream<ArrivalBound> streamBoundsAddedSince(ArrivalBounds earlier) {
        Set<ArrivalBoundBlock> known = Set.copyOf(earlier.blocks);
        return blocks.stream()
                .filter(block -> !known.contains(block))
                .flatMap(block -> block.decodeBounds(partition).stream())
                .filter(bound -> !earlier.findBoundFrom(bound.offsets().start()).equals(Optional.of(bound)));
    }

    /** Returns the first bound that covers {@code offset} or a later offset. */
    public Optional<ArrivalBound> findBoundFrom(long offset) {
        return offset >= getEndOffset()
                ? Optional.empty()
                : streamBounds(findBlockIndex(offset))
                        .filter(bound -> bound.offsets().end() > offset)
                        .findFirst();
    }

    Stream<ArrivalBound> streamBounds(int firstBlockIndex) {
        return blocks.subList(firstBlockIndex, blocks.size()).stream()
                .flatMap(block -> block.decodeBounds(partition).stream());
    }

    /** Returns the first offset of the last {@code boundCount} bounds. */
    private long findStartOfLast(int boundCount) {
        return streamBounds(0)
                .skip((long) countBounds() - boundCount)
                .findFirst()
                .orElseThrow()
                .offsets()
                .start();
    }

    /** Returns the index of the first block that ends above {@code offset}, or the number of blocks. */
    private int findBlockIndex(long offset) {
        return (int)
                blocks.stream().takeWhile(block -> block.endOffset() <= offset).count();
    }

    private ArrivalBounds withBlocks(List<ArrivalBoundBlock> first, List<ArrivalBoundBlock> second) {
        return new ArrivalBounds(
                partition,
                firstReplayableOffset,
                Stream.concat(first.stream(), second.stream()).toList());
    }
}
