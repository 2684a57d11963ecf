package io.bullpen.dataflow.source;

import io.bullpen.data.ByteWriter;
import io.bullpen.data.Vector;
import io.bullpen.dataflow.graph.TaskGraph;
import io.bullpen.dataflow.protocol.TaskSettings;
import io.bullpen.environment.log.LogLoopback;
import io.bullpen.environment.log.RecordCursor;
import io.bullpen.formats.RecordDecoder;
import io.bullpen.formats.RowEncoder;
import io.bullpen.plan.table.ColumnSource;
import io.bullpen.plan.table.DataFormat;
import io.bullpen.plan.table.SchemaHistory;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.Step;
import io.bullpen.state.StateStore;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes rows in the format of their table, and passes them through a reader's decompression, decoder and buffer. */
public final class LoopbackSource {
    private static final Vector[] NO_KEYS = {};

    private final StreamTable table;
    private final LogLoopback loopback;
    private final RowEncoder encoder;
    private final RecordDecoder decoder;
    private final RowBuffer buffer;
    private final ByteWriter records = new ByteWriter();

    public LoopbackSource(StreamTable table, LogLoopback loopback, TaskSettings settings, StateStore store) {
        this.table = table;
        this.loopback = loopback;
        encoder = RowEncoder.create(table.format(), table.columns(), List.of());
        decoder = new RecordDecoder(table, SchemaHistory.EMPTY);
        buffer = new RowBuffer(table, settings, store, 1);
    }

    /** Returns true if the records of {@code table} have the layout of results. There is no encoder for any other schema. */
    public static boolean canEncode(StreamTable table) {
        return (table.format() == DataFormat.JSON || table.format() == DataFormat.AVRO)
                && !table.hasWriterSchema()
                && table.timestampUnitNanos() == null
                && table.sources().equals(ColumnSource.listFields(table.columns()));
    }

    /** Returns those of {@code rows} that lie in {@code step}. The last column of both is the sequence. */
    public TaskGraph.SourceRows passRows(TaskGraph.SourceRows rows, Step step) {
        for (int rowCount = rows.loadBatch(); rowCount > 0; rowCount = rows.loadBatch()) {
            Vector[] columns = IntStream.range(0, table.columns().size())
                    .mapToObj(rows::getColumn)
                    .toArray(Vector[]::new);
            records.setLength(0);
            encoder.encodeRows(NO_KEYS, columns, IntStream.range(0, rowCount).toArray(), rowCount, records);
            decodeRecords(
                    loopback.openRecords(records.toSlice()),
                    rows.getColumn(columns.length).getWords()[0]);
        }
        buffer.onStepAnnounced(step.end());
        return buffer.releaseRows(step);
    }

    private void decodeRecords(RecordCursor record, long firstSequence) {
        for (long offset = 0; record.advanceTo(offset); ) {
            int count = decoder.decodeRecords(
                    0, record, buffer.getFreeRowCount(), buffer.beginDecoding(), buffer.getFirstDecodedRow());
            for (int index = 0; index < count; index++) {
                if (decoder.getProblem(index) != null) {
                    throw new IllegalStateException("an encoded row of table %s does not decode: %s"
                            .formatted(table.name(), decoder.getProblem(index)));
                }
            }
            buffer.acceptRows(count, firstSequence + offset, decoder.getMeanValueBytes());
            offset += count;
        }
    }
}
