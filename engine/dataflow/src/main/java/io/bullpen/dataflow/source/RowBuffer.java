package io.bullpen.dataflow.source;

import io.bullpen.data.Position;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.Step;
import io.bullpen.state.StateStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Holds a reader's accepted rows until a step releases them. Rows are never sorted; instead, an ordered
 * sample of their positions tells how far a step may go for a given number of rows.
 */
public final class RowBuffer {

    /** Each this many bytes of a record count as one more row, so that row budgets also bound bytes. */
    private static final int BYTES_PER_WEIGHT = 256;

    /** Is below the capacity of a batch, because a step gathers the rows of each chunk that it covers only in part. */
    private static final int MAX_CHUNK_ROWS = 4096;

    /** Each query may copy the strings of a large record, so its bytes count up to this many times. */
    private static final int MAX_WEIGHT_FACTOR = 16;

    private static final int MIN_DICTIONARY_BYTES = 1 << 18;

    private static final int DICTIONARY_DIVISOR = 32;

    private final StreamTable table;
    private final TaskSettings settings;
    private final long maxBufferedBytes;
    private final int chunkCapacity;
    private final int sampleStride;
    private final int fixedRowBytes;
    private final NavigableSet<ClosedChunk> closedChunks =
            new TreeSet<>(Comparator.comparingLong(ClosedChunk::minTimeNanos).thenComparingLong(ClosedChunk::number));
    private final Deque<RowChunk> freeChunks = new ArrayDeque<>();
    private final StateStore store;

    /** The rows beyond {@link #maxBufferedBytes}. */
    private final PackedRows packedRows;
    /** One position for every {@link #sampleStride} rows that no announced step covers, with the strides that it stands for. */
    private final NavigableMap<Position, Integer> samples = new TreeMap<>();

    private final int[] selection;
    private final Vector[] gathered;

    /** The columns that a step has read, or that the decoder itself may read. The strings of the others are not interned. */
    private final BitSet readColumns = new BitSet();

    /** Receives the records of a table with arrays, whose rows may not fit the open chunk. */
    private final @Nullable RowChunk stagedChunk;

    private RowChunk openChunk;
    private Position released = Position.BEGINNING;
    private Position announcedEnd = Position.BEGINNING;
    private long closedBytes;

    private long closedChunkCount;
    private int weightSinceSample;

    private record ClosedChunk(long minTimeNanos, long number, RowChunk chunk) {}

    /** Creates one of the {@code streamCount} buffers that share the memory of a task. */
    RowBuffer(StreamTable table, TaskSettings settings, StateStore store, int streamCount) {
        this.store = store;
        this.table = table;
        maxBufferedBytes = settings.maxBufferedBytes() / streamCount;
        this.settings = settings;
        chunkCapacity = Math.min(MAX_CHUNK_ROWS, settings.maxStepRows());
        sampleStride = Math.max(1, settings.maxStepRows() / 256);
        fixedRowBytes = (table.columns().size() + 1) * Long.BYTES;
        selection = new int[chunkCapacity];
        gathered = new RowChunk(table).getColumns();
        packedRows = new PackedRows(store.createTransientSpace(), new RowChunk(table).getColumns(), chunkCapacity);
        stagedChunk = table.hasArrays() ? new RowChunk(table) : null;
        if (table.hasArrays() || table.sources().stream().anyMatch(ColumnSource.Computed.class::isInstance)) {
            readColumns.set(0, table.columns().size());
        }
        if (table.partitioning() != null) {
            readColumns.set(table.partitioning().columnIndex());
        }
        openChunk = new RowChunk(table);
        openChunk.reset(chunkCapacity, openChunk);
    }

    /** Returns the vectors into which the next records are decoded, from {@link #getFirstDecodedRow} on. */
    Vector[] beginDecoding() {
        return stagedChunk == null ? openChunk.getColumns() : stagedChunk.beginStaging(openChunk);
    }

    int getFirstDecodedRow() {
        return stagedChunk == null ? openChunk.getRowCount() : 0;
    }

    int getFreeRowCount() {
        return chunkCapacity - openChunk.getRowCount();
    }

    /** Keeps a decoded {@code row}, and discards the decoded rows before it. */
    void acceptRow(int row, long timeNanos, long sequence, int recordBytes) {
        if (stagedChunk != null) {
            openChunk.copyRow(stagedChunk, row);
        } else if (row != openChunk.getRowCount()) {
            openChunk.moveRow(row);
        }
        openChunk.acceptRow(timeNanos, sequence, getRowBytes(recordBytes));
        weightSinceSample += getWeight(recordBytes);
        if (weightSinceSample >= sampleStride) {
            samples.put(new Position(timeNanos, sequence), weightSinceSample / sampleStride);
            weightSinceSample = 0;
        }
        if (openChunk.getRowCount() == chunkCapacity) {
            closeOpenChunk();
        }
    }

