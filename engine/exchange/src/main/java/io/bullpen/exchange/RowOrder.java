package io.bullpen.exchange;

import io.bullpen.data.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects and orders the rows of a channel for the exchanges that have one {@code MergeOrder}, or none. */
final class RowOrder {
    /** The keys are interned in chunks of this many rows, which stay in the cache. */
    private static final int CHUNK_ROWS = 2048;

    private final Lane splitLane;
    private final @Nullable Merge merge;

    /** Groups the rows of {@code timeSorter} by {@code keys}. */
    record Merge(TimeSorter timeSorter, List<SortColumn> keys, KeyGrouper grouper) {}

    /** Takes the rows of split keys from {@code splitLane}. Without {@code merge}, rows keep the order of their arrival. */
    RowOrder(Lane splitLane, @Nullable Merge merge) {
        this.splitLane = splitLane;
        this.merge = merge;
    }

    /** Returns the order of a step's rows, whose words {@link #storeWord} must then put into {@code lease}. */
    SortedRows orderRows(ReceivedRows received, RowLayout layout, WordPool.Lease lease) {
        if (merge != null) {
            loadKeys(merge, received);
        }
        List<Section> sections = new ArrayList<>(orderLane(received, splitLane));
        int splitSectionCount = sections.size();
        sections.addAll(orderLane(received, Lane.UNSPLIT));
        return new SortedRows(layout, lease, received.getStrings(), sections, splitSectionCount);
    }

    /** Adds one word of all received rows to {@code rows}, which is the last result of {@link #orderRows}. */
    void storeWord(SortedRows rows, int wordIndex, long[] receivedWords) {
        long[] target = rows.lease().getWords()[wordIndex];
        for (Section section : rows.sections()) {
            if (merge == null) {
                int start = section.start();
                System.arraycopy(receivedWords, start, target, start, section.end() - start);
            } else {
                WordArrays.gatherWords(receivedWords, merge.grouper.getOrder(), section.start(), section.end(), target);
            }
        }
    }

    long getBufferBytes() {
        return merge == null ? 0 : merge.grouper.getBufferBytes();
    }

    long getCacheBytes() {
        return merge == null ? 0 : merge.grouper.getCacheBytes();
    }

    void clearCache() {
        if (merge != null) {
            merge.grouper.clearCache();
        }
    }

    private static void loadKeys(Merge merge, ReceivedRows received) {
        Vector[] keys = merge.keys.stream().map(SortColumn::getRows).toArray(Vector[]::new);
        merge.grouper.beginRows(received.getRowCount());
        for (int start = 0; start < received.getRowCount(); start += CHUNK_ROWS) {
            int end = Math.min(start + CHUNK_ROWS, received.getRowCount());
            for (SortColumn key : merge.keys) {
                key.readRows(received, start, end);
            }
            merge.grouper.addKeys(keys, start, end - start);
        }
    }

    private List<Section> orderLane(ReceivedRows received, Lane lane) {
        int start = received.getStart(lane);
        int end = received.getEnd(lane);
        if (start == end) {
            return List.of();
        }
        if (merge == null) {
            return List.of(new Section(start, end));
        }
        List<Section> sections = merge.grouper.groupRows(merge.timeSorter.getOrder(), start, end);
        merge.timeSorter.resolveTies(merge.grouper.getOrder(), start, end, merge.grouper.getKeyIds());
        return sections;
    }
}
