package io.bullpen.dataflow.graph;

import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.ColumnReader;
import java.util.List;

/** Passes on the batches of several outputs of one stage, each of which has every column that a consumer binds. */
final class Union {
    private final List<NodeOutput> inputs;
    private int activeIndex;

    private Union(List<NodeOutput> inputs) {
        this.inputs = inputs;
    }

    static NodeOutput uniteOutputs(List<NodeOutput> inputs) {
        Union union = new Union(inputs);
        NodeOutput output = inputs.getFirst().deriveCopy(0);
        output.setSource(union::bindColumn);
        for (NodeOutput input : inputs) {
            input.getScope().addConsumer(rowCount -> {
                union.activeIndex = inputs.indexOf(input);
                output.getScope().acceptBatch(rowCount);
            });
        }
        return output;
    }

    private ColumnReader bindColumn(Expression column) {
        List<ColumnReader> readers =
                inputs.stream().map(input -> input.getScope().bind(column)).toList();
        return () -> readers.get(activeIndex).read();
    }
}
