package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.edge.StepQueue;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.StageLink;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The stages of one fragment. It has only those in which one of its operators runs. */
final class StageList {
    private final NavigableMap<Integer, Stage> stagesByIndex = new TreeMap<>();
    private final List<Runnable> failureActions = new ArrayList<>();
    private final TaskLocation location;
    private final IntSupplier channelIndexes;
    private OperatorGuard guard = new OperatorGuard(List.of(), new OperatorTimer(), new StoppedQueries());

    StageList(TaskLocation location, IntSupplier channelIndexes) {
        this.location = location;
        this.channelIndexes = channelIndexes;
    }

    /** Returns a number above all indexes. */
    int getIndexLimit() {
        return stagesByIndex.isEmpty() ? 0 : stagesByIndex.lastKey() + 1;
    }

    long measureStateBytes() {
        return stagesByIndex.values().stream()
                .mapToLong(Stage::measureStateBytes)
                .sum();
    }

    @Nullable
    Stage findStage(int index) {
        return stagesByIndex.get(index);
    }

    /** Returns the stage at {@code index}, which it adds if necessary. */
    Stage getStage(int index) {
        return stagesByIndex.computeIfAbsent(index, _ -> new Stage(location));
    }

    /** Returns the link from the stage at {@code index} to the next stage of the same fragment. */
    StageLink getLink(int index) {
        return getStage(index).linkTo(getStage(index + 1), channelIndexes);
    }

    /** {@code action} frees what an operator holds from one call to a later one. It must not throw. */
    void addFailureAction(Runnable action) {
        failureActions.add(action);
    }

    void runFailureActions() {
        failureActions.forEach(Runnable::run);
    }

    /** Sets the guard of the operators that are added next. */
    void setGuard(OperatorGuard guard) {
        this.guard = guard;
    }

    /** Adds the {@code operator} that turns {@code input}, which this fragment produces, into {@code output}. */
    void addOperator(NodeOutput input, Operator operator, NodeOutput output) {
        // Exchanges share their channels.
        input.getScope()
                .addConsumer(
                        operator instanceof ExchangeOperator
                                ? guard.guardConsumer(operator)
                                : guard.guardStoppableConsumer(operator));
        getStage(input.getStageIndex()).addListener(guard.guardStoppableListener(operator));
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
}
