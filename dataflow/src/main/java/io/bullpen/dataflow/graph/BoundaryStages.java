package io.bullpen.dataflow.graph;

import io.bullpen.exchange.Router;
import io.bullpen.exchange.SliceRouter;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.physical.Slicing;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.over.OverOperator;
import io.bullpen.runtime.over.SliceBoundaries;
import io.bullpen.runtime.stateless.FilterOperator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;

/**
 * Builds the two stages in which the OVER operators after a sliced exchange obtain their {@link SliceBoundaries}.
 *
 * <pre>
 *            | first stage                                  | second stage | third stage
 * exchange --+--> queue ------------------------------------------------------> filters, joins --> OVER
 *            '--> sliced rows --> filters, joins --> tails ----> combiner ---------- boundaries ----^
 * </pre>
 */
final class BoundaryStages {
    private static final int STAGE_COUNT = 2;

    private final StageList stages;
    private final int taskCount;
    private final SliceRouter sliceRouter;
    private final NodeOutput queuedRows;
    private final Map<String, NodeOutput> slicedRowsByNodeId = new HashMap<>();
    private int operatorCount;

    BoundaryStages(String exchangeId, Slicing slicing, NodeOutput received, StageList stages, int taskCount) {
        this.stages = stages;
        this.taskCount = taskCount;
        ExpressionScope scope = received.getScope();
        queuedRows = received.deriveCopy(STAGE_COUNT);
        StepQueue queue = new StepQueue(scope, queuedRows.getScope());
        stages.addOperator(received, queue, queuedRows);
        stages.getStage(queuedRows.getStageIndex()).addFinishAction(queue::emitOldestStep);

        sliceRouter = new SliceRouter(slicing, scope);
        NodeOutput slicedRows = received.deriveCopy(0);
        stages.addOperator(received, new FilterOperator(scope, sliceRouter, slicedRows.getScope()), slicedRows);
        slicedRowsByNodeId.put(exchangeId, slicedRows);
    }

    /** Returns the output of the exchange in the third stage. */
    NodeOutput getQueuedRows() {
        return queuedRows;
    }

    /** Adds the first stage's copy of a filter or join, which {@code factory} creates from its input and consumer. */
    void addStatelessCopy(PhysicalNode node, BiFunction<NodeOutput, BatchConsumer, Operator> factory) {
        NodeOutput input = getSlicedInput(node);
        NodeOutput output = input.deriveOutput(node.operator());
        stages.addOperator(input, factory.apply(input, output.getScope()), output);
        slicedRowsByNodeId.put(node.id(), output);
    }

    /** Supplies the boundaries of {@code operator}, which has been added to the third stage. */
    void addBoundaries(PhysicalNode node, OverOperator operator, RowCounter computedRows) {
        PhysicalOperator.Over plan = (PhysicalOperator.Over) node.operator();
        NodeOutput input = getSlicedInput(node);
        var placement = new SliceBoundaries.Placement(
                sliceRouter.createKeyFilter(plan.keys()),
                Router.createKeyGroupFunction(plan.placement(), plan.keys()),
                taskCount,
                operatorCount++);
        int first = input.getStageIndex();
SliceBoundaries boundaries = new SliceBoundaries(plan, operator, input.getScope(), placement, stages.getLink(first), stages.getLink(first + 1));
        input.getScope().addConsumer(boundaries::addToTails);
        input.getScope().addConsumer(computedRows);
        stages.getStage(first).addFinishAction(boundaries::sendTails);
        stages.getStage(first + STAGE_COUNT).addFinishAction(boundaries::restoreOwnership);
    }

    private NodeOutput getSlicedInput(PhysicalNode node) {
        return Objects.requireNonNull(slicedRowsByNodeId.get(node.inputId()));
    }
}
