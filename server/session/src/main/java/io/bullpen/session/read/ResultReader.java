package io.bullpen.session.read;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.RecordValues;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.environment.log.OffsetRange;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.DataFormat;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fetches and decodes offset ranges of a query's result topic. Calls block, and after a failure it can only be closed. */
public final class ResultReader implements AutoCloseable {
    private static final int MAX_CHUNK_VALUE_COUNT = 48 << 10;
    private static final int MAX_CHUNK_INPUT_BYTES = 512 << 10;

    private final TopicReader reader;
    private final ResultWriters writers;
    private final Supplier<CompletableFuture<Catalog>> latestCatalog;
    private final List<Column> columns;
    private final ValueDecoder decoder;

    /** The end of the last chunk of each partition. */
    private final long[] chunkEnds;

    /** Holds copies of the values that are decoded together, which may come from several record batches. */
    private final ByteWriter pendingBytes = new ByteWriter();

    private final int[] pendingEnds = new int[RecordValues.CAPACITY + 1];
    private final RecordValues values = new RecordValues();
    private int pendingCount;
    private int nextUncheckedId;

    private interface ValueDecoder {
        void decodeInto(RecordValues values, Vector[] targets, int firstRow);
    }

    /**
     * Creates a reader.
     *
     * @param nextId the {@link Catalog#nextId} at a time when the catalog had the query
     * @param latestCatalog behaves as {@link ClusterControl#readLatestCatalog}
     */
    public ResultReader(
            Topic topic,
            List<OffsetRange> ranges,
            ResultWriters writers,
            int nextId,
            Supplier<CompletableFuture<Catalog>> latestCatalog) {
        StandingQuery query = writers.entry().query();
        this.nextUncheckedId = nextId;
        this.writers = writers;
        this.latestCatalog = latestCatalog;
        this.columns = CommittedRows.listColumns(query);
        Set<String> retypedColumns = query.format() == DataFormat.JSON ? writers.findRetypedColumns() : Set.of();
        this.decoder = retypedColumns.isEmpty()
                ? new ResultDecoder(columns, query.format())::decodeInto
                : new ConvertingDecoder(columns, retypedColumns)::decodeInto;
        this.chunkEnds = ranges.stream().mapToLong(OffsetRange::start).toArray();
        this.reader = new TopicReader(topic, ranges);
    }

    /** Discards the fetched records, and continues with {@code ranges}. */
    public void resetRanges(List<OffsetRange> ranges) {
        reader.resetRanges(ranges);
        Arrays.setAll(chunkEnds, partition -> ranges.get(partition).start());
    }

    public boolean isFinished() {
        return reader.isFinished();
    }

    /** Fetches once {@link #readChunk} has returned null, and returns false if no offset advances. */
    public boolean fetchRecords() throws InterruptedException {
        boolean advanced;
        try {
            advanced = reader.fetchRecords(_ -> true);
        } catch (QueryException failure) {
            throw writers.isDropped() && reader.getTopic().isDeleted() ? writers.createDropError() : failure;
        }
        nextUncheckedId = writers.checkSuccessors(
                nextUncheckedId,
                advanced
                        ? Topic.awaitResponse(latestCatalog.get())
                        : writers.control().getCatalog());
        return advanced;
    }

    /** Returns true if the last fetch, of which no chunk has been read, left no offset in an open transaction or beyond. */
    public boolean hasFetchedToLogEnd() {
        return reader.hasFetchedToLogEnd();
    }

    /** Returns the high watermark of {@code partition} at its last fetch. */
    public long getHighWatermark(int partition) {
        return reader.getHighWatermark(partition);
    }

    /** Returns the next fetched range, which adjoins the previous one of its partition, or null if another fetch is needed. */
    public @Nullable ResultChunk readChunk() {
        RecordCursor record = reader.readRecord();
        if (record != null) {
            return decodeChunk(record);
        }
        for (int partition = 0; partition < chunkEnds.length; partition++) {
            if (reader.getReadOffset(partition) > chunkEnds[partition]) {
                return finishChunk(partition, new long[0], new Vector[0]);
            }
        }
        return null;
    }

    /** Returns false if {@link #readChunk} would return null. */
    public boolean hasUnreadChunks() {
        reader.skipToNextRecord();
        return IntStream.range(0, chunkEnds.length)
                .anyMatch(partition ->
                        reader.hasNextRecord(partition) || reader.getReadOffset(partition) > chunkEnds[partition]);
    }

    @Override
    public void close() {
        reader.close();
    }

    private ResultChunk decodeChunk(RecordCursor first) {
        int partition = reader.getPartition();
        Vector[] vectors =
                columns.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
        int maxRowCount = Math.max(1, Integer.highestOneBit(MAX_CHUNK_VALUE_COUNT / vectors.length));
        LongArrayList offsets = new LongArrayList();
        long inputBytes = 0;
        for (RecordCursor record = first; record != null; ) {
            ByteSlice value = Objects.requireNonNullElse(record.getValue(), ByteSlice.EMPTY);
            pendingBytes.writeBytes(value.array(), value.offset(), value.length());
            pendingEnds[++pendingCount] = pendingBytes.getLength();
            offsets.add(record.getOffset());
            inputBytes += value.length();
            reader.skipToNextRecord();
            boolean isFull = offsets.size() == maxRowCount || inputBytes >= MAX_CHUNK_INPUT_BYTES;
            record = !isFull && reader.hasNextRecord(partition) ? reader.readRecord() : null;
            if (record == null || pendingCount == RecordValues.CAPACITY) {
                decodePending(vectors, offsets.size() - pendingCount);
            }
        }
        for (Vector vector : vectors) {
            if (vector.getType().kind() == TypeKind.VARCHAR) {
                // A vector creates its dictionary on first use, which must precede the use by other threads.
                var _ = vector.getDictionary();
            }
        }
        return finishChunk(partition, offsets.toLongArray(), vectors);
    }

    private void decodePending(Vector[] targets, int firstRow) {
        values.reset(pendingBytes.reserve(ByteWriter.COPY_PADDING_BYTES));
        for (int index = 0; index < pendingCount; index++) {
            values.addValue(pendingEnds[index], pendingEnds[index + 1] - pendingEnds[index]);
        }
        decoder.decodeInto(values, targets, firstRow);
        pendingBytes.setLength(0);
        pendingCount = 0;
    }

    private ResultChunk finishChunk(int partition, long[] offsets, Vector[] vectors) {
        OffsetRange range = new OffsetRange(chunkEnds[partition], reader.getReadOffset(partition));
        chunkEnds[partition] = range.end();
        return new ResultChunk(partition, range, offsets, vectors);
    }
}
