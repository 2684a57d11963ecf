package io.bullpen.runtime.window;

import io.bullpen.data.Hashing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The segments of the keys from one ID to the first ID of the next range. They are merged together, in the cache. */
final class KeyRange {
    final int firstKeyId;

    /** No segment has this key ID or a higher one. */
    int keyIdLimit;

    /** All stored rows, by start index and then in the order in which they were added. */
    final List<Segment> panes = new ArrayList<>();

    // What BlockAggregates derives from the panes, by start index.
    final List<Segment> totals = new ArrayList<>();
    final List<Segment> suffixes = new ArrayList<>();
    final List<Segment> middle = new ArrayList<>();

    /** What {@link WindowCache} derives from the panes before {@code cachedEndIndex}. It is not stored. */
    @Nullable
    Pane cachedGroups;

    long cachedEndIndex = Long.MIN_VALUE;

    /** True if a derived segment may lack the value sets. */
    boolean derivedLacksSets;

    KeyRange(int firstKeyId) {
        this.firstKeyId = firstKeyId;
    }

    /** Returns a view of the {@code segments} that start in [startIndex, endIndex). */
    static List<Segment> selectSegments(List<Segment> segments, long startIndex, long endIndex) {
        int first = findLowerBound(segments, startIndex);
        return segments.subList(first, Math.max(first, findLowerBound(segments, endIndex)));
    }

    /** Returns a view of the segments of the panes in [startIndex, endIndex). */
    List<Segment> selectPanes(long startIndex, long endIndex) {
        return selectSegments(panes, startIndex, endIndex);
    }

    /** Returns a view of the segments of each pane in [startIndex, endIndex), oldest first. */
    List<List<Segment>> groupByPane(long startIndex, long endIndex) {
        List<List<Segment>> groups = new ArrayList<>();
        for (int i = findLowerBound(panes, startIndex);
                i < panes.size() && panes.get(i).startIndex() < endIndex;
                i += groups.getLast().size()) {
            groups.add(selectPanes(panes.get(i).startIndex(), panes.get(i).startIndex() + 1));
        }
        return groups;
    }

    /** Returns a number from 0 to {@code bound} that spreads periodic work of the ranges over time. */
    long choosePhase(long bound) {
        return Math.floorMod(Hashing.mixWord(firstKeyId), bound);
    }

    List<List<Segment>> listDerivedSegments() {
        return List.of(totals, suffixes, middle);
    }

    /** Returns the lists that a checkpoint holds. */
    List<List<Segment>> listAllSegments() {
        return List.of(panes, totals, suffixes, middle);
    }

    private static int findLowerBound(List<Segment> segments, long startIndex) {
        int low = 0;
        for (int high = segments.size(); low < high; ) {
            int center = (low + high) >>> 1;
            if (segments.get(center).startIndex() < startIndex) {
                low = center + 1;
            } else {
                high = center;
            }
        }
        return low;
    }
}
