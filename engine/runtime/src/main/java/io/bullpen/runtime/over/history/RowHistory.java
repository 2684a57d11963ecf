package io.bullpen.runtime.over.history;

import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_ROWS;
import static io.bullpen.runtime.over.history.ChunkLog.CHUNK_SHIFT;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.over.block.RowSelection;
import io.bullpen.runtime.over.block.ValueArray;
import io.bullpen.runtime.over.block.ValueBounds;
import io.bullpen.runtime.over.block.ValueEncoder;
import io.bullpen.runtime.state.OperatorState;
import io.bullpen.runtime.state.VectorCodec;
import io.bullpen.state.Memory;
import io.bullpen.state.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The recent rows of each key, stored once for up to 64 filters. Each filter has a <em>lane</em>, which is a bit per row. Only the
 * {@link KeyRecord} of a key changes, and its full chunks are appended to a {@link ChunkLog}. For short ROWS frames, the keys that
 * {@link KeyRates} chooses have a record in a {@link RingTable} instead.
 *
 * <pre>
 * exported part: | epoch: varint | row count: varint | lane count: varint | for each 64 rows: a word per lane | a vector per column |
 * </pre>
 */
public final class RowHistory implements KeyedStructure {
    public static final int MAX_LANE_COUNT = ChunkLog.MAX_LANE_COUNT;
    public static final int MAX_COLUMN_COUNT = RowFormats.MAX_COLUMN_COUNT;

    private static final int MAX_PART_ROWS = 256 * CHUNK_ROWS;
    private static final int CACHE_LINE_BYTES = 64;

    private final OperatorState state;
    private final List<SqlType> types;
    private final Retention retention;
    private final long epoch;
    private final ValueEncoder encoder;
    private final RecordTable records;
    private final RowFormats formats;
    private final ChunkLog chunks;
    private final ChunkDecoder decoder;
    private final HistoryTrimmer trimmer;
    private final KeyRecord copy;
    private final SlotTable slots;
    private final TileRecords tileRecords;
    private final RingTable rings;
    private final boolean usesRings;
    private final KeyRates rates = new KeyRates();
    private final LaneRows movedRows = new LaneRows();
    private final List<Runnable> growthListeners = new ArrayList<>();

    /** The keys whose directories have been full since the last {@link #trimKeys}. */
    private final IntArrayList fullKeyIds = new IntArrayList();

    private long[] addresses = {};
    private long latestNanos = Long.MIN_VALUE;
    private int maxRowCount;
    private boolean hasGrown;

    /** {@code epoch} is the latest start of the calls that read the history. */
    public RowHistory(
            OperatorState state,
            String name,
            List<SqlType> types,
            Retention retention,
            long epoch,
            ValueEncoder encoder) {
        this.state = state;
        this.types = types;
        this.retention = retention;
        this.epoch = epoch;
        this.encoder = encoder;
        records = state.openTable(name);
        formats = new RowFormats(types.size());
        slots = new SlotTable(retention.storesSlots() ? state.openTable(name + " slots") : state.openCacheTable(name));
        chunks = new ChunkLog(state.openLog(name + " chunks"), formats, getLaneCount());
        decoder = new ChunkDecoder(chunks, formats, types.size(), getLaneCount());
        trimmer = new HistoryTrimmer(records, chunks, formats, decoder, slots, retention);
        copy = new KeyRecord(records, chunks);
        tileRecords = new TileRecords(chunks, slots);
        usesRings = retention.usesRings();
        rings = new RingTable(state.openTable(name + " rings"), formats, types.size(), retention, epoch);
    }

    public int getLaneCount() {
        return retention.lanes().size();
    }

    /** Returns the bounds of all values that a column has had. */
    public ValueBounds getBounds(int column) {
        return formats.getBounds(column);
    }

    /** Returns the most rows that a key has had at one time. */
    public int getMaxRowCount() {
        return maxRowCount;
    }

    public SlotTable getSlots() {
        return slots;
    }

    public Retention getRetention() {
        return retention;
    }

    /** {@code listener} runs before each tile in which the bounds or {@link #getMaxRowCount} may have grown, and may open slots. */
    public void addGrowthListener(Runnable listener) {
        growthListeners.add(listener);
    }

    /** {@code listener} gets the ID of each key whose rows are all removed. */
    public void addRemovalListener(IntConsumer listener) {
        trimmer.addRemovalListener(listener);
    }

