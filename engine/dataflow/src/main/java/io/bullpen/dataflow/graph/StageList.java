package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.edge.StepQueue;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.StageLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The stages of a graph under construction. */
final class StageList {
    private final List<Stage> stages = new ArrayList<>();
    private final TaskLocation location;
    private OperatorGuard guard = new OperatorGuard(List.of(), new OperatorTimer());

    StageList(TaskLocation location) {
        this.location = location;
        stages.add(new Stage(location));
    }

    List<Stage> getStages() {
        return stages;
    }

    Stage getStage(int index) {
        return stages.get(index);
    }

    /** Returns the link from the stage at {@code index} to the next. */
    StageLink getLink(int index) {
        return getStage(index).getExchanges();
    }

    /** Sets the guard of the operators that are added next. */
    void setGuard(OperatorGuard guard) {
        this.guard = guard;
    }

    /** Adds the {@code operator} that turns {@code input} into {@code output}. */
    void addOperator(NodeOutput input, Operator operator, NodeOutput output) {
        while (stages.size() <= output.getStageIndex()) {
            stages.add(new Stage(location));
        }
        input.getScope().addConsumer(guard.guardConsumer(operator));
        stages.get(input.getStageIndex()).addListener(guard.guardListener(operator));
        output.setSource(expression -> operator.bindOutput((ColumnReference) expression));
    }

    /** Returns the rows of {@code input} in the stage that is {@code stageOffset} later. */
    NodeOutput addQueue(NodeOutput input, int stageOffset) {
        NodeOutput output = input.deriveCopy(stageOffset);
        StepQueue queue = new StepQueue(input.getScope(), output.getScope());
        addOperator(input, queue, output);
        getStage(output.getStageIndex()).addFinishAction(queue::emitOldestStep);
        return output;
    }

    /** Returns the batches of {@code input} during which {@code condition} is true, without copying them. */
    NodeOutput addBatchFilter(NodeOutput input, BooleanSupplier condition) {
        NodeOutput output = input.deriveCopy(0);
        BatchConsumer selector = output.getScope().selectRowsOf(input.getScope(), List.of());
        input.getScope().addConsumer(rowCount -> {
            if (condition.getAsBoolean()) {
                selector.acceptBatch(rowCount);
            }
        });
        return output;
    }

    void flushExchanges() {
        stages.forEach(stage -> stage.getExchanges().flushChannels());
    }
}
