package io.bullpen.session;

import io.bullpen.data.Column;
import io.bullpen.session.rows.CopyFormat;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.sql.CopyOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** {@code COPY ... TO STDOUT}: formats the rows of another command as lines. */
final class CopyOutput {
    private CopyOutput() {}

    static Execution prepareCopy(Execution source, CopyOptions options) {
        CopyFormat format = new CopyFormat(options);
        List<Column> columns = source.columns();
        Optional<String> header = options.header() ? Optional.of(format.formatHeader(columns)) : Optional.empty();
        return Execution.withoutRows(() -> {
            Result.Rows result = (Result.Rows) source.action().execute();
            ResultCursor<String> lines = result.cursor().mapBatches(rows -> {
                List<String> batch = new ArrayList<>(rows.size());
                for (List<@Nullable Object> row : rows) {
                    batch.add(format.formatRow(columns, row));
                }
                return batch;
            });
            return new Result.CopyOut(columns.size(), header, lines);
        });
    }
}
