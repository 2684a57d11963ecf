package io.bullpen.runtime.window;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Position;
import io.bullpen.runtime.window.aggregate.AggregateTable.Scope;
import io.bullpen.runtime.window.aggregate.GroupCodec;
import io.bullpen.runtime.window.aggregate.GroupLayout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored groups of a window merge, as a log-structured merge tree per {@link KeyRange}. No group is ever looked up or changed.
 *
 * <pre>
 * directory: | layout count: varint | layouts | for each range: first key ID: varint | key ID limit: varint | lacks sets: byte |
 *            | for each of its lists: count: varint | segments |
 * </pre>
 */
final class StoredPanes {
    /** The groups of one range then stay in the L2 cache while they are merged. */
    private static final int MAX_RANGE_GROUP_COUNT = 1 << 13;

    /** A range whose groups have objects is also split at this size, unless its segments would become small. */
    private static final long MAX_RANGE_BYTES = 1 << 20;

    private static final long MIN_SPLIT_SEGMENT_BYTES = 1 << 13;

    /** A pane's later segments are merged into an earlier one once they are from this to twice this many times as large. */
    private static final int MIN_FLUSH_RATIO = 3;

    private static final long SEGMENT_HEAP_BYTES = 56;

    private final SegmentLogs logs;
    private final SegmentLogs cacheLogs;

    /** By first key ID. The range of ID 0 always exists. */
    private final NavigableMap<Integer, KeyRange> ranges = new TreeMap<>(Map.of(0, new KeyRange(0)));

    private long directoryBytes;

    /** Both read the same logs. The temporary panes of {@code cacheLogs} are those of the {@link WindowCache}. */
    StoredPanes(SegmentLogs logs, SegmentLogs cacheLogs) {
        this.logs = logs;
        this.cacheLogs = cacheLogs;
    }

    SegmentLogs getCacheLogs() {
        return cacheLogs;
    }

    long estimateLargestSetBytes() {
        return Math.max(
                logs.getAggregates().estimateLargestSetBytes(),
                cacheLogs.getAggregates().estimateLargestSetBytes());
    }

    /** Returns a measure of the work so far. */
    long getProcessedBytes() {
        return logs.getProcessedBytes() + cacheLogs.getProcessedBytes();
    }

    SegmentLogs getLogs() {
        return logs;
    }

    /** Returns the first range from {@code keyId} on, if there is one. */
    @Nullable
    KeyRange findRangeFrom(int keyId) {
        Map.Entry<Integer, KeyRange> entry = ranges.ceilingEntry(keyId);
        return entry == null ? null : entry.getValue();
    }

    Collection<KeyRange> getRanges() {
        return ranges.values();
    }

    /** Returns {@code Long.MAX_VALUE} if no pane is stored. */
    long findOldestPaneIndex() {
        long paneIndex = Long.MAX_VALUE;
        for (KeyRange range : ranges.values()) {
            paneIndex = Math.min(
                    paneIndex,
                    range.panes.isEmpty() ? paneIndex : range.panes.getFirst().startIndex());
        }
        return paneIndex;
    }

