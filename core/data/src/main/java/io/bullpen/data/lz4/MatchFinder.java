package io.bullpen.data.lz4;

import io.bullpen.data.ByteLines;
import java.util.Arrays;

/**
 * Finds what each record of a block has in common with one earlier record: the last of the same length and layout, whose
 * fields then lie at the same offsets, or else its predecessor. One vector comparison covers a <em>segment</em> of a record, and
 * nothing is searched, so no branch depends on the bytes.
 */
final class MatchFinder {
    /** A segment's mask keeps its top bit clear, so that adding its lowest set bit cannot overflow. */
    static final int MAX_SEGMENT_BYTES = ByteLines.LINE_BYTES - 1;

    /** A run of equal bytes up to this length that reaches the end of a segment moves to the next segment. */
    private static final int MAX_DEFERRED_BYTES = 47;

    private static final int MIN_MATCH_BYTES = 6;

    /** The format forbids a match that starts in the last 12 bytes of a block. */
    private static final int FINAL_LITERAL_BYTES = 12;

    private static final int SLOT_COUNT = 1 << 10;

    /** For each segment with a match, a bit for each of its bytes that belongs to one. */
    final long[] masks = new long[RecordBlock.MAX_BYTES / MIN_MATCH_BYTES + 1];

    /** The index of each of those segments in the high half, and its distance from the earlier bytes in the low half. */
    final int[] locations = new int[masks.length];

    /** The start of the last record of each length and layout, or 0. */
    private final int[] lastStarts = new int[SLOT_COUNT];

    /** Returns the number of segments with a match. */
    int findMatches(RecordBlock block) {
        byte[] bytes = block.getBytes();
        int[] entries = block.getEntries();
        int endRecord = block.getRecordCount() - 1;
        while (endRecord > 0 && RecordBlock.getStart(entries[endRecord]) > block.getLength() - FINAL_LITERAL_BYTES) {
            endRecord--;
        }
        Arrays.fill(lastStarts, 0);
        return compareRecords(bytes, entries, endRecord, lastStarts, masks, locations);
    }

    private static int compareRecords(
            byte[] bytes, int[] entries, int endRecord, int[] lastStarts, long[] masks, int[] locations) {
        int count = 0;
        for (int record = 1; record < endRecord; record++) {
            int index = RecordBlock.getStart(entries[record]);
            int end = RecordBlock.getStart(entries[record + 1]);
            int slot = (((end - index) << 3) + ((entries[record] & 0xFF) >>> 1)) & (SLOT_COUNT - 1);
            int similarStart = lastStarts[slot];
            lastStarts[slot] = index;
            int isAbsent = (similarStart - 1) >> 31;
            int distance = index - (similarStart | (isAbsent & RecordBlock.getStart(entries[record - 1])));
            while (end - index > MAX_SEGMENT_BYTES) {
                long equal = ByteLines.compareLines(bytes, index, index - distance);
                int deferredBytes = Long.numberOfLeadingZeros(~equal);
                int isShort = (deferredBytes - MAX_DEFERRED_BYTES - 1) >> 31;
                int length = ByteLines.LINE_BYTES - Math.max(1, deferredBytes & isShort);
                count = addSegment(equal, index, length, distance, count, masks, locations);
                index += length;
            }
            long equal = ByteLines.compareLines(bytes, index, index - distance);
            count = addSegment(equal, index, end - index, distance, count, masks, locations);
        }
        return count;
    }

    /** Keeps the runs of {@link #MIN_MATCH_BYTES}. A shorter one saves at most two bytes, and costs as much time as any other. */
    private static int addSegment(
            long equal, int index, int length, int distance, int count, long[] masks, int[] locations) {
        long bits = equal & ((1L << length) - 1);
        bits &= bits >>> 1;
        bits &= (bits >>> 2) & (bits >>> 4);
        bits |= bits << 1;
        bits |= (bits << 2) | (bits << 4);
        masks[count] = bits;
        locations[count] = (index << Short.SIZE) | distance;
        return count + (int) (-bits >>> 63);
    }
}