    /** Keeps the next {@code count} decoded rows, which have consecutive sequences. */
    void acceptRows(int count, long firstSequence, int meanRecordBytes) {
        openChunk.acceptRows(count, firstSequence, getRowBytes(meanRecordBytes));
        int weight = getWeight(meanRecordBytes);
        weightSinceSample += count * weight;
        while (weightSinceSample >= sampleStride) {
            weightSinceSample -= sampleStride;
            samples.merge(
                    openChunk.getPosition(openChunk.getRowCount() - 1 - weightSinceSample / weight), 1, Integer::sum);
        }
        if (openChunk.getRowCount() == chunkCapacity) {
            closeOpenChunk();
        }
    }

    /** Returns the position below which about {@code rowCount} rows lie that no announced step covers. */
    public Position findLimit(int rowCount) {
        // The rows of an announced step can arrive after its announcement, if another copy has read them first.
        samples.headMap(announcedEnd).clear();
        int remainingStrides = Math.max(1, rowCount / sampleStride);
        for (Map.Entry<Position, Integer> sample : samples.entrySet()) {
            if (remainingStrides <= 0) {
                return sample.getKey();
            }
            remainingStrides -= sample.getValue();
        }
        return Position.atTime(Long.MAX_VALUE);
    }

    /** Returns the lowest event time of a row that no step has released, or {@code Long.MAX_VALUE}. */
    public long findFirstTimeNanos() {
        long timeNanos = Math.min(openChunk.getMinTimeNanos(), packedRows.getMinTimeNanos());
        return closedChunks.isEmpty()
                ? timeNanos
                : Math.min(timeNanos, closedChunks.getFirst().minTimeNanos());
    }

    /** Returns the watermark above which a partition contributes nothing to the next {@code stepCount} full steps. */
    long findHorizonNanos(double stepCount) {
        return findLimit((int) (stepCount * settings.maxStepRows())).timeNanos();
    }

    public void onStepAnnounced(Position end) {
        announcedEnd = end;
    }

    long getAnnouncedNanos() {
        return announcedEnd.timeNanos();
    }

    /** Returns the rows of {@code step}, and forgets them as they are read. Steps are released in order. */
    public TaskGraph.SourceRows releaseRows(Step step) {
        // A free chunk would keep the strings of an earlier step.
        freeChunks.forEach(chunk -> chunk.reset(0, openChunk));
        released = step.end();
        return new Release(step);
    }

    /** Packs the rows that exceed the memory limit. */
    void spillIfFull() {
        // Late and rejected records add to the dictionaries too, without ever filling the open chunk.
        if (hasFullDictionary(openChunk)) {
            closeOpenChunk();
        }
        if (openChunk.getByteCount() > maxBufferedBytes) {
            closeOpenChunk();
        }
        packExcessChunks();
    }

