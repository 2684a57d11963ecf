package io.bullpen.runtime.over.history;

import io.bullpen.runtime.over.block.ValueArray;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Copies some rows of some chunks into a {@link RowBuffer}, for the operations that rewrite or export them. */
final class ChunkDecoder {
    private final ChunkLog chunks;
    private final RowFormats formats;
    private final int laneCount;
    private final ValueArray[] columns;
    private final RowBuffer buffer = new RowBuffer();
    private final LongArrayList rows = new LongArrayList();

    /** The reference and the selected rows of each chunk. */
    private final LongArrayList selections = new LongArrayList();

    ChunkDecoder(ChunkLog chunks, RowFormats formats, int columnCount, int laneCount) {
        this.chunks = chunks;
        this.formats = formats;
        this.laneCount = laneCount;
        columns = Stream.generate(ValueArray::new).limit(columnCount).toArray(ValueArray[]::new);
    }

    void selectRows(long chunk, long rowBits) {
        selections.add(chunk);
        selections.add(rowBits);
        for (long bits = rowBits; bits != 0; bits &= bits - 1) {
            rows.add(ChunkLog.getFirstRow(chunk) + (long) Long.numberOfTrailingZeros(bits) * chunks.getRowSize(chunk));
        }
    }

    /** Returns the rows of {@code source} by their epoch, each in a new buffer with one lane after another. */
    SortedMap<Long, RowBuffer> decodeLanes(LaneRows source) {
        SortedMap<Long, RowBuffer> partsByEpoch = new TreeMap<>();
        int usedLaneCount = Math.min(laneCount, source.getLaneCount());
        int[] ends = IntStream.range(0, usedLaneCount).map(source::getEnd).toArray();
        IntArrayList lanes = new IntArrayList();
        while (true) {
            OptionalLong epoch = IntStream.range(0, usedLaneCount)
                    .filter(lane -> ends[lane] > source.getStart(lane))
                    .mapToLong(lane -> source.epochs.getLong(ends[lane] - 1))
                    .min();
            if (epoch.isEmpty()) {
                return partsByEpoch;
            }
            for (int lane = 0; lane < usedLaneCount; lane++) {
                while (ends[lane] > source.getStart(lane)
                        && source.epochs.getLong(ends[lane] - 1) == epoch.getAsLong()) {
                    rows.add(source.references.getLong(--ends[lane]));
                    lanes.add(lane);
                }
            }
            RowBuffer part = new RowBuffer();
            decodeValues(
                    part, Stream.generate(ValueArray::new).limit(columns.length).toArray(ValueArray[]::new));
            for (int row = 0; row < lanes.size(); row++) {
                part.addToLane(lanes.getInt(row), row, 1);
            }
            partsByEpoch.put(epoch.getAsLong(), part);
            rows.clear();
            lanes.clear();
        }
    }

    /** Returns the rows that were selected since the last call, in a buffer that the next one reuses. */
    RowBuffer decodeRows() {
        decodeValues(buffer, columns);
        int row = 0;
        for (int index = 0; index < selections.size(); index += 2) {
            long chunk = selections.getLong(index);
            long rowBits = selections.getLong(index + 1);
            for (int lane = 0; rowBits != 0 && lane < Math.min(laneCount, ChunkLog.countLanes(chunk)); lane++) {
                buffer.addToLane(lane, row, Long.compress(ChunkLog.readMask(chunk, lane), rowBits));
            }
            row += Long.bitCount(rowBits);
        }
        rows.clear();
        selections.clear();
        return buffer;
    }

    private void decodeValues(RowBuffer target, ValueArray[] targetColumns) {
        target.reset(targetColumns, laneCount, rows.size());
        for (int column = 0; column < targetColumns.length; column++) {
            formats.readValues(column, rows.elements(), rows.size(), targetColumns[column]);
        }
    }
}
