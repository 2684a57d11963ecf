package io.bullpen.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.expression.ExpressionScope;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Runs an operator on boxed rows, each a map from column name to value. It varies what must not affect results: batch
 * boundaries, dictionaries, and the words of marked rows.
 */
public final class OperatorHarness<T extends Operator> {
    private final RandomGenerator random;
    private final Map<ColumnReference, Vector> inputs = new LinkedHashMap<>();
    private final List<ColumnReference> outputColumns;
    private final List<ColumnReader> outputs = new ArrayList<>();
    private final List<List<Object>> outputRows = new ArrayList<>();
    private final ExpressionScope scope = new ExpressionScope(this::bindInput);
    private final T operator;
    private Predicate<Object> rowFilter;

    public OperatorHarness(
            RandomGenerator random,
            BiFunction<InputBinder, BatchConsumer, T> factory,
            List<ColumnReference> outputColumns) {
        this.random = random;
        this.outputColumns = outputColumns;
        operator = factory.apply(scope, this::collectOutput);
        outputColumns.forEach(column -> outputs.add(operator.bindOutput(column)));
        scope.addConsumer(operator);
    }

    public T getOperator() {
        return operator;
    }

    /** Gathers only the output rows whose first column satisfies {@code filter}, as a filter does. Null reads all rows. */
    public void setRowFilter(Predicate<Object> filter) {
        rowFilter = filter;
    }

    public void feedRows(List<Map<String, Object>> rows) {
        int start = 0;
        while (start < rows.size()) {
            int end =
                    Math.min(rows.size(), start + 1 + random.nextInt(random.nextBoolean() ? 8 : Vector.BATCH_CAPACITY));
            List<Map<String, Object>> batch = rows.subList(start, end);
            inputs.forEach((column, vector) -> fillVector(vector, column.name(), batch));
            scope.acceptBatch(batch.size());
            start = end;
        }
    }

    /** Finishes {@code step} and returns the rows emitted since the previous step, in the order of the output columns. */
    public List<List<Object>> finishStep(Step step) {
        operator.finishStep(step);
        List<List<Object>> rows = List.copyOf(outputRows);
        outputRows.clear();
        return rows;
    }

    private ColumnReader bindInput(Expression expression) {
        Vector vector = inputs.computeIfAbsent((ColumnReference) expression, column -> new Vector(column.type()));
        return () -> vector;
    }

    private void fillVector(Vector vector, String columnName, List<Map<String, Object>> rows) {
        vector.reset(rows.size());
        if (random.nextInt(4) == 0) {
            vector.setDictionary(new StringDictionary());
        }
        for (int row = 0; row < rows.size(); row++) {
            vector.getWords()[row] = random.nextLong();
            vector.setObject(row, rows.get(row).get(columnName));
        }
    }

    private void collectOutput(int rowCount) {
        assertThat(rowCount).isBetween(1, Vector.BATCH_CAPACITY);
        if (rowFilter != null) {
            gatherOutput(rowCount);
            return;
        }
        outputs.forEach(reader -> checkEstimates(reader, rowCount));
        IntStream.range(0, rowCount)
                .forEach(row -> outputRows.add(outputs.stream()
                        .map(reader -> reader.read().getObject(row))
                        .toList()));
    }

    /** Gathers in several calls, between which it sometimes reads a whole column. */
    private void gatherOutput(int rowCount) {
        int[] rows = IntStream.range(0, rowCount)
                .filter(row -> rowFilter.test(outputs.getFirst().read().getObject(row)))
                .toArray();
        for (int start = 0; start < rows.length; ) {
            int[] part = Arrays.copyOfRange(rows, start, random.nextInt(start, rows.length) + 1);
            List<Vector> columns = outputColumns.stream()
                    .map(column -> new Vector(column.type()))
                    .toList();
            for (int i = 0; i < columns.size(); i++) {
                if (random.nextInt(20) == 0) {
                    outputs.get(i).read();
                }
                outputs.get(i).gatherRows(part, part.length, columns.get(i));
            }
            IntStream.range(0, part.length)
                    .forEach(row -> outputRows.add(columns.stream()
                            .map(column -> column.getObject(row))
                            .toList()));
            start += part.length;
        }
    }

    private static void checkEstimates(ColumnReader reader, int rowCount) {
        Estimates estimates = reader.readEstimates();
        for (int row = 0; estimates != null && row < rowCount; row++) {
            double estimate = estimates.values()[row];
            if (!Double.isNaN(estimate)) {
                Object exact = reader.read().getObject(row);
                assertThat(exact).isInstanceOf(Number.class);
                assertThat(new BigDecimal(exact.toString())
                                .subtract(new BigDecimal(estimate))
                                .abs()
                                .doubleValue())
                        .isLessThanOrEqualTo(
                                estimates.relativeError() * Math.abs(estimate) + estimates.absoluteError());
            }
        }
    }
}
