package io.bullpen.session.value;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions over boxed rows with the workers' expression engine, so both compute the same values. */
public final class RowEvaluator {
    /** The input of constant expressions: one row without columns. */
    public static final ResultTable SINGLE_ROW = new ResultTable(List.of(), List.of(List.of()));

    private static final long MAX_STRING_BYTES = 64 << 20;

    private RowEvaluator() {}

    /** Returns the values of {@code expressions} for each row. An evaluation error fails the statement. */
    public static List<List<@Nullable Object>> evaluateRows(ResultTable input, List<Expression> expressions) {
        List<List<@Nullable Object>> results = new ArrayList<>();
        evaluateRows(input, expressions, results::add);
        return results;
    }

    /** Passes each row's values to {@code target}, before it computes the next batch. */
    public static void evaluateRows(
            ResultTable input, List<Expression> expressions, Consumer<List<@Nullable Object>> target) {
        Map<String, Vector> vectorsByName = new HashMap<>();
        BufferPool pool = new BufferPool();
        pool.getStringResults().setHardLimit(() -> MAX_STRING_BYTES);
        ExpressionScope scope = new ExpressionScope(
                column -> () -> Objects.requireNonNull(vectorsByName.get(((ColumnReference) column).name())), pool);
        List<ColumnReader> readers = expressions.stream().map(scope::bind).toList();
        scope.addConsumer(
                rowCount -> IntStream.range(0, rowCount).forEach(row -> target.accept(readRow(readers, row))));
        for (int start = 0; start < input.rows().size(); start += Vector.BATCH_CAPACITY) {
            List<List<@Nullable Object>> batch = input.rows()
                    .subList(
                            start,
                            Math.min(start + Vector.BATCH_CAPACITY, input.rows().size()));
            List<Vector> vectors = new ResultTable(input.columns(), batch).toVectors();
            for (int index = 0; index < vectors.size(); index++) {
                vectorsByName.put(input.columns().get(index).name(), vectors.get(index));
            }
            scope.acceptBatch(batch.size());
        }
    }

    public static ResultTable filterRows(ResultTable input, Expression predicate) {
        List<List<@Nullable Object>> matches = evaluateRows(input, List.of(predicate));
        return new ResultTable(
                input.columns(),
                IntStream.range(0, matches.size())
                        .filter(index -> Objects.equals(matches.get(index).getFirst(), true))
                        .mapToObj(input.rows()::get)
                        .toList());
    }

    private static List<@Nullable Object> readRow(List<ColumnReader> readers, int row) {
        List<@Nullable Object> values = new ArrayList<>();
        for (ColumnReader reader : readers) {
            Vector vector = reader.read();
            byte mark = vector.getMark(row);
            if (mark != Vector.PRESENT && mark != Vector.NULL) {
                throw Vector.toError(mark).toException();
            }
            values.add(vector.getObject(row));
        }
        return values;
    }
}
