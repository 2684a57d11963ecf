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
    private final List<Section> sections = new ArrayList<>();
    private int splitSectionCount;
    private long[][] words = {};

    /** Groups the rows of {@code timeSorter} by {@code keys}. */
    record Merge(TimeSorter timeSorter, List<SortColumn> keys, KeyGrouper grouper) {}

    /** Takes the rows of split keys from {@code splitLane}. Without {@code merge}, rows keep the order of their arrival. */
    RowOrder(Lane splitLane, @Nullable Merge merge) {
        this.splitLane = splitLane;
        this.merge = merge;
    }

    /** Begins a step, with room for {@code wordCount} words per row. */
    void orderRows(ReceivedRows received, int wordCount) {
        words = WordArrays.growArrays(words, wordCount, received.getRowCount());
        if (merge != null) {
            loadKeys(merge, received);
        }
        sections.clear();
        orderLane(received, splitLane);
        splitSectionCount = sections.size();
        orderLane(received, Lane.UNSPLIT);
    }

    /** Takes one word of all received rows. */
    void storeWord(int wordIndex, long[] receivedWords) {
        for (Section section : sections) {
            if (merge == null) {
                int start = section.start();
                System.arraycopy(receivedWords, start, words[wordIndex], start, section.end() - start);
            } else {
                WordArrays.gatherWords(
                        receivedWords, merge.grouper.getOrder(), section.start(), section.end(), words[wordIndex]);
            }
        }
    }

    /** Ends a step. The next one overwrites the result if {@code reusesArrays} is true. */
    SortedRows finishRows(RowLayout layout, ReceivedRows received, boolean reusesArrays) {
        var rows = new SortedRows(layout, words, received.getStrings(), List.copyOf(sections), splitSectionCount);
        words = reusesArrays ? words : new long[0][];
        return rows;
    }

    long getBufferBytes() {
        return WordArrays.countBytes(words) + (merge == null ? 0 : merge.grouper.getBufferBytes());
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

    private void orderLane(ReceivedRows received, Lane lane) {
        int start = received.getStart(lane);
        int end = received.getEnd(lane);
        if (start == end) {
            return;
        }
        if (merge == null) {
            sections.add(new Section(start, end, 1));
        } else {
            sections.addAll(merge.grouper.groupRows(merge.timeSorter.getOrder(), start, end));
            merge.timeSorter.resolveTies(merge.grouper.getOrder(), start, end, merge.grouper.getKeyIds());
        }
    }
}
