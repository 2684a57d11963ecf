package io.bullpen.formats;

import io.bullpen.data.Column;
import io.bullpen.data.RecordValues;
import io.bullpen.data.StringDictionary;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates a computed column with the expression engine of queries. */
final class ComputedColumn {
    private final int columnIndex;
    private final String subject;
    private final ExpressionScope scope;
    private final ColumnReader result;
    private final int[] rows = new int[RecordValues.CAPACITY];
    private Vector[] columns = {};

    ComputedColumn(List<Column> tableColumns, int columnIndex, Expression expression) {
        this.columnIndex = columnIndex;
        List<String> names = tableColumns.stream().map(Column::name).toList();
        subject = "column \"" + names.get(columnIndex) + "\": ";
        scope = new ExpressionScope(column -> {
            int index = names.indexOf(((ColumnReference) column).name());
            Vector gathered = new Vector(column.type());
            return () -> {
                gathered.gather(columns[index], rows, getRowCount());
                return gathered;
            };
        });
        result = scope.bind(expression);
        scope.addConsumer(this::storeResults);
    }

    /** Stores a value, NULL or an error in the first {@code count} of {@code selectedRows}. */
    void computeRows(Vector[] tableColumns, int[] selectedRows, int count) {
        columns = tableColumns;
        for (int first = 0; first < count; first += rows.length) {
            int batchCount = Math.min(rows.length, count - first);
            System.arraycopy(selectedRows, first, rows, 0, batchCount);
            scope.acceptBatch(batchCount);
        }
    }

    /** Returns the problem of the computed {@code row}, if any, and leaves no error in the vector. */
    @Nullable
    String takeProblem(int row) {
        byte mark = columns[columnIndex].getMark(row);
        if (mark <= Vector.NULL) {
            return null;
        }
        columns[columnIndex].setMark(row, Vector.NULL);
        return subject + Vector.toError(mark).getReason();
    }

    private int getRowCount() {
        return scope.getRowCount();
    }

    private void storeResults(int count) {
        Vector values = result.read();
        Vector target = columns[columnIndex];
        StringDictionary strings = values.getType().kind() == TypeKind.VARCHAR ? values.getDictionary() : null;
        for (int i = 0; i < count; i++) {
            long word = values.getWords()[i];
            target.setMark(rows[i], values.getMark(i));
            if (strings == null) {
                target.setWide(rows[i], values.getHighWord(i), word);
            } else if (values.getMark(i) == Vector.PRESENT) {
                target.getWords()[rows[i]] = target.getDictionary().intern(strings, (int) word);
            }
        }
    }
}
