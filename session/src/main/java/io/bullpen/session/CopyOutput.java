package io.bullpen.session;

import io.bullpen.data.Column;
import io.bullpen.session.rows.CopyFormat;
import io.bullpen.sql.CopyOptions;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** {@code COPY ... TO STDOUT}: formats the rows of another command as lines. */
final class CopyOutput implements ResultCursor<String> {
    private final CopyFormat format;
    private final List<Column> columns;
    private final ResultCursor<List<@Nullable Object>> rows;

    private CopyOutput(CopyFormat format, List<Column> columns, ResultCursor<List<@Nullable Object>> rows) {
        this.format = format;
        this.columns = columns;
        this.rows = rows;
    }

    static Execution prepareCopy(Execution source, CopyOptions options) {
        CopyFormat format = new CopyFormat(options);
        List<Column> columns = source.columns();
        Optional<String> header = options.header() ? Optional.of(format.formatHeader(columns)) : Optional.empty();
        return Execution.withoutRows(() -> {
            Result.Rows result = (Result.Rows) source.action().execute();
            return new Result.CopyOut(columns.size(), header, new CopyOutput(format, columns, result.cursor()));
        });
    }

    @Override
    public List<String> readBatch() throws InterruptedException {
        return rows.readBatch().stream()
                .map(row -> format.formatRow(columns, row))
                .toList();
    }

    @Override
    public void close() {
        rows.close();
    }
}
