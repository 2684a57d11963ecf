package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.lifecycle.lookup.ColumnLists;
import io.bullpen.lifecycle.schema.RowEdit;
import io.bullpen.lifecycle.schema.TableVersion;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.RowEvaluator;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the edits of {@code INSERT}, {@code UPDATE} and {@code DELETE}. */
public final class RowStatements {
    private RowStatements() {}

    public static RowEdit insertRows(Statement.Insert statement, TableVersion version) {
        List<Column> columns = ColumnLists.resolveColumns(version.table(), statement.columns());
        RowEditBuilder edit = new RowEditBuilder(version);
        for (List<SqlText> values : statement.rows()) {
            if (values.size() != columns.size()) {
                throw new QueryException(
                        SqlState.SYNTAX_ERROR,
                        "INSERT has %d values for the columns %s"
                                .formatted(values.size(), ColumnLists.formatNames(columns)),
                        values.getFirst().offset() + 1);
            }
            List<Expression> expressions = IntStream.range(0, columns.size())
                    .mapToObj(index -> QueryTranslator.translateAssignment(
                            values.get(index),
                            statement.table(),
                            List.of(),
                            columns.get(index).type()))
                    .toList();
            edit.insertRow(
                    columns,
                    RowEvaluator.evaluateRows(RowEvaluator.SINGLE_ROW, expressions)
                            .getFirst());
        }
        return edit.build();
    }

    public static RowEdit updateRows(Statement.Update statement, TableVersion version) {
        ReferenceTable table = version.table();
        statement.assignments().keySet().forEach(name -> ColumnLists.requireColumn(table, name));
        List<Expression> newValues = new ArrayList<>();
        for (Column column : table.columns()) {
            SqlText assigned = statement.assignments().get(column.name());
            newValues.add(
                    assigned == null
                            ? new ColumnReference(column.name(), column.type())
                            : QueryTranslator.translateAssignment(
                                    assigned, table.name(), table.columns(), column.type()));
        }
        ResultTable matches = findMatches(version, statement.filter());
        RowEditBuilder edit = new RowEditBuilder(version);
        matches.rows().forEach(edit::deleteRow);
        RowEvaluator.evaluateRows(matches, newValues, row -> edit.insertRow(table.columns(), row));
        return edit.build();
    }

    public static RowEdit deleteRows(Statement.Delete statement, TableVersion version) {
        return RowEdit.of(false, findMatches(version, statement.filter()).rows(), List.of());
    }

    private static ResultTable findMatches(TableVersion version, @Nullable SqlText filter) {
        ReferenceTable table = version.table();
        ResultTable rows = new ResultTable(table.columns(), version.listRows());
        return filter == null
                ? rows
                : RowEvaluator.filterRows(
                        rows,
                        QueryTranslator.translateExpression(filter, table.name(), table.columns(), SqlType.BOOLEAN));
    }
}