    public void writeHeader(ByteWriter target) {
        target.writeVarint(maxRowCount);
        formats.writeTo(target);
        slots.writeTo(target);
    }

    public void readHeader(ByteReader source) {
        maxRowCount = source.readVarintAsInt();
        formats.readFrom(source);
        slots.readFrom(source);
    }

    /** Notes values of {@code column} that frames will get, whether or not they are appended. */
    public void admitValues(int column, ValueBounds bounds) {
        hasGrown |= formats.admitValues(column, bounds);
    }

    /** Begins a tile in which {@code selection} has the rows of all lanes, whose values have been admitted. */
    public void beginTile(RowSelection selection) {
        tileRecords.loadRings(selection, rings);
    }

    /** Returns true if some keys of the tile have rings, to which {@link LaneRings} appends. */
    public boolean hasRings() {
        return tileRecords.hasRings();
    }

    /**
     * Packs {@code rows} for the rings, and uses them until the tile ends. They have at least the rows of {@link #beginTile}, and
     * {@code tileRows} has the index of each in the tile, unless they are all of its rows.
     */
    public void packRingRows(RowBuffer rows, int @Nullable [] tileRows) {
        formats.packRows(rows);
        if (tileRows != null) {
            rows.scatterSlices(tileRows);
        }
        tileRecords.setPackedRows(rows);
    }

    /** Returns true if no key of the tile has chunks. */
    public boolean hasOnlyRings() {
        return tileRecords.hasOnlyRings();
    }

    /** {@code tileRun} must have a row of some lane. */
    public boolean hasRings(int tileRun) {
        return tileRecords.ringRecords[tileRun] != Memory.ZEROS;
    }

    /** Appends the rows of {@code selection}, which {@code rows} holds, and whose keys have chunks. Cursors can read them until {@link #trimKeys}. */
    public void appendTile(RowSelection selection, RowBuffer rows) {
        int runCount = selection.getRunCount();
        beginAppend(selection.getKeyIds(), runCount, rows);
        tileRecords.beginRecords(selection);
        for (int start = 0; start < runCount; start += RowSelection.BLOCK_RUNS) {
            int end = Math.min(start + RowSelection.BLOCK_RUNS, runCount);
            appendRuns(selection.getKeyIds(), selection.getStarts(), start, end, rows, epoch);
            tileRecords.loadRecords(selection, start, end, addresses);
        }
    }

    /** Prepares the cursors, after any {@link #appendTile}. {@code selection} is that of {@link #beginTile}, and is not empty. */
    public void loadSlots(RowSelection selection) {
        if (hasGrown || retention.isRange()) {
            hasGrown = false;
            growthListeners.forEach(Runnable::run);
        }
        if (slots.isEmpty()) {
            return;
        }
        addresses = LongArrays.grow(addresses, selection.getRunCount(), 0);
        slots.writeRecords(selection.getKeyIds(), selection.getRunCount(), addresses);
        for (int start = 0; start < selection.getRunCount(); start += RowSelection.BLOCK_RUNS) {
            int end = Math.min(start + RowSelection.BLOCK_RUNS, selection.getRunCount());
            tileRecords.loadSlots(selection, start, end, addresses);
            if (usesRings) {
                countRuns(selection, start, end);
            }
        }
    }

    /** Appends the rows of one key between two tiles. All calls see them. */
    public void appendRows(int keyId, RowBuffer rows) {
        appendRows(keyId, rows, epoch);
    }

    /** Discards old rows of the keys that have gained many, and moves keys between chunks and rings. It must follow each tile. */
    public void trimKeys() {
        rates.frequentKeyIds.forEach(this::moveToRings);
        rates.frequentKeyIds.clear();
        rates.rareKeyIds.forEach(this::moveToChunks);
        rates.rareKeyIds.clear();
        trimFullKeys();
    }

    @Override
    public void beginStep(long endNanos) {
        rates.setTime(endNanos);
    }

    @Override
    public void markKeys(BitSet keyIds) {
        records.markIds(keyIds);
        rings.markKeys(keyIds);
    }

    @Override
    public RecordTable getRecords() {
        return records;
    }

    @Override
    public long getLiveBytes() {
        return records.getLiveBytes() + rings.getLiveBytes() + chunks.getLiveBytes() + slots.getLiveBytes();
    }

