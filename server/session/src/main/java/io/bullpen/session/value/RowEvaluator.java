package io.bullpen.session.value;

import io.bullpen.plan.expression.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions over boxed rows with the workers' expression engine, so both compute the same values. */
public final class RowEvaluator {
    /** The input of constant expressions: one row without columns. */
    public static final ResultTable SINGLE_ROW = new ResultTable(List.of(), List.of(List.of()));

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
        new VectorEvaluator(input.columns(), expressions)
                .evaluateRows(
                        input,
                        (values, rowCount) -> IntStream.range(0, rowCount)
                                .forEach(row -> target.accept(VectorEvaluator.readRow(values, row))));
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
}
