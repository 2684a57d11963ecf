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
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.RowEvaluator;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.Statement;
import io.bullpen.sql.binder.QueryTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates {@code INSERT}, {@code UPDATE} and {@code DELETE} to functions that compute their edits. Each session translates on
 * its own thread, and only those functions run in turn.
 */
public final class RowStatements {
    private RowStatements() {}

    public static Function<TableVersion, RowEdit> translateInsert(Statement.Insert statement, ReferenceTable table) {
        List<Column> columns = ColumnLists.resolveColumns(table, statement.columns());
        List<List<@Nullable Object>> rows = statement.rows().stream()
                .map(values -> RowEditBuilder.completeRow(table, columns, evaluateValues(table, columns, values)))
                .toList();
        Statement.OnConflict conflict = statement.onConflict();
        if (conflict != null) {
            return translateUpsert(conflict, table, rows);
        }
        return version -> {
            RowEditBuilder edit = new RowEditBuilder(version);
            rows.forEach(row -> edit.insertRow(table.columns(), row));
            return edit.build();
        };
    }

    public static Function<TableVersion, RowEdit> translateUpdate(Statement.Update statement, ReferenceTable table) {
        List<Expression> newValues = translateAssignments(
                table,
                statement.assignments(),
                (text, type) -> QueryTranslator.translateAssignment(text, table.name(), table.columns(), type));
        Expression filter = translateFilter(table, statement.filter());
        boolean changesKeys = listKeyNames(table).stream().anyMatch(statement.assignments()::containsKey);
        return version -> {
            RowEditBuilder edit = new RowEditBuilder(version);
            if (changesKeys) {
                visitMatches(version, filter, matches -> matches.rows().forEach(edit::deleteRow));
            }
            Consumer<List<@Nullable Object>> target =
                    changesKeys ? row -> edit.insertRow(table.columns(), row) : edit::replaceRow;
            visitMatches(version, filter, matches -> RowEvaluator.evaluateRows(matches, newValues, target));
            return edit.build();
        };
    }

    public static Function<TableVersion, RowEdit> translateDelete(Statement.Delete statement, ReferenceTable table) {
        Expression filter = translateFilter(table, statement.filter());
        return version -> {
            RowEditBuilder edit = new RowEditBuilder(version);
            visitMatches(version, filter, matches -> matches.rows().forEach(edit::deleteRow));
            return edit.build();
        };
    }

    private static Function<TableVersion, RowEdit> translateUpsert(
            Statement.OnConflict conflict, ReferenceTable table, List<List<@Nullable Object>> rows) {
        checkConflict(conflict, table);
        List<Column> pairColumns = QueryTranslator.listConflictColumns(table.columns());
        List<Expression> newValues = translateAssignments(
                table,
                conflict.assignments(),
                (text, type) -> QueryTranslator.translateConflictValue(text, table.name(), table.columns(), type));
        Expression filter = conflict.filter() == null
                ? Literal.of(true, SqlType.BOOLEAN)
                : QueryTranslator.translateConflictCondition(conflict.filter(), table.name(), table.columns());
        boolean updates = !conflict.assignments().isEmpty();
        return version -> {
            RowEditBuilder edit = new RowEditBuilder(version);
            List<List<@Nullable Object>> pairs = new ArrayList<>();
            for (List<@Nullable Object> row : rows) {
                List<@Nullable Object> stored =
                        version.findRow(table.extractKey(row)).orElse(null);
                if (stored != null) {
                    pairs.add(Stream.concat(stored.stream(), row.stream()).toList());
                } else if (updates || !edit.writesKey(row)) {
                    edit.insertRow(table.columns(), row);
                }
            }
            if (updates && !pairs.isEmpty()) {
                ResultTable matches = RowEvaluator.filterRows(new ResultTable(pairColumns, pairs), filter);
                List<List<@Nullable Object>> newRows = RowEvaluator.evaluateRows(matches, newValues);
                for (int index = 0; index < newRows.size(); index++) {
                    requireSameKey(table, matches.rows().get(index), newRows.get(index));
                    edit.replaceRow(newRows.get(index));
                }
            }
            return edit.build();
        };
    }

    private static void checkConflict(Statement.OnConflict conflict, ReferenceTable table) {
        List<String> keyNames = listKeyNames(table);
        conflict.keyColumns().forEach(name -> ColumnLists.requireColumn(table, name));
        if (!conflict.keyColumns().isEmpty()
                && !Set.copyOf(conflict.keyColumns()).equals(Set.copyOf(keyNames))) {
            throw new QueryException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "ON CONFLICT must name the primary key of table \"%s\", which is (%s)"
                            .formatted(table.name(), String.join(", ", keyNames)));
        }
    }

    private static void requireSameKey(
            ReferenceTable table, List<@Nullable Object> stored, List<@Nullable Object> updated) {
        if (table.primaryKeyIndexes().stream()
                .anyMatch(index -> !Objects.equals(stored.get(index), updated.get(index)))) {
            throw new QueryException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "ON CONFLICT cannot change the primary key %s; use UPDATE".formatted(table.extractKey(stored)));
        }
    }

    static List<String> listKeyNames(ReferenceTable table) {
        return table.primaryKeyIndexes().stream()
                .map(index -> table.columns().get(index).name())
                .toList();
    }

    private static List<@Nullable Object> evaluateValues(
            ReferenceTable table, List<Column> columns, List<SqlText> values) {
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
                        table.name(),
                        List.of(),
                        columns.get(index).type()))
                .toList();
        return RowEvaluator.evaluateRows(RowEvaluator.SINGLE_ROW, expressions).getFirst();
    }

    /** Returns the new value of each column. */
    private static List<Expression> translateAssignments(
            ReferenceTable table,
            Map<String, SqlText> assignments,
            BiFunction<SqlText, SqlType, Expression> translator) {
        assignments.keySet().forEach(name -> ColumnLists.requireColumn(table, name));
        List<Expression> newValues = new ArrayList<>();
        for (Column column : table.columns()) {
            SqlText assigned = assignments.get(column.name());
            newValues.add(
                    assigned == null
                            ? new ColumnReference(column.name(), column.type())
                            : translator.apply(assigned, column.type()));
        }
        return newValues;
    }

    private static @Nullable Expression translateFilter(ReferenceTable table, @Nullable SqlText filter) {
        return filter == null
                ? null
                : QueryTranslator.translateExpression(filter, table.name(), table.columns(), SqlType.BOOLEAN);
    }

    private static void visitMatches(TableVersion version, @Nullable Expression filter, Consumer<ResultTable> visitor) {
        var candidates = ReferenceScan.iterateCandidates(version, filter);
        while (candidates.hasNext()) {
            var batch = new ResultTable(version.getTable().columns(), ReferenceScan.takeBatch(candidates));
            visitor.accept(filter == null ? batch : RowEvaluator.filterRows(batch, filter));
        }
    }
}
