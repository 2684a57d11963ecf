package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.ColumnLists;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.sql.Statement;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts the data of {@code COPY FROM STDIN} to one edit, or names the first line that is invalid. */
public final class CopyReader {
    private final Statement.CopyIn statement;
    private final List<Column> columns;
    private final RowEditBuilder edit;
    private final Consumer<String> notices;
    private final TotalsDetector totals = new TotalsDetector();
    private @Nullable CopyLayout layout;

    public CopyReader(Statement.CopyIn statement, TableVersion version, Consumer<String> notices) {
        this.statement = statement;
        this.columns = ColumnLists.resolveColumns(version.table(), statement.columns());
        this.edit = new RowEditBuilder(version);
        this.notices = notices;
        this.layout = statement.options().header() ? null : CopyLayout.ofPositions(columns);
    }

    public RowEdit readEdit(byte[] data) {
        if (statement.options().replace()) {
            edit.deleteAllRows();
        }
        CopyParser parser =
                new CopyParser(statement.options(), columns, "COPY %s loaded nothing".formatted(statement.table()));
        parser.parseRecords(data, (fields, _) -> addRecord(fields));
        RowEdit result = edit.build();
        if (result.truncate() && result.getRowCount() == 0) {
            throw parser.createError(
                    SqlState.BAD_COPY_FILE_FORMAT, 1, "the data has no rows; use TRUNCATE to empty the table");
        }
        return result;
    }

    private void addRecord(List<@Nullable String> fields) {
        if (layout == null) {
            layout = CopyLayout.ofHeader(columns, fields, notices);
        } else {
            List<@Nullable Object> row = layout.parseRecord(fields);
            totals.checkRow(row);
            edit.insertRow(columns, row);
        }
    }
}
