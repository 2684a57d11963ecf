package io.bullpen.session.value;

import io.bullpen.data.Column;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.expression.ExpressionScope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions over batches of vectors with the workers' expression engine. It belongs to one thread. */
public final class VectorEvaluator {
    private static final long MAX_STRING_BYTES = 64 << 20;

    private final ExpressionScope scope;
    private final List<ColumnReader> readers;
    private List<Vector> input = List.of();
    private Consumer<Vector[]> target = _ -> {};

    public VectorEvaluator(List<Column> columns, List<? extends Expression> expressions) {
        Map<String, Integer> indexesByName = new HashMap<>();
        IntStream.range(0, columns.size())
                .forEach(index -> indexesByName.put(columns.get(index).name(), index));
        BufferPool pool = new BufferPool();
        pool.getStringResults().setHardLimit(() -> MAX_STRING_BYTES);
        scope = new ExpressionScope(
                column -> {
                    int index = Objects.requireNonNull(
                            indexesByName.get(((ColumnReference) column).name()), column::toString);
                    return () -> input.get(index);
                },
                pool);
        readers = expressions.stream().map(scope::bind).toList();
        scope.addConsumer(
                _ -> target.accept(readers.stream().map(ColumnReader::read).toArray(Vector[]::new)));
    }

    /** Passes the values of 1 to {@link Vector#BATCH_CAPACITY} rows to {@code consumer}, during whose call they are valid. */
    public void evaluateBatch(List<Vector> columns, int rowCount, Consumer<Vector[]> consumer) {
        input = columns;
        target = consumer;
        scope.acceptBatch(rowCount);
    }

    /** Is {@link #evaluateBatch} for any number of boxed rows. An evaluation error fails the statement. */
    public void evaluateRows(ResultTable rows, ObjIntConsumer<Vector[]> consumer) {
        for (int start = 0; start < rows.rows().size(); start += Vector.BATCH_CAPACITY) {
            var batch = rows.rows()
                    .subList(
                            start,
                            Math.min(start + Vector.BATCH_CAPACITY, rows.rows().size()));
            evaluateBatch(new ResultTable(rows.columns(), batch).toVectors(), batch.size(), values -> {
                checkErrors(values, batch.size());
                consumer.accept(values, batch.size());
            });
        }
    }

    /** Throws the error of the first row that has one. */
    public static void checkErrors(Vector[] values, int rowCount) {
        if (Arrays.stream(values).anyMatch(vector -> vector.hasErrors(rowCount))) {
            IntStream.range(0, rowCount).forEach(row -> readRow(values, row));
        }
    }

    /** Returns a mutable list of the boxed values of {@code row}, and throws if one is an error. */
    public static List<@Nullable Object> readRow(Vector[] values, int row) {
        List<@Nullable Object> boxed = new ArrayList<>(values.length);
        for (Vector vector : values) {
            Object value = vector.getObject(row);
            if (value instanceof EvaluationError error) {
                throw error.toException();
            }
            boxed.add(value);
        }
        return boxed;
    }
}