    /** Stores the groups of {@code pane}, with {@code commonPosition} as for {@link GroupCodec#writeGroups}. */
    void addPane(Pane pane, @Nullable Position commonPosition) {
        GroupCodec codec = pane.getAggregates().getCodec(Scope.ALL);
        GroupBatch sorted = pane.listSortedGroups();
        forEachRange(sorted, (range, start, end) -> {
            int firstKeyId = sorted.getKeyIds()[start];
            if (end - start > MAX_RANGE_GROUP_COUNT) {
                splitRange(range, chooseSplitKeys(sorted, start, end));
            } else if (firstKeyId >= range.keyIdLimit
                    && firstKeyId - range.firstKeyId >= MAX_RANGE_GROUP_COUNT / 2
                    && countGroups(range.panes) >= MAX_RANGE_GROUP_COUNT / 2) {
                // New keys get a new range, which needs no copy.
                ranges.put(firstKeyId, new KeyRange(firstKeyId));
            } else if (end - start > 1 && hasLargeObjects(range)) {
                splitRange(range, List.of(sorted.getKeyIds()[(start + end) / 2]));
            }
        });
        forEachRange(sorted, (range, start, end) -> {
            long index = pane.getIndex();
            List<Segment> segments = range.selectPanes(index, index + 1);
            segments.add(logs.writeSegment(
                    Segment.Kind.FLUSHED, index, index + 1, codec, sorted.listBatches(start, end), commonPosition));
            range.keyIdLimit = Math.max(range.keyIdLimit, sorted.getKeyIds()[end - 1] + 1);
            compactSegments(range, segments, MIN_FLUSH_RATIO + range.choosePhase(MIN_FLUSH_RATIO + 1));
            if (segments.getLast().groupCount() > 2 * MAX_RANGE_GROUP_COUNT) {
                Pane merged = logs.loadPane(range, List.of(segments.getLast()), Scope.SCALARS);
                List<Integer> splitKeyIds = chooseSplitKeys(merged);
                logs.releasePane(merged);
                splitRange(range, splitKeyIds);
            }
        });
    }

    /**
     * Merges the oldest of {@code segments} whose successors are {@code ratio} times as large with those. So the segments hold
     * each key a bounded number of times, and a group is written again a logarithmic number of times.
     *
     * @param segments a view of panes of {@code range} that no later window divides
     */
    void compactSegments(KeyRange range, List<Segment> segments, long ratio) {
        int first = segments.size();
        long laterBytes = 0;
        for (int i = segments.size() - 1; i >= 0; i--) {
            first = laterBytes >= ratio * segments.get(i).byteCount() ? i : first;
            laterBytes += segments.get(i).byteCount();
        }
        if (first < segments.size()) {
            List<Segment> sources = segments.subList(first, segments.size());
            Segment merged = logs.mergeSegments(
                    range,
                    sources,
                    Scope.ALL,
                    Segment.Kind.MERGED,
                    sources.getFirst().startIndex(),
                    sources.getLast().endIndex());
            logs.discardSegments(sources);
            sources.add(merged);
        }
    }

    /** Returns the key IDs at which the range of {@code pane} should be split, if that has too many groups. */
    static List<Integer> chooseSplitKeys(Pane pane) {
        return pane.size() > 2 * MAX_RANGE_GROUP_COUNT
                ? chooseSplitKeys(pane.listSortedGroups(), 0, pane.size())
                : List.of();
    }

    /** Returns key IDs that divide those at [start, end) of {@code sorted} into parts of half the maximum size. */
    private static List<Integer> chooseSplitKeys(GroupBatch sorted, int start, int end) {
        long partCount = Math.ceilDiv(2 * (end - start), MAX_RANGE_GROUP_COUNT);
        return LongStream.range(1, partCount)
                .mapToObj(part -> sorted.getKeyIds()[start + (int) (part * (end - start) / partCount)])
                .toList();
    }

    /** Removes {@code range} if it has no pane, and otherwise splits it at {@code splitKeyIds}. */
    void resizeRange(KeyRange range, List<Integer> splitKeyIds) {
        if (range.panes.isEmpty()) {
            discardDerivedState(range);
            range.keyIdLimit = 0;
            if (range.firstKeyId > 0) {
                ranges.remove(range.firstKeyId);
            }
        } else if (!splitKeyIds.isEmpty()) {
            splitRange(range, splitKeyIds);
        }
    }

    void discardDerivedState(KeyRange range) {
        range.listDerivedSegments().forEach(logs::discardSegments);
        range.derivedLacksSets = false;
        discardCachedGroups(range);
    }

    void discardCachedGroups(KeyRange range) {
        if (range.cachedGroups != null) {
            cacheLogs.releasePane(range.cachedGroups);
        }
        range.cachedGroups = null;
        range.cachedEndIndex = Long.MIN_VALUE;
    }

    /** Returns the memory on the heap, with that of the directory at the last {@link #writeDirectory}. */
    long getRetainedBytes() {
        return logs.getRetainedBytes() + cacheLogs.getRetainedBytes() + directoryBytes;
    }

