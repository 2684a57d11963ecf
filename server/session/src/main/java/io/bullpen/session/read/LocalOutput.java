package io.bullpen.session.read;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.Column;
import io.bullpen.data.EncodedRecords;
import io.bullpen.dataflow.graph.output.OutputChunk;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.session.value.ResultCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds the output of a {@link LocalDataflow}, and decodes it when the client needs more rows. */
final class LocalOutput {
    /** The objects that {@link #sortByTime} creates for a row. */
    private static final int SORT_ENTRY_BYTES = 56;

    private final ResultDecoder decoder;
    private final Consumer<ErrorRecord> errorListener;
    private final Queue<ByteReader> chunks = new ArrayDeque<>();
    private long rowCount;

    LocalOutput(List<Column> columns, Consumer<ErrorRecord> errorListener) {
        this.decoder = new ResultDecoder(columns, LocalDataflow.OUTPUT_FORMAT);
        this.errorListener = errorListener;
    }

    boolean isEmpty() {
        return chunks.isEmpty();
    }

    void addChunk(OutputChunk chunk) {
        ByteReader records = new ByteReader(chunk.records());
        if (chunk.output() == StandingQuery.ERROR_OUTPUT) {
            while (records.getRemaining() > 0) {
                errorListener.accept(ErrorRecord.decodeRecord(readValue(records)));
            }
        } else {
            chunks.add(records);
            rowCount += chunk.rowCount();
        }
    }

    long countBytes() {
        return chunks.stream().mapToLong(ByteReader::getRemaining).sum();
    }

    /** Returns the peak memory of {@link #sortByTime}. */
    long estimateSortBytes() {
        return 2 * countBytes() + rowCount * SORT_ENTRY_BYTES;
    }

    /** Orders the rows by their last column, which is a time. They stay encoded, and rows with equal times keep their order. */
    void sortByTime() {
        record TimedRecord(long timeNanos, ByteSlice bytes) {}
        List<TimedRecord> records = new ArrayList<>();
        for (ByteReader chunk = chunks.poll(); chunk != null; chunk = chunks.poll()) {
            while (chunk.getRemaining() > 0) {
                ByteSlice value = readValue(chunk);
                records.add(new TimedRecord(
                        (Long) Objects.requireNonNull(decoder.decodeRow(value).getLast()), value));
            }
        }
        if (!records.isEmpty()) {
            records.sort(Comparator.comparingLong(TimedRecord::timeNanos));
            ByteWriter sorted = new ByteWriter(Math.toIntExact(countBytes()) + 4 * Long.BYTES);
            records.forEach(record -> EncodedRecords.appendRecord(sorted, null, record.bytes()));
            chunks.add(new ByteReader(sorted.toSlice()));
        }
    }

    List<List<@Nullable Object>> takeBatch() {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        long byteCount = 0;
        while (!chunks.isEmpty() && rows.size() < ResultCursor.BATCH_SIZE && byteCount < ResultCursor.BATCH_BYTES) {
            ByteSlice value = readValue(chunks.element());
            rows.add(decoder.decodeRow(value));
            byteCount += value.length();
            rowCount--;
            if (chunks.element().getRemaining() == 0) {
                chunks.remove();
            }
        }
        return rows;
    }

    /** Reads one record in the layout of {@link io.bullpen.data.EncodedRecords}. */
    static ByteSlice readValue(ByteReader records) {
        ByteReader body = new ByteReader(records.readBytes(records.readInt()));
        body.readBytes(Math.max(0, body.readVarintAsInt()));
        return body.readSlice();
    }
}
