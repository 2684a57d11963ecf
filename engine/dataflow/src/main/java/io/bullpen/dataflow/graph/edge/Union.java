package io.bullpen.dataflow.graph.edge;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.ColumnReader;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Passes on the batches of several outputs of one stage. */
public final class Union {
    private int activeIndex;

    private Union() {}

    /** Unites {@code inputs}, each of which has every column that a consumer binds. */
    public static NodeOutput uniteOutputs(List<NodeOutput> inputs) {
        return new Union().connectInputs(inputs, inputs.getFirst().deriveCopy(0), (column, _) -> column);
    }

    /** Unites the {@code inputs} of {@code operator} under its column names. A column that an input does not supply is NULL. */
    public static NodeOutput uniteInputs(List<NodeOutput> inputs, PhysicalOperator.Combining operator) {
        return new Union()
                .connectInputs(
                        inputs,
                        inputs.getFirst().deriveOutput(operator),
                        (column, inputIndex) -> operator.inputColumns().get(inputIndex).stream()
                                .filter(supplied -> supplied.toReference().equals(column))
                                .map(NamedExpression::expression)
                                .findFirst()
                                .orElse(
                                        column.equals(PhysicalOperator.TIME)
                                                ? column
                                                : new Literal(null, column.type())));
    }

    private NodeOutput connectInputs(
            List<NodeOutput> inputs, NodeOutput output, BiFunction<Expression, Integer, Expression> resolver) {
        output.setSource(column -> {
            List<ColumnReader> readers = IntStream.range(0, inputs.size())
                    .mapToObj(index -> inputs.get(index).getScope().bind(resolver.apply(column, index)))
                    .toList();
            return () -> readers.get(activeIndex).read();
        });
        IntStream.range(0, inputs.size())
                .forEach(index -> inputs.get(index).getScope().addConsumer(rowCount -> {
                    activeIndex = index;
                    output.getScope().acceptBatch(rowCount);
                }));
        return output;
    }
}