    @Override
    public void removeKey(int keyId) {
        trimmer.removeKey(keyId);
        if (rings.containsKey(keyId)) {
            rings.removeKey(keyId);
            trimmer.removeDerivedState(keyId);
        }
    }

    @Override
    public boolean needsSweep() {
        return retention.isRange() || chunks.isFragmented();
    }

    @Override
    public boolean isFragmented() {
        return chunks.isFragmented();
    }

    @Override
    public void sweepKey(int keyId, long record) {
        trimmer.sweepKey(keyId, latestNanos);
    }

    @Override
    public void exportKey(int keyId, Consumer<ByteSlice> consumer) {
        decodeKey(keyId, (rows, rowEpoch) -> {
            ByteWriter part = new ByteWriter();
            part.writeVarint(rowEpoch);
            part.writeVarint(rows.rowCount);
            part.writeVarint(rows.laneCount);
            for (int index = 0; index < RowMask.countWords(rows.rowCount) * rows.laneCount; index++) {
                part.writeLong(rows.laneWords[index]);
            }
            for (int column = 0; column < types.size(); column++) {
                Vector values = new Vector(types.get(column));
                encoder.decodeValues(rows.columns[column], rows.rowCount, values);
                VectorCodec.writeRows(part, values, rows.rowCount);
            }
            consumer.accept(part.toSlice());
        });
    }

    @Override
    public void importPart(int keyId, ByteReader part) {
        long rowEpoch = part.readVarint();
        int rowCount = part.readVarintAsInt();
        int laneCount = part.readVarintAsInt();
        RowBuffer rows = new RowBuffer();
        rows.reset(new ValueArray[types.size()], getLaneCount(), rowCount);
        for (int firstRow = 0; firstRow < rowCount; firstRow += Long.SIZE) {
            for (int lane = 0; lane < laneCount; lane++) {
                rows.addToLane(lane, firstRow, part.readLong());
            }
        }
        for (int column = 0; column < types.size(); column++) {
            Vector values = new Vector(types.get(column));
            VectorCodec.readRows(part, values, rowCount);
            rows.columns[column] = new ValueArray();
            encoder.encodeVector(values, rowCount, rows.columns[column]);
        }
        appendRows(keyId, rows, rowEpoch);
    }

    @Override
    public void markStrings(BitSet stringIds) {
        if (types.stream().noneMatch(ValueEncoder::isString)) {
            return;
        }
        BitSet keyIds = new BitSet();
        markKeys(keyIds);
        for (int keyId = keyIds.nextSetBit(0); keyId >= 0; keyId = keyIds.nextSetBit(keyId + 1)) {
            decodeKey(keyId, (rows, _) -> {
                for (int column = 0; column < types.size(); column++) {
                    ValueArray values = rows.columns[column];
                    for (int row = 0; ValueEncoder.isString(types.get(column)) && row < rows.rowCount; row++) {
                        if (!values.isNull(row)) {
                            stringIds.set((int) values.getWords()[row]);
                        }
                    }
                }
                state.releaseAddresses();
            });
        }
    }

    int openCursorSlot(String name) {
        int offset = slots.openSlot(name);
        trimmer.addCursor(offset);
        return offset;
    }

    RowFormats getFormats() {
        return formats;
    }

    ChunkLog getChunks() {
        return chunks;
    }

    RingLayout getRingLayout() {
        return rings.getLayout();
    }

    TileRecords getTileRecords() {
        return tileRecords;
    }

    private interface PartConsumer {
        void acceptPart(RowBuffer rows, long rowEpoch);
    }

    /** Passes on the rows of a key that are in any lane, in parts that have one epoch. */
    private void decodeKey(int keyId, PartConsumer consumer) {
        if (rings.containsKey(keyId)) {
            decodeRings(keyId, consumer);
            return;
        }
        if (!copy.tryLoad(keyId)) {
            return;
        }
        int start = 0;
        for (int index = 0; index <= copy.boundaries.size(); index += 2) {
            boolean last = index == copy.boundaries.size();
            int epochEnd = (last ? copy.end : (int) copy.boundaries.getLong(index + 1)) - copy.first;
            while (start < epochEnd) {
                for (int partEnd = Math.min(epochEnd, start + MAX_PART_ROWS); start < partEnd; ) {
                    int count = Math.min(partEnd - start, CHUNK_ROWS - start % CHUNK_ROWS);
                    long chunk = copy.findChunk(start >>> CHUNK_SHIFT);
                    decoder.selectRows(chunk, ChunkLog.readUsedRows(chunk) & (-1L >>> -count << start));
                    start += count;
                }
                RowBuffer rows = decoder.decodeRows();
                if (rows.rowCount > 0) {
                    consumer.acceptPart(rows, last ? copy.epoch : copy.boundaries.getLong(index));
                }
            }
        }
    }

