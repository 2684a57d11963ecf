package io.bullpen.session.value;

import io.bullpen.data.Column;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.physical.PhysicalOperator;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Applies a chain of filters and projections to batches of source rows. An error in a predicate or in a final value fails the statement. Each batch
 * has the event times and the sequences as its last two columns.
 */
public final class BatchPipeline {
    private BatchPipeline() {}

    /** Returns true if {@code node} is such a chain over a scan. */
    public static boolean supportsNode(LogicalNode node) {
        return node instanceof ScanNode
                || ((node instanceof FilterNode || node instanceof ProjectNode)
                        && supportsNode(node.getInputs().getFirst()));
    }

    /** Returns a consumer of the scanned table's rows, which passes the {@code values} for the rows of {@code node} to {@code target}. */
    public static ObjIntConsumer<Vector[]> createPipeline(
            LogicalNode node, List<Expression> values, ObjIntConsumer<Vector[]> target) {
        return connectNode(node, createProjection(node, values, (columns, rowCount) -> {
            VectorEvaluator.checkErrors(columns, rowCount);
            target.accept(columns, rowCount);
        }));
    }

    private static ObjIntConsumer<Vector[]> connectNode(LogicalNode node, ObjIntConsumer<Vector[]> target) {
        return switch (node) {
            case FilterNode filter -> connectNode(filter.input(), createFilter(filter, target));
            case ProjectNode project ->
                connectNode(
                        project.input(),
                        createProjection(
                                project.input(),
                                project.columns().stream()
                                        .map(NamedExpression::expression)
                                        .toList(),
                                target));
            default -> target;
        };
    }

    private static ObjIntConsumer<Vector[]> createProjection(
            LogicalNode input, List<Expression> values, ObjIntConsumer<Vector[]> target) {
        var evaluator = new VectorEvaluator(
                listColumns(input),
                Stream.concat(values.stream(), Stream.of(PhysicalOperator.TIME, PhysicalOperator.SEQUENCE))
                        .toList());
        return (columns, rowCount) ->
                evaluator.evaluateBatch(Arrays.asList(columns), rowCount, results -> target.accept(results, rowCount));
    }

    private static ObjIntConsumer<Vector[]> createFilter(FilterNode filter, ObjIntConsumer<Vector[]> target) {
        List<Column> inputs = listColumns(filter);
        var evaluator = new VectorEvaluator(inputs, List.of(filter.predicate()));
        Vector[] selected =
                inputs.stream().map(column -> new Vector(column.type())).toArray(Vector[]::new);
        return (columns, rowCount) -> evaluator.evaluateBatch(Arrays.asList(columns), rowCount, results -> {
            VectorEvaluator.checkErrors(results, rowCount);
            int[] rows = IntStream.range(0, rowCount)
                    .filter(row -> results[0].getMark(row) == Vector.PRESENT
                            && results[0].getWords()[row] != 0)
                    .toArray();
            if (rows.length == rowCount) {
                target.accept(columns, rowCount);
            } else if (rows.length > 0) {
                for (int index = 0; index < columns.length; index++) {
                    selected[index].gather(columns[index], rows, rows.length);
                }
                target.accept(selected, rows.length);
            }
        });
    }

    private static List<Column> listColumns(LogicalNode node) {
        if (node instanceof FilterNode filter) {
            return listColumns(filter.input());
        }
        Stream<Column> columns = node instanceof ProjectNode project
                ? project.columns().stream().map(column -> toColumn(column.toReference()))
                : node.findStream().columns().stream();
        return Stream.concat(columns, Stream.of(toColumn(PhysicalOperator.TIME), toColumn(PhysicalOperator.SEQUENCE)))
                .toList();
    }

    private static Column toColumn(ColumnReference column) {
        return new Column(column.name(), column.type(), true);
    }
}
