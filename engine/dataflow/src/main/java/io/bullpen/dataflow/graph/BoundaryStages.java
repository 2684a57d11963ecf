package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.edge.RowCounter;
import io.bullpen.dataflow.graph.state.StatefulNode;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.exchange.Router;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.over.OverOperator;
import io.bullpen.runtime.over.SliceBoundaries;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;

/**
 * Builds the two stages in which the OVER operators after a sliced exchange obtain their {@link SliceBoundaries}. All
 * other consumers of the exchange run in the first stage, so that their own exchanges share the rounds of the boundaries.
 *
 * <pre>
 *            | first stage                      | second stage | third stage
 * exchange --+--> queue ------------------------------------------> filters, joins --> OVER
 *            '--> filters, joins --+--> tails ----> combiner ---------- boundaries ----^
 *                                  '--> panes ----> merges
 * </pre>
 */
final class BoundaryStages {
    private static final int STAGE_COUNT = 2;

    private final StageList stages;
    private final int taskCount;
    private final ExchangeOperator exchange;
    private final NodeOutput queuedRows;
    private final Map<String, NodeOutput> firstStageRowsByNodeId = new HashMap<>();
    private int operatorCount;

    BoundaryStages(String exchangeId, ExchangeOperator exchange, NodeOutput received, StageList stages, int taskCount) {
        this.exchange = exchange;
        this.stages = stages;
        this.taskCount = taskCount;
        queuedRows = stages.addQueue(received, STAGE_COUNT);
        firstStageRowsByNodeId.put(exchangeId, received);
    }

    /** Returns the output of the exchange in the third stage. */
    NodeOutput getQueuedRows() {
        return queuedRows;
    }

    /** Returns the rows that {@code node} would consume in the first stage. */
    NodeOutput getFirstStageInput(PhysicalNode node) {
        return Objects.requireNonNull(firstStageRowsByNodeId.get(node.getOnlyInputId()));
    }

    /**
     * Adds the first stage's copy of a filter or join, which {@code factory} creates from its input and consumer.
     *
     * @param needsAllRows false if only tails follow the copy
     */
    void addStatelessCopy(
            PhysicalNode node, boolean needsAllRows, BiFunction<NodeOutput, ExpressionScope, Operator> factory) {
        NodeOutput input = needsAllRows ? getFirstStageInput(node) : selectSlicedInput(node);
        NodeOutput output = input.deriveOutput(node.operator());
        stages.addOperator(input, factory.apply(input, output.getScope()), output);
        firstStageRowsByNodeId.put(node.id(), output);
    }

    /** Supplies the boundaries of {@code operator}, which has been added to the third stage. */
    void addBoundaries(PhysicalNode node, StatefulNode operator, RowCounter computedRows) {
        PhysicalOperator.Over plan = (PhysicalOperator.Over) node.operator();
        NodeOutput input = selectSlicedInput(node);
        var placement = new SliceBoundaries.Placement(
                exchange.createSlicedKeyFilter(plan.keys()),
                Router.createKeyGroupFunction(plan.placement(), plan.keys()),
                taskCount,
                operatorCount++);
        int first = input.getStageIndex();
        SliceBoundaries boundaries = new SliceBoundaries(
                plan,
                () -> (OverOperator) operator.getInstance(),
                input.getScope(),
                placement,
                stages.getLink(first),
                stages.getLink(first + 1));
        input.getScope().addConsumer(boundaries::addToTails);
        input.getScope().addConsumer(computedRows);
        stages.getStage(first).addActions(boundaries::beginTails, boundaries::sendTails);
        stages.getStage(first + 1).addCutActions(boundaries::beginCut, boundaries::sendFinalStates);
        stages.getStage(first + STAGE_COUNT).addFinishAction(() -> {
            boundaries.restoreOwnership();
            operator.finishSlices();
        });
        operator.setSlicedKeys(placement.slicedKeys());
    }

    private NodeOutput selectSlicedInput(PhysicalNode node) {
        return stages.addBatchFilter(getFirstStageInput(node), exchange::isBatchSliced);
    }
}
