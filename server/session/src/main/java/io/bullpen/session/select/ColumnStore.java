package io.bullpen.session.select;

import io.bullpen.data.Column;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.session.value.MemoryCharge;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.VectorEvaluator;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All rows of a cursor, as the values of some expressions in one vector each. A value takes 8 bytes, and a string is stored once per column. */
final class ColumnStore {
    static final int MAX_MEBIBYTES = 256;

    private final List<Expression> expressions;
    private final Vector[] vectors;
    private int rowCount;

    /** Reads and closes {@code rows}. {@code memory} is also charged {@code extraRowBytes} for each row. */
    ColumnStore(
            List<Column> columns,
            List<Expression> expressions,
            ResultCursor<List<@Nullable Object>> rows,
            MemoryCharge memory,
            int extraRowBytes)
            throws InterruptedException {
        this.expressions = expressions;
        vectors = expressions.stream()
                .map(expression -> new Vector(expression.type()))
                .toArray(Vector[]::new);
        try (rows) {
            VectorEvaluator evaluator = new VectorEvaluator(columns, expressions);
            for (var batch = rows.readBatch(); !batch.isEmpty(); batch = rows.readBatch()) {
                evaluator.evaluateRows(new ResultTable(columns, batch), this::appendRows);
                memory.setBytes((long) rowCount * extraRowBytes
                        + Arrays.stream(vectors)
                                .mapToLong(ColumnStore::countBytes)
                                .sum());
            }
        }
    }

    static List<Expression> listReferences(List<Column> columns) {
        return columns.stream()
                .<Expression>map(column -> new ColumnReference(column.name(), column.type()))
                .toList();
    }

    int getRowCount() {
        return rowCount;
    }

    Vector getVector(Expression expression) {
        return vectors[expressions.indexOf(expression)];
    }

    Vector[] getVectors(List<Expression> selected) {
        return selected.stream().map(this::getVector).toArray(Vector[]::new);
    }

    /** Returns the order of the row indexes by {@code keys}. */
    IntComparator createComparator(List<SortKey> keys) {
        Vector[] columns = getVectors(keys.stream().map(SortKey::expression).toList());
        return (left, right) -> {
            int result = 0;
            for (int index = 0; result == 0 && index < columns.length; index++) {
                Vector column = columns[index];
                SortKey key = keys.get(index);
                if (column.getMark(left) == Vector.PRESENT && column.getMark(right) == Vector.PRESENT) {
                    result = (key.descending() ? -1 : 1) * VectorRows.compareValues(column, left, column, right);
                } else {
                    result = (key.nullsFirst() ? -1 : 1) * (column.getMark(left) - column.getMark(right));
                }
            }
            return result;
        };
    }

    /** Returns the row indexes in the order of {@code keys}. Rows that tie keep their order. */
    int[] sortRows(List<SortKey> keys) {
        int[] rows = IntStream.range(0, rowCount).toArray();
        IntArrays.mergeSort(rows, createComparator(keys));
        return rows;
    }

    private void appendRows(Vector[] values, int count) {
        for (int index = 0; index < vectors.length; index++) {
            vectors[index].ensureCapacity(rowCount + count);
            for (int row = 0; row < count; row++) {
                VectorRows.copyRow(values[index], row, vectors[index], rowCount + row);
            }
        }
        rowCount += count;
    }

    private static long countBytes(Vector vector) {
        return vector.getArrayBytes()
                + (vector.getType().kind() == TypeKind.VARCHAR
                        ? vector.getDictionary().getRetainedBytes()
                        : 0);
    }
}
