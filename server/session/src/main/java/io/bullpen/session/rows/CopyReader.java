package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.lifecycle.lookup.ColumnLists;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.sql.Statement;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts the data of {@code COPY FROM STDIN} to one edit, or names the first line that is invalid. */
public final class CopyReader {
    private final CopyParser parser;
    private final List<Column> columns;
    private final RowEditBuilder edit;
    private final Consumer<String> notices;
    private final TotalsDetector totals = new TotalsDetector();
    private @Nullable CopyLayout layout;

    public CopyReader(Statement.CopyIn statement, TableVersion version, Consumer<String> notices) {
        this.columns = ColumnLists.resolveColumns(version.getTable(), statement.columns());
        this.edit = new RowEditBuilder(version);
        this.notices = notices;
        this.layout = statement.options().header() ? null : CopyLayout.ofPositions(columns);
        parser = new CopyParser(
                statement.options(),
                columns,
                "COPY %s loaded nothing".formatted(statement.table()),
                _ -> false,
                (fields, _) -> addRecord(fields));
        if (statement.options().replace()) {
            edit.deleteAllRows();
        }
    }

    /** Returns {@code edit}, which was read for the version {@code base} of {@code table}, if it is valid for {@code version} too. */
    public static RowEdit rebaseEdit(RowEdit edit, ReferenceTable table, ReferenceVersion base, TableVersion version) {
        if (!version.getTable().equals(table)) {
            throw new QueryException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "table \"%s\" was replaced during COPY, so nothing was loaded; repeat the statement"
                            .formatted(table.name()));
        }
        if (!edit.truncate() && !version.hasRowsOf(base)) {
            edit.insertedRows().forEach(texts -> RowEditBuilder.requireNewKey(version, table.parseRow(texts)));
        }
        return edit;
    }

    public RowEdit readEdit(byte[] data) {
        addData(data);
        return finishEdit();
    }

    public void addData(byte[] data) {
        parser.addData(data);
    }

    public RowEdit finishEdit() {
        parser.finishData();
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
