package io.bullpen.runtime.over.history;

import io.bullpen.data.Hashing;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * The frequent keys of a history of short ROWS frames. Each has a record with a ring per lane instead of chunks, so the row that leaves
 * a frame is found by arithmetic. A record is rewritten when it is next used after the format or the calls have changed.
 */
final class RingTable {
    private final RecordTable records;
    /** The keys that have a record. Testing them here saves a cache miss for all others. */
    private final BitSet keyIds = new BitSet();

    private final RowFormats formats;
    private final Retention retention;
    private final long epoch;
    private final LaneRows rewrittenRows = new LaneRows();
    private final RowBuffer buffer = new RowBuffer();
    private final ValueArray[] columns;
    private final LongArrayList boundaries = new LongArrayList();
    private RingLayout layout;
    private int[] presentKeyIds = {};
    private int[] presentIndexes = {};
    private long[] addresses = {};
    private long[] references = {};

    RingTable(RecordTable records, RowFormats formats, int columnCount, Retention retention, long epoch) {
        this.records = records;
        this.formats = formats;
        this.retention = retention;
        this.epoch = epoch;
        columns = Stream.generate(ValueArray::new).limit(columnCount).toArray(ValueArray[]::new);
        layout = createLayout();
        records.markIds(keyIds);
    }

    long getLiveBytes() {
        return records.getLiveBytes();
    }

    boolean isEmpty() {
        return keyIds.isEmpty();
    }

    boolean containsKey(int keyId) {
        return keyIds.get(keyId);
    }

    void markKeys(BitSet target) {
        target.or(keyIds);
    }

    void removeKey(int keyId) {
        keyIds.clear(keyId);
        records.removeRecord(keyId);
    }

    /** Returns the layout of all records that are written from now on. */
    RingLayout getLayout() {
        if (layout.format != formats.getCurrentFormat()) {
            layout = createLayout();
        }
        return layout;
    }

    /**
     * Writes the writable record of each of the first {@code count} of {@code runKeyIds}, or {@link Memory#ZEROS}, to the element of
     * {@code target} that {@code targetIndexes} names. Returns the number of records.
     */
    int findRecords(int[] runKeyIds, int count, int[] targetIndexes, long[] target) {
        presentKeyIds = IntArrays.grow(presentKeyIds, count, 0);
        presentIndexes = IntArrays.grow(presentIndexes, count, 0);
        int presentCount = 0;
        for (int index = 0; index < count; index++) {
            target[targetIndexes[index]] = Memory.ZEROS;
            presentKeyIds[presentCount] = runKeyIds[index];
            presentIndexes[presentCount] = targetIndexes[index];
            presentCount += keyIds.get(runKeyIds[index]) ? 1 : 0;
        }
        addresses = LongArrays.grow(addresses, presentCount, 0);
        records.writeRecords(presentKeyIds, presentCount, 0, addresses);
        Memory.prefetch(addresses, presentCount, RingLayout.STAMP);
        long stamp = getLayout().stamp;
        for (int index = 0; index < presentCount; index++) {
            long record = addresses[index];
            if (Memory.getLong(record + RingLayout.STAMP) != stamp) {
                listRows(presentKeyIds[index], rewrittenRows);
                record = storeRows(presentKeyIds[index], rewrittenRows);
            }
            target[presentIndexes[index]] = record;
        }
        return presentCount;
    }

    /** Returns how many of the last rows of a lane a call with {@code startNanos} sees. The count may exceed the lane's row limit. */
    static int countVisibleRows(long record, RingLayout layout, int lane, long startNanos) {
        int hiddenCount = 0;
        for (int index = Memory.getInt(record + RingLayout.BOUNDARY_COUNT) - 1; index >= 0; index--) {
            long boundary = record + layout.getBoundaryOffset(index);
            if (Memory.getInt(boundary + Long.BYTES) == lane && Memory.getLong(boundary) < startNanos) {
                hiddenCount = Math.max(hiddenCount, Memory.getInt(boundary + Long.BYTES + Integer.BYTES));
            }
        }
        return RingLayout.getRowCount(Memory.getLong(record + RingLayout.getLaneWordOffset(lane))) - hiddenCount;
    }

