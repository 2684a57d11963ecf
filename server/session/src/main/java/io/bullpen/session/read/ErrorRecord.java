package io.bullpen.session.read;

import io.bullpen.data.ByteSlice;
import io.bullpen.data.Column;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlType;
import io.bullpen.plan.table.DataFormat;
import java.util.List;
import java.util.Objects;

/** A record of a dataflow's error output, with its JSON {@code text}. */
record ErrorRecord(EvaluationError error, String text) {
    private static final List<Column> COLUMNS = List.of(new Column("reason", SqlType.VARCHAR, false));

    static ErrorRecord decodeRecord(ByteSlice value) {
        Object reason =
                new ResultDecoder(COLUMNS, DataFormat.JSON).decodeRow(value).getFirst();
        return new ErrorRecord(EvaluationError.ofReason((String) Objects.requireNonNull(reason)), value.decodeUtf8());
    }

    void failStatement() {
        QueryException failure = error.toException();
        throw new QueryException(
                failure.getState(),
                "%s; a standing query would omit that row and report %s".formatted(failure.getMessage(), text));
    }
}
