package io.bullpen.dataflow.graph.output;

import io.bullpen.catalog.Json;
import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteSlice;
import io.bullpen.data.EncodedRecords;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.Position;
import io.bullpen.dataflow.graph.edge.ColumnLineage;
import io.bullpen.plan.physical.LatestRows;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.StandingQuery;
import io.bullpen.plan.table.SequenceLayout;
import io.bullpen.plan.table.StreamTable;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.expression.RowErrorListener;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes one JSON record for each row that an evaluation error removes from a query. */
public final class ErrorOutput {
    private static final Json JSON = new Json();

    private final StandingQuery query;
    private final boolean readsSeveralStreams;
    private final OutputBuffers buffers;

    /** The errors that the rows which are being joined again had before, less those that have recurred. */
    private final Map<RejoinError, Long> earlierCounts = new HashMap<>();

    private long rejoinRound;

    private record RejoinError(long rejoinId, EvaluationError error) {}

    ErrorOutput(StandingQuery query, OutputBuffers buffers) {
        this.query = query;
        readsSeveralStreams = query.plan().getStreams().size() > 1;
        this.buffers = buffers;
    }

    /** Returns a listener that reports a row of {@code input} to each of {@code outputs}. */
    static RowErrorListener bindListener(InputBinder input, ColumnLineage lineage, List<ErrorOutput> outputs) {
        ColumnReader weights = lineage.revised() ? input.bind(LatestRows.WEIGHT) : null;
        ColumnReader rejoinIds = lineage.revised() ? input.bind(LatestRows.REJOIN_ID) : null;
        ColumnReader times = input.bind(PhysicalOperator.TIME);
        ColumnReader sequences = input.bind(PhysicalOperator.SEQUENCE);
        return (row, error) -> {
            Position position =
                    new Position(times.read().getWords()[row], sequences.read().getWords()[row]);
            long weight = weights == null ? 1 : weights.read().getWords()[row];
            long rejoinId = rejoinIds == null ? 0 : rejoinIds.read().getWords()[row];
            for (ErrorOutput output : outputs) {
                if (rejoinId == 0 ? weight > 0 : output.isNewError(new RejoinError(rejoinId, error), weight)) {
                    output.writeError(position, lineage.table(), error);
                }
            }
        };
    }

    /** Returns the {@code reason} of the first of the encoded error {@code records}. */
    public static String readFirstReason(ByteSlice records) {
        ByteReader source = new ByteReader(records);
        ByteReader body = new ByteReader(source.readBytes(source.readInt()));
        var _ = body.readString();
        return String.valueOf(JSON.decodeValue(body.readBytes(body.readVarintAsInt()), Map.class)
                .get("reason"));
    }

    /** Returns true if a row that is joined again is added with an error that its retraction has not had. */
    private boolean isNewError(RejoinError error, long weight) {
        if (error.rejoinId() >>> Integer.SIZE != rejoinRound) {
            rejoinRound = error.rejoinId() >>> Integer.SIZE;
            earlierCounts.clear();
        }
        return earlierCounts.merge(error, -weight, Long::sum) < 0;
    }

    private void writeError(Position position, StreamTable table, EvaluationError error) {
        SequenceLayout layout = SequenceLayout.of(table);
        boolean sourceRow = position.sequence() >= 0;
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        fields.put("query", query.name());
        fields.put("query_id", query.id());
        fields.put("reason", error.getReason());
        fields.put("event_time", Instant.EPOCH.plusNanos(position.timeNanos()).toString());
        fields.put("partition", sourceRow ? layout.getPartition(position.sequence()) : null);
        fields.put("offset", sourceRow ? layout.getOffset(position.sequence()) : null);
        if (sourceRow && readsSeveralStreams) {
            fields.put("table", table.name());
        }
        EncodedRecords.appendRecord(buffers.openWriters()[0], ByteSlice.ofUtf8(query.name()), JSON.encodeValue(fields));
        buffers.addRowCount(0, 1);
        buffers.finishAppending();
    }
}