    /** Is {@link #decodeKey} for a key with rings. All parts are decoded first, because {@code consumer} may release the addresses. */
    private void decodeRings(int keyId, PartConsumer consumer) {
        rings.listRows(keyId, movedRows);
        decoder.decodeLanes(movedRows).forEach((rowEpoch, rows) -> consumer.acceptPart(rows, rowEpoch));
    }

    private void trimFullKeys() {
        for (int index = 0; index < fullKeyIds.size(); index++) {
            trimmer.trimKey(fullKeyIds.getInt(index));
        }
        fullKeyIds.clear();
    }

    private void countRuns(RowSelection selection, int firstRun, int endRun) {
        rates.setRingBytes(rings.getLayout().getBoundaryOffset(0));
        int[] starts = selection.getStarts();
        int[] tileRuns = selection.getTileRuns();
        int[] keyIds = selection.getKeyIds();
        for (int run = firstRun; run < endRun; run++) {
            long address = tileRecords.slotRecords[tileRuns[run]] + SlotTable.RATE_OFFSET;
            rates.countRun(keyIds[run], address, starts[run + 1] - starts[run], hasRings(tileRuns[run]));
        }
    }

    /** Every frame keeps its rows, so the sums in the key's slots stay valid. */
    private void moveToRings(int keyId) {
        if (copy.tryLoad(keyId)) {
            copy.listLastRows(retention, movedRows);
            rings.storeRows(keyId, movedRows);
            copy.discardChunks(copy.directory.size());
            records.removeRecord(keyId);
        }
    }

    private void moveToChunks(int keyId) {
        rings.listRows(keyId, movedRows);
        SortedMap<Long, RowBuffer> partsByEpoch = decoder.decodeLanes(movedRows);
        removeKey(keyId);
        partsByEpoch.forEach((rowEpoch, rows) -> appendRows(keyId, rows, rowEpoch));
    }

    private void appendRows(int keyId, RowBuffer rows, long rowEpoch) {
        if (rings.containsKey(keyId)) {
            moveToChunks(keyId);
        }
        trimmer.removeDerivedState(keyId);
        for (int column = 0; column < types.size(); column++) {
            admitValues(column, ValueBounds.measureValues(rows.columns[column], rows.rowCount, types.get(column)));
        }
        int[] keyIds = {keyId};
        beginAppend(keyIds, 1, rows);
        appendRuns(keyIds, new int[] {0, rows.rowCount}, 0, 1, rows, rowEpoch);
        trimFullKeys();
    }

    /** Packs {@code rows}, and writes the record of each run to {@link #addresses}. */
    private void beginAppend(int[] keyIds, int runCount, RowBuffer rows) {
        formats.packRows(rows);
        if (retention.isRange()) {
            latestNanos = Math.max(latestNanos, rows.columns[0].getWords()[rows.rowCount - 1]);
        }
        addresses = LongArrays.grow(addresses, runCount, 0);
        records.writeRecords(keyIds, runCount, copy.getInitialBytes(), addresses);
    }

    /** Follows {@link #beginAppend}, and updates the addresses of the records that move. */
    private void appendRuns(int[] keyIds, int[] starts, int firstRun, int endRun, RowBuffer rows, long rowEpoch) {
        prefetchOpenChunks(firstRun, endRun);
        int initialBytes = copy.getInitialBytes();
        int tag = chunks.getCurrentTag();
        for (int run = firstRun; run < endRun; run++) {
            long record = addresses[run];
            int rowCount = starts[run + 1] - starts[run];
            if (KeyRecord.getTag(record) == 0) {
                KeyRecord.initializeRecord(record, initialBytes, tag, rowEpoch);
                maxRowCount = Math.max(maxRowCount, CHUNK_ROWS);
            }
            if (Memory.getInt(record + KeyRecord.LIMIT) - Memory.getInt(record + KeyRecord.END) < rowCount
                    || KeyRecord.getTag(record) != tag
                    || Memory.getLong(record + KeyRecord.EPOCH) < rowEpoch) {
                record = prepareRecord(keyIds[run], rowCount, rowEpoch);
                addresses[run] = record;
            }
            appendRun(record, rows, starts[run], starts[run + 1]);
        }
    }