    void writeDirectory(ByteWriter target) {
        List<GroupLayout> layouts = new ArrayList<>();
        var entries = new ByteWriter();
        directoryBytes = 0;
        for (KeyRange range : ranges.values()) {
            entries.writeVarint(range.firstKeyId);
            entries.writeVarint(range.keyIdLimit);
            entries.writeByte(range.derivedLacksSets ? 1 : 0);
            for (List<Segment> segments : range.listAllSegments()) {
                entries.writeVarint(segments.size());
                segments.forEach(segment -> segment.writeTo(entries, layouts));
                directoryBytes += segments.size() * SEGMENT_HEAP_BYTES;
            }
        }
        target.writeVarint(layouts.size());
        layouts.forEach(layout -> layout.writeTo(target));
        target.writeBytes(entries.getArray(), 0, entries.getLength());
    }

    /** Reads the rest of {@code source}. */
    void readDirectory(ByteReader source) {
        List<GroupLayout> layouts = Stream.generate(() -> GroupLayout.readFrom(source))
                .limit(source.readVarintAsInt())
                .toList();
        while (source.getRemaining() > 0) {
            var range = new KeyRange(source.readVarintAsInt());
            range.keyIdLimit = source.readVarintAsInt();
            range.derivedLacksSets = source.readByte() != 0;
            ranges.put(range.firstKeyId, range);
            for (List<Segment> segments : range.listAllSegments()) {
                for (int remaining = source.readVarintAsInt(); remaining > 0; remaining--) {
                    segments.add(Segment.readFrom(source, layouts));
                }
            }
        }
    }

    private static long countGroups(List<Segment> segments) {
        return segments.stream().mapToLong(Segment::groupCount).sum();
    }

    private boolean hasLargeObjects(KeyRange range) {
        return logs.getAggregates().hasObjects()
                && range.panes.stream().mapToLong(Segment::byteCount).sum()
                        > Math.max(MAX_RANGE_BYTES, range.panes.size() * MIN_SPLIT_SEGMENT_BYTES);
    }

    private void splitRange(KeyRange range, List<Integer> firstKeyIds) {
        discardDerivedState(range);
        ranges.put(range.firstKeyId, new KeyRange(range.firstKeyId));
        firstKeyIds.forEach(keyId -> ranges.put(keyId, new KeyRange(keyId)));
        GroupCodec codec = logs.getAggregates().getCodec(Scope.ALL);
        for (List<Segment> segments : range.groupByPane(Long.MIN_VALUE, Long.MAX_VALUE)) {
            Pane pane = logs.loadPane(range, segments, Scope.ALL);
            GroupBatch sorted = pane.listSortedGroups();
            forEachRange(sorted, (part, start, end) -> {
                part.panes.add(logs.writeSegment(
                        Segment.Kind.MERGED,
                        segments.getFirst().startIndex(),
                        segments.getLast().endIndex(),
                        codec,
                        sorted.listBatches(start, end),
                        null));
                part.keyIdLimit = Math.max(part.keyIdLimit, sorted.getKeyIds()[end - 1] + 1);
            });
            logs.releasePane(pane);
            logs.discardSegments(new ArrayList<>(segments));
        }
    }

    /** Visits each range that has some of the keys of {@code sorted}. The visitor may split it. */
    private void forEachRange(GroupBatch sorted, RangeVisitor visitor) {
        for (int start = 0, end; start < sorted.size(); start = end) {
            int keyId = sorted.getKeyIds()[start];
            Integer nextKeyId = ranges.higherKey(keyId);
            end = nextKeyId == null ? sorted.size() : sorted.findLowerBound(nextKeyId);
            visitor.visitRange(Objects.requireNonNull(ranges.floorEntry(keyId)).getValue(), start, end);
        }
    }

    /** Receives a range, and the indexes of its keys. */
    @FunctionalInterface
    private interface RangeVisitor {
        void visitRange(KeyRange range, int start, int end);
    }
}
