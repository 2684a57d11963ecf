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
    private final ResultDecoder decoder;
    private final Consumer<ErrorRecord> errorListener;
    private final Queue<ByteReader> chunks = new ArrayDeque<>();

    /** {@code errorListener} receives the first error record of each chunk of errors. */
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
            errorListener.accept(ErrorRecord.decodeRecord(readValue(records)));
        } else {
            chunks.add(records);
        }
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
            ByteWriter sorted = new ByteWriter();
            records.forEach(record -> EncodedRecords.appendRecord(sorted, null, record.bytes()));
            chunks.add(new ByteReader(sorted.toSlice()));
        }
    }

    List<List<@Nullable Object>> takeBatch() {
        List<List<@Nullable Object>> rows = new ArrayList<>();
        while (!chunks.isEmpty() && rows.size() < ResultCursor.BATCH_SIZE) {
            rows.add(decoder.decodeRow(readValue(chunks.element())));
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
