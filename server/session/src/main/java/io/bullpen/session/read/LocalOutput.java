package io.bullpen.session.read;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.session.value.ResultCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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

    void addChunk(TaskGraph.OutputChunk chunk) {
        ByteReader records = new ByteReader(chunk.records());
        if (chunk.output() == StandingQuery.ERROR_OUTPUT) {
            errorListener.accept(ErrorRecord.decodeRecord(readValue(records)));
        } else {
            chunks.add(records);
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
