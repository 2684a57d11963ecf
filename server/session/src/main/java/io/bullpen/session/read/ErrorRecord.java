package io.bullpen.session.read;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlType;
import io.bullpen.plan.table.DataFormat;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** A record of a dataflow's error output, with its JSON {@code text}. */
record ErrorRecord(EvaluationError error, long timeNanos, String text) {
    private static final List<Column> COLUMNS =
            List.of(new Column("reason", SqlType.VARCHAR, false), new Column("event_time", SqlType.VARCHAR, false));

    static ErrorRecord decodeRecord(ByteSlice value) {
        var fields = new ResultDecoder(COLUMNS, DataFormat.JSON).decodeRow(value);
        Instant time = Instant.parse((String) Objects.requireNonNull(fields.getLast()));
        return new ErrorRecord(
                EvaluationError.ofReason((String) Objects.requireNonNull(fields.getFirst())),
                Duration.between(Instant.EPOCH, time).toNanos(),
                value.decodeUtf8());
    }

    void failStatement() {
        QueryException failure = error.toException();
        throw new QueryException(
                failure.getState(),
                "%s; a standing query would omit that row and report %s".formatted(failure.getMessage(), text));
    }
}