    private void prefetchOpenChunks(int firstRun, int endRun) {
        int rowOffset = KeyRecord.OPEN_CHUNK + getLaneCount() * Long.BYTES;
        int rowSize = formats.getRowSizes()[formats.getCurrentFormat()];
        Memory.prefetch(addresses, firstRun, endRun, 0);
        long bits = 0;
        for (int run = firstRun; run < endRun; run++) {
            long record = addresses[run];
            for (int offset = CACHE_LINE_BYTES; offset < rowOffset; offset += CACHE_LINE_BYTES) {
                bits += Memory.getByte(record + offset);
            }
            bits += Memory.getByte(record + rowOffset - 1);
            bits += Memory.getByte(record + rowOffset + (long) (Memory.getInt(record) & (CHUNK_ROWS - 1)) * rowSize);
        }
        Memory.consumeBits(bits);
    }

    private void appendRun(long record, RowBuffer rows, int firstRow, int endRow) {
        int end = Memory.getInt(record + KeyRecord.END);
        long openChunk = record + KeyRecord.OPEN_CHUNK;
        for (int row = firstRow; row < endRow; ) {
            int rowIndex = end & (CHUNK_ROWS - 1);
            int count = Math.min(endRow - row, CHUNK_ROWS - Math.max(rowIndex, row & (CHUNK_ROWS - 1)));
            chunks.writeRows(rows, row, count, openChunk, rowIndex);
            row += count;
            end += count;
            if (rowIndex + count == CHUNK_ROWS) {
                sealOpenChunk(record, end);
            }
        }
        Memory.putInt(record + KeyRecord.END, end);
    }

    private void sealOpenChunk(long record, int end) {
        int rowCount = end - Memory.getInt(record + KeyRecord.FIRST);
        long directory = record + Memory.getInt(record + KeyRecord.DIRECTORY_OFFSET);
        long entry = chunks.sealChunk(ChunkLog.toReference(chunks.getCurrentTag(), record + KeyRecord.OPEN_CHUNK));
        Memory.putLong(directory + ((rowCount >>> CHUNK_SHIFT) - 1L) * Long.BYTES, entry);
        // A checkpoint would upload stale rows.
        Memory.clearBytes(record + KeyRecord.OPEN_CHUNK, chunks.computeBytes(chunks.getCurrentTag(), CHUNK_ROWS));
        maxRowCount = Math.max(maxRowCount, rowCount + CHUNK_ROWS);
    }

    /** Gives a record the current tag, {@code rowEpoch}, and room for {@code addedCount} rows. Returns its address. */
    private long prepareRecord(int keyId, int addedCount, long rowEpoch) {
        copy.tryLoad(keyId);
        if (copy.epoch < rowEpoch) {
            copy.boundaries.add(copy.epoch);
            copy.boundaries.add(copy.end);
            copy.removeExpiredBoundaries();
            copy.epoch = rowEpoch;
        }
        int openCount = copy.countOpenRows();
        int chunkCount = copy.directory.size() + (openCount + addedCount) / CHUNK_ROWS;
        copy.openCapacity = Math.max(copy.openCapacity, KeyRecord.chooseOpenCapacity(openCount + addedCount));
        if (chunkCount > copy.directoryCapacity) {
            copy.directoryCapacity = chunkCount;
            fullKeyIds.add(keyId);
        }
        if (copy.tag == chunks.getCurrentTag()) {
            return copy.store();
        }
        decoder.selectRows(copy.findChunk(copy.directory.size()), ~(-1L << openCount));
        RowBuffer openRows = decoder.decodeRows();
        formats.packRows(openRows);
        copy.tag = chunks.getCurrentTag();
        long record = copy.store();
        chunks.clearMasks(record + KeyRecord.OPEN_CHUNK);
        if (openCount > 0) {
            chunks.writeRows(openRows, 0, openCount, record + KeyRecord.OPEN_CHUNK, 0);
        }
        return record;
    }
}