    /** Replaces {@code target} by the rows of a key that has a record. They stay readable if the record is replaced or removed. */
    void listRows(int keyId, LaneRows target) {
        long record = records.readRecord(keyId);
        RingLayout stored = RingLayout.readFrom(record, formats);
        long recordReference = (long) stored.format << RowFormats.ADDRESS_BITS | record;
        target.reset(Memory.getLong(record + RingLayout.EPOCH));
        int boundaryCount = Memory.getInt(record + RingLayout.BOUNDARY_COUNT);
        for (int lane = 0, boundaryIndex = 0; lane < stored.getLaneCount(); lane++) {
            long laneWord = Memory.getLong(record + RingLayout.getLaneWordOffset(lane));
            int rowCount = RingLayout.getRowCount(laneWord);
            int limit = Math.min(rowCount, stored.getRowLimit(lane));
            long rowEpoch = target.latestEpoch;
            for (int distance = 1; ; boundaryIndex++) {
                long boundary = record + stored.getBoundaryOffset(boundaryIndex);
                boolean hasBoundary = boundaryIndex < boundaryCount && Memory.getInt(boundary + Long.BYTES) == lane;
                int laterCount = rowCount - (hasBoundary ? Memory.getInt(boundary + Long.BYTES + Integer.BYTES) : 0);
                for (; distance <= Math.min(limit, laterCount); distance++) {
                    target.addRow(recordReference + stored.findRow(lane, laneWord, distance), rowEpoch);
                }
                if (!hasBoundary) {
                    break;
                }
                rowEpoch = Memory.getLong(boundary);
            }
            target.finishLane();
        }
    }

    /** Replaces the record of a key by one with those of {@code rows} that some call sees, and returns its address. */
    long storeRows(int keyId, LaneRows rows) {
        RingLayout current = getLayout();
        listBoundaries(rows);
        keyIds.set(keyId);
        records.removeRecord(keyId);
        long record = records.writeRecord(keyId, current.getBoundaryOffset(boundaries.size() / 2));
        for (int lane = 0; lane < current.getLaneCount(); lane++) {
            storeLane(record, lane, rows);
        }
        Memory.putLong(record + RingLayout.STAMP, current.stamp);
        Memory.putLong(record + RingLayout.EPOCH, Math.max(epoch, rows.latestEpoch));
        Memory.putShort(record + RingLayout.FORMAT, (short) current.format);
        Memory.putShort(record + RingLayout.LANE_COUNT, (short) current.getLaneCount());
        Memory.putInt(record + RingLayout.BOUNDARY_COUNT, boundaries.size() / 2);
        Memory.writeLongs(boundaries.elements(), 0, record + current.getBoundaryOffset(0), boundaries.size());
        return record;
    }

    private RingLayout createLayout() {
        long seed = epoch;
        for (Retention.Lane lane : retention.lanes()) {
            seed = Hashing.mixWord(Hashing.mixWord(seed + lane.startNanos()) + lane.latestStartNanos());
        }
        int[] rowLimits =
                retention.lanes().stream().mapToInt(Retention.Lane::rowCount).toArray();
        return new RingLayout(formats, formats.getCurrentFormat(), rowLimits, seed);
    }

    private int countKeptRows(LaneRows rows, int lane) {
        Retention.Lane needed = retention.lanes().get(lane);
        int start = rows.getStart(lane);
        int end = Math.min(rows.getEnd(lane), start + needed.rowCount());
        return rows.findHiddenRow(start, end, needed.startNanos()) - start;
    }

    /** Lists the changes of the epoch that hide rows from a call, by lane and from the latest backwards. */
    private void listBoundaries(LaneRows rows) {
        boundaries.clear();
        for (int lane = 0; lane < retention.lanes().size(); lane++) {
            int start = rows.getStart(lane);
            int end = start + countKeptRows(rows, lane);
            int index =
                    rows.findHiddenRow(start, end, retention.lanes().get(lane).latestStartNanos());
            while (index < end) {
                long rowEpoch = rows.epochs.getLong(index);
                boundaries.add(rowEpoch);
                boundaries.add((long) (end - index) << Integer.SIZE | lane);
                index = rows.findHiddenRow(index, end, rowEpoch);
            }
        }
    }

    private void storeLane(long record, int lane, LaneRows rows) {
        int rowLimit = layout.getRowLimit(lane);
        int rowCount = countKeptRows(rows, lane);
        references = LongArrays.grow(references, rowLimit, 0);
        long[] source = rows.references.elements();
        long noRow = formats.getNullRow();
        for (int distance = 1, latest = rows.getStart(lane); distance <= rowLimit; distance++) {
            references[rowLimit - distance] = distance <= rowCount ? source[latest + distance - 1] : noRow;
        }
        for (int column = 0; column < columns.length; column++) {
            formats.readValues(column, references, rowLimit, columns[column]);
        }
        buffer.reset(columns, 0, rowLimit);
        formats.packRows(buffer);
        formats.writeRows(buffer, 0, rowLimit, record + layout.getRingOffset(lane));
        int start = rows.getStart(lane);
        int firstHidden = rows.findHiddenRow(
                start, start + rowCount, retention.lanes().get(lane).latestStartNanos());
        int nextOffset = rowLimit * layout.rowSize;
        Memory.putLong(
                record + RingLayout.getLaneWordOffset(lane),
                RingLayout.toLaneWord(
                        rowLimit,
                        start + rowCount - firstHidden,
                        rowCount,
                        nextOffset == layout.getRingBytes(lane) ? 0 : nextOffset));
    }
}