    /** Fails if packed rows overdraw the account, because the disk does not take them. */
    void requireEviction() {
        try {
            if (packedRows.getLogBytes() > 0) {
                store.requireEviction();
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(
                    "%d bytes of rows that wait for the watermark fit neither the memory nor the disk at %s (%s); add disk space, workers or heap"
                            .formatted(getBufferedBytes() + getSpilledBytes(), settings.spillDirectory(), failure),
                    failure);
        }
    }

    /** Returns the memory of the rows, without the pages that the store counts. */
    public long getBufferedBytes() {
        return closedBytes + openChunk.getByteCount() + packedRows.getIndexBytes();
    }

    /** Frees the packed rows. */
    void close() {
        packedRows.close();
    }

    public long getSpilledBytes() {
        return packedRows.getLogBytes();
    }

    /** Packs the chunks that are due last, and no more than the limit requires, so that the cost is spread evenly. */
    private void packExcessChunks() {
        while (!closedChunks.isEmpty() && closedBytes + openChunk.getByteCount() > maxBufferedBytes) {
            RowChunk chunk = closedChunks.removeLast().chunk();
            closedBytes -= chunk.getByteCount();
            packedRows.addChunk(chunk, released);
            freeChunk(chunk);
        }
    }

    /** The strings of a large record are in a dictionary whose capacity doubles. */
    private int getRowBytes(int recordBytes) {
        int stringBytes = getStringBytes(recordBytes);
        return fixedRowBytes + (stringBytes < BYTES_PER_WEIGHT ? 0 : 2 * stringBytes);
    }

    private int getWeight(int recordBytes) {
        int extraWeight = getStringBytes(recordBytes) / BYTES_PER_WEIGHT;
        return 1
                + (recordBytes < BYTES_PER_WEIGHT ? 0 : fixedRowBytes / BYTES_PER_WEIGHT)
                + extraWeight * Math.min(2 * extraWeight, MAX_WEIGHT_FACTOR);
    }

    /** Returns a bound on the strings of a decoded record. The names and numbers of a wide one may take most of its bytes. */
    private int getStringBytes(int recordBytes) {
        return recordBytes < BYTES_PER_WEIGHT || stagedChunk != null
                ? recordBytes
                : (int) Math.min(recordBytes, RowChunk.sumMaxLengths(openChunk.getColumns()));
    }

    private void closeOpenChunk() {
        RowChunk full = openChunk;
        openChunk = allocateChunk();
        openChunk.chooseIndexing(full, readColumns);
        full.countUnindexedStrings();
        storeChunk(full);
    }

    private RowChunk allocateChunk() {
        RowChunk chunk = freeChunks.isEmpty() ? new RowChunk(table) : freeChunks.removeLast();
        chunk.reset(chunkCapacity, openChunk);
        chunk.replaceDictionaries(this::isFull);
        return chunk;
    }

    /** Expressions and exchanges cache results for each entry, so a small heap needs small dictionaries. */
    private boolean isFull(StringDictionary dictionary) {
        long maxBytes =
                (long) (store.getReservation().getAvailableFraction() * settings.maxMemoryBytes() / DICTIONARY_DIVISOR);
        return dictionary.isFull()
                || dictionary.holdsUniqueText()
                || dictionary.exceeds(Math.max(MIN_DICTIONARY_BYTES, maxBytes));
    }

    private void storeChunk(RowChunk chunk) {
        if (chunk.getMinTimeNanos() != Long.MAX_VALUE) {
            closedChunks.add(new ClosedChunk(chunk.getMinTimeNanos(), closedChunkCount++, chunk));
            closedBytes += chunk.getByteCount();
        } else {
            freeChunk(chunk);
        }
    }

    private void freeChunk(RowChunk chunk) {
        double maxFreeRows =
                2.0 * settings.maxStepRows() * store.getReservation().getPoolFraction();
        if (freeChunks.size() * chunkCapacity < maxFreeRows && !hasFullDictionary(chunk)) {
            freeChunks.addLast(chunk);
        }
    }

    private boolean hasFullDictionary(RowChunk chunk) {
        for (Vector column : chunk.getColumns()) {
            if (column.getType().kind() == TypeKind.VARCHAR && isFull(column.getDictionary())) {
                return true;
            }
        }
        return false;
    }

    /** Visits the chunks that overlap one step, and presents each one's rows of that step as a batch. */
    private final class Release implements TaskGraph.SourceRows {
        private final Step step;
        private final Deque<RowChunk> remaining = new ArrayDeque<>();
        private final BitSet gatheredColumns = new BitSet();
        private RowChunk current = openChunk;
        private int rowCount;

        Release(Step step) {
            this.step = step;
            while (!closedChunks.isEmpty()
                    && closedChunks.getFirst().minTimeNanos() <= step.end().timeNanos()) {
                remaining.add(closedChunks.removeFirst().chunk());
                closedBytes -= remaining.getLast().getByteCount();
            }
            remaining.add(openChunk);
            packedRows.prefetchBlocks();
        }

        @Override
        public int loadBatch() {
            gatheredColumns.clear();
            rowCount = 0;
            while (rowCount == 0 && !remaining.isEmpty()) {
                if (packedRows.hasRowsBelow(step.end())) {
                    remaining.addFirst(unpackChunk());
                }
                current = remaining.remove();
                rowCount = current.releaseRows(step, selection);
                // The last chunk is the open one. A freed chunk stays intact until the reader decodes again.
                if (!remaining.isEmpty()) {
                    storeChunk(current);
                }
            }
            return rowCount;
        }

        @Override
        public Vector getColumn(int index) {
            readColumns.set(index);
            Vector column = current.getColumns()[index];
            if (rowCount == current.getRowCount() && !RowChunk.isUnindexed(column)) {
                return column;
            }
            if (!gatheredColumns.get(index)) {
                gatheredColumns.set(index);
                gathered[index].gather(column, selection, rowCount);
                if (RowChunk.isUnindexed(column)) {
                    indexStrings(gathered[index]);
                }
            }
            return gathered[index];
        }

        /** No closed chunk has rows of this step any longer, so each may be packed to make room. */
        private RowChunk unpackChunk() {
            packExcessChunks();
            RowChunk chunk = allocateChunk();
            packedRows.fillChunk(chunk, step.end());
            return chunk;
        }

        /** Interns strings that were decoded before the first read of their column. */
        private void indexStrings(Vector strings) {
            StringDictionary indexed = new StringDictionary();
            long[] codes = strings.getWords();
            for (int row = 0; row < rowCount; row++) {
                codes[row] = strings.getMark(row) == Vector.PRESENT
                        ? indexed.intern(strings.getDictionary(), (int) codes[row])
                        : 0;
            }
            strings.setDictionary(indexed);
        }
    }
}
