package io.bullpen.session.read;

import io.bullpen.environment.log.OffsetRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offsets of a {@link StartTime}. A transaction holds whole steps, so event times increase from one to the next, but not within
 * one. The search bisects each partition for a row before the start, goes back to the beginning of its transaction, and reads from there to the first row that is not before the start.
 * A writer begins a transaction while Kafka still writes the markers of the previous one, so one such marker can lie among its rows.
 */
public record StartSearch(ResultReader reader, Topic topic, StartTime start) {
    /** Reading this many records costs about as much as another probe. */
    private static final int MIN_DISTANCE = 1024;

    public long[] findOffsets() throws InterruptedException {
        long[] offsets = topic.listStartOffsets();
        for (int partition = 0; partition < offsets.length; partition++) {
            long markerEnd = findTransactionStart(partition, findEarlierRow(partition));
            long first = topic.offsets().get(partition).start();
            offsets[partition] =
                    skipEarlierRows(partition, findTransactionStart(partition, Math.max(first, markerEnd - 1)));
        }
        return offsets;
    }

    /** Returns offsets from which no row is before the start. */
    long[] findEndOffsets() throws InterruptedException {
        long[] offsets = findOffsets();
        for (int partition = 0; partition < offsets.length; partition++) {
            offsets[partition] = skipTransaction(partition, offsets[partition]);
        }
        return offsets;
    }

    /** Returns the offset of the first row after the second marker from {@code rowOffset}, or the end of the partition. */
    private long skipTransaction(int partition, long rowOffset) throws InterruptedException {
        long end = topic.offsets().get(partition).end();
        seekRange(partition, new OffsetRange(rowOffset, end));
        long expectedOffset = rowOffset;
        int markerCount = 0;
        for (ResultChunk chunk = readRows(); chunk != null; chunk = readRows()) {
            for (int row = 0; row < chunk.getRowCount(); row++) {
                if (chunk.getOffset(row) != expectedOffset && ++markerCount == 2) {
                    return chunk.getOffset(row);
                }
                expectedOffset = chunk.getOffset(row) + 1;
            }
        }
        return end;
    }

    /** Returns the offset of a row before the start that is near the last such row, or the first offset. */
    private long findEarlierRow(int partition) throws InterruptedException {
        long low = topic.offsets().get(partition).start();
        for (long high = topic.offsets().get(partition).end(); high - low > MIN_DISTANCE; ) {
            long middle = low + (high - low) / 2;
            seekRange(partition, new OffsetRange(middle, middle + MIN_DISTANCE / 2));
            ResultChunk chunk = readRows();
            if (chunk != null && isEarlier(chunk, 0)) {
                low = chunk.getOffset(0);
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the offset of the first row from {@code offset} that is not before the start, or of the end of the visible rows. */
    private long skipEarlierRows(int partition, long offset) throws InterruptedException {
        seekRange(
                partition,
                new OffsetRange(offset, topic.offsets().get(partition).end()));
        long earlierEnd = offset;
        for (ResultChunk chunk = readRows(); chunk != null; chunk = readRows()) {
            for (int row = 0; row < chunk.getRowCount(); row++) {
                if (!isEarlier(chunk, row)) {
                    return chunk.getOffset(row);
                }
                earlierEnd = chunk.getOffset(row + 1);
            }
        }
        return earlierEnd;
    }

    private boolean isEarlier(ResultChunk chunk, int row) {
        return chunk.getColumn(start.columnIndex()).getObject(row) instanceof Long value && value < start.minValue();
    }

    /** Returns the last offset up to {@code rowOffset} that follows a marker, or the first offset. */
    private long findTransactionStart(int partition, long rowOffset) throws InterruptedException {
        long first = topic.offsets().get(partition).start();
        long end = rowOffset;
        for (long distance = MIN_DISTANCE; end > first; distance *= 2) {
            OffsetRange range = new OffsetRange(Math.max(first, end - distance), end);
            seekRange(partition, range);
            long runStart = range.start();
            long runEnd = range.start();
            for (ResultChunk chunk = readRows(); chunk != null; chunk = readRows()) {
                for (int row = 0; row < chunk.getRowCount(); row++) {
                    runStart = chunk.getOffset(row) == runEnd ? runStart : chunk.getOffset(row);
                    runEnd = chunk.getOffset(row) + 1;
                }
            }
            if (!reader.isFinished()) {
                return first;
            }
            if (runStart > range.start() || runEnd < range.end()) {
                return runEnd < range.end() ? range.end() : runStart;
            }
            end = range.start();
        }
        return first;
    }

    private void seekRange(int partition, OffsetRange range) {
        List<OffsetRange> ranges =
                new ArrayList<>(Collections.nCopies(topic.offsets().size(), new OffsetRange(0, 0)));
        ranges.set(partition, range);
        reader.resetRanges(ranges);
    }

    /** Returns the next chunk that has rows, or null at the end of the range or at an open transaction. */
    private @Nullable ResultChunk readRows() throws InterruptedException {
        while (true) {
            ResultChunk chunk = reader.readChunk();
            if (chunk == null ? (reader.isFinished() || !reader.fetchRecords()) : chunk.getRowCount() > 0) {
                return chunk;
            }
        }
    }
}
