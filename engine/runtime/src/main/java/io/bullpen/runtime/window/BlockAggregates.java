package io.bullpen.runtime.window;

import io.bullpen.runtime.window.aggregate.AggregateTable.Scope;
import java.util.ArrayList;
import java.util.List;

/**
 * Reduces a HOP window of n panes to three segments. The panes form <em>blocks</em> of about the square root of n, so a slide costs
 * a constant number of merges per key on average, and the derived state has about twice that root of groups per key.
 *
 * <pre>
 * panes      | 1 | 2 |   | 3 | 4 | 5 |   | 6 | 7 | 8 |   | 9 |      window = suffix + middle + last total
 * suffixes   [1+2] [2]
 * middle                 [3+4+5           +6+7+8]
 * totals                 [3+4+5]         [6+7+8]         [9]
 * </pre>
 *
 * Whatever is missing is computed on demand. The blocks of different ranges start at different slides, which evens out that work.
 */
final class BlockAggregates {
    private final SegmentLogs logs;
    private final long panesPerSlide;
    private final long slidesPerBlock;

    BlockAggregates(SegmentLogs logs, long panesPerWindow, long panesPerSlide) {
        this.logs = logs;
        this.panesPerSlide = panesPerSlide;
        slidesPerBlock = (long) Math.sqrt((double) panesPerWindow / panesPerSlide);
    }

    /** Returns segments with at least {@code scope} of the panes in [startIndex, endIndex), oldest first. Neither bound ever decreases. */
    List<Segment> coverWindow(KeyRange range, Scope scope, long startIndex, long endIndex) {
        if (scope == Scope.ALL && range.derivedLacksSets) {
            range.listDerivedSegments().forEach(logs::discardSegments);
        }
        range.derivedLacksSets = scope != Scope.ALL;
        long middleStart = findBlockStart(range, startIndex - 1) + slidesPerBlock * panesPerSlide;
        long middleEnd = findBlockStart(range, endIndex);
        updateSuffixes(range, scope, startIndex, middleStart);
        updateTotals(range, scope, middleStart, endIndex);
        updateMiddle(range, scope, middleStart, middleEnd);
        List<Segment> parts = new ArrayList<>(range.suffixes.subList(0, Math.min(1, range.suffixes.size())));
        parts.addAll(range.middle);
        parts.addAll(KeyRange.selectSegments(range.totals, middleEnd, endIndex));
        return parts;
    }

    /** Starts to load what the window from {@code startIndex} needs in most slides. */
    void prefetchWindow(KeyRange range, long startIndex) {
        logs.prefetchSegments(KeyRange.selectSegments(range.suffixes, startIndex, startIndex + panesPerSlide));
        logs.prefetchSegments(range.middle);
    }

    private long findBlockStart(KeyRange range, long paneIndex) {
        long phase = range.choosePhase(slidesPerBlock) * panesPerSlide;
        return paneIndex - Math.floorMod(paneIndex - phase, slidesPerBlock * panesPerSlide);
    }

    private void updateSuffixes(KeyRange range, Scope scope, long startIndex, long endIndex) {
        logs.discardSegments(KeyRange.selectSegments(range.suffixes, Long.MIN_VALUE, startIndex));
        if (!range.suffixes.isEmpty()) {
            return;
        }
        for (List<Segment> pane : range.groupByPane(startIndex, endIndex).reversed()) {
            List<Segment> sources = new ArrayList<>(pane);
            sources.addAll(range.suffixes.subList(0, Math.min(1, range.suffixes.size())));
            range.suffixes.addFirst(logs.mergeSegments(
                    range, sources, scope, Segment.Kind.DERIVED, pane.getFirst().startIndex(), endIndex));
        }
    }

    /** The total of a block starts with the block, and ends after its last pane so far. */
    private void updateTotals(KeyRange range, Scope scope, long startIndex, long endIndex) {
        logs.discardSegments(KeyRange.selectSegments(range.totals, Long.MIN_VALUE, startIndex));
        while (true) {
            List<Segment> added = range.selectPanes(
                    range.totals.isEmpty() ? startIndex : range.totals.getLast().endIndex(), endIndex);
            if (added.isEmpty()) {
                return;
            }
            long blockStart = findBlockStart(range, added.getFirst().startIndex());
            long blockEnd = blockStart + slidesPerBlock * panesPerSlide;
            List<Segment> previous = KeyRange.selectSegments(range.totals, blockStart, blockEnd);
            List<Segment> sources = new ArrayList<>(previous);
            sources.addAll(KeyRange.selectSegments(added, blockStart, blockEnd));
            Segment.Kind kind = blockEnd <= endIndex ? Segment.Kind.MERGED : Segment.Kind.DERIVED;
            Segment total = logs.mergeSegments(
                    range, sources, scope, kind, blockStart, sources.getLast().endIndex());
            logs.discardSegments(previous);
            range.totals.add(total);
        }
    }

    /** The middle changes only when it loses or gains a total. */
    private void updateMiddle(KeyRange range, Scope scope, long startIndex, long endIndex) {
        List<Segment> totals = KeyRange.selectSegments(range.totals, startIndex, endIndex);
        if (totals.isEmpty()) {
            logs.discardSegments(range.middle);
            return;
        }
        long firstIndex = totals.getFirst().startIndex();
        long lastEndIndex = totals.getLast().endIndex();
        List<Segment> sources = totals;
        if (!range.middle.isEmpty() && range.middle.getFirst().startIndex() == firstIndex) {
            if (range.middle.getFirst().endIndex() == lastEndIndex) {
                return;
            }
            sources = new ArrayList<>(range.middle);
            sources.addAll(
                    KeyRange.selectSegments(totals, range.middle.getFirst().endIndex(), endIndex));
        }
        Segment middle = logs.mergeSegments(range, sources, scope, Segment.Kind.DERIVED, firstIndex, lastEndIndex);
        logs.discardSegments(range.middle);
        range.middle.add(middle);
    }
}
