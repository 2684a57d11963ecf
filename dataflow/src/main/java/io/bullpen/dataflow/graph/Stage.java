package io.bullpen.dataflow.graph;

import io.bullpen.runtime.Operator;
import io.bullpen.runtime.Step;
import java.util.ArrayList;
import java.util.List;

/** The operators that run between two rounds of messages. */
final class Stage {
    private final List<Operator> operators = new ArrayList<>();
    private final List<StatefulNode> statefulNodes = new ArrayList<>();
    private final ExchangeGroup exchanges;

    Stage(int taskCount) {
        exchanges = new ExchangeGroup(taskCount);
    }

    /** Adds an operator after its input, so that it finishes a step after the input has emitted its last rows. */
    void addOperator(Operator operator) {
        operators.add(operator);
    }

    List<StatefulNode> getStatefulNodes() {
        return statefulNodes;
    }

    /** Returns the exchanges that end this stage and begin the next. */
    ExchangeGroup getExchanges() {
        return exchanges;
    }

    void finishStep(Step step) {
        operators.forEach(operator -> operator.finishStep(step));
    }
}
