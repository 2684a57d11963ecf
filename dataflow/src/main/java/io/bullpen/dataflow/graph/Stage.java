package io.bullpen.dataflow.graph;

import io.bullpen.data.ByteSlice;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import io.bullpen.runtime.stateless.FilterOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The operators that run between two rounds of messages. */
final class Stage {
    private final List<Operator> operators = new ArrayList<>();
    private final List<Consumer<Step>> finishActions = new ArrayList<>();
    private final List<StatefulNode> statefulNodes = new ArrayList<>();
    private final StepBuffer stateBuffer = new StepBuffer();
    private final ExchangeGroup exchanges;

    Stage(int taskCount) {
        exchanges = new ExchangeGroup(taskCount);
    }

    /** Adds an operator after its input, so that it finishes a step after the input has emitted its last rows. */
    void addOperator(Operator operator) {
        // Filters are the most numerous operators, and visiting one costs a cache miss although it ignores steps.
        if (operator instanceof FilterOperator) {
            return;
        }
        operators.add(operator);
        finishActions.add(operator::finishStep);
    }

    /** Runs {@code action} in each step, after the operators added so far have finished it and before the others do. */
    void addFinishAction(Runnable action) {
        finishActions.add(_ -> action.run());
    }

    void addStatefulNode(StatefulNode node) {
        statefulNodes.add(node);
    }

    ByteSlice writeState(int chainLength) {
        StateFiles.writeSection(stateBuffer.getWriter(), statefulNodes, chainLength);
        return stateBuffer.takeBytes();
    }

    /** Returns the exchanges that end this stage and begin the next. */
    ExchangeGroup getExchanges() {
        return exchanges;
    }

    void beginStep(Step step) {
        operators.forEach(operator -> operator.beginStep(step));
    }

    void finishStep(Step step) {
        finishActions.forEach(action -> action.accept(step));
    }
}
