package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.edge.RowCounter;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.exchange.Router;
import io.bullpen.plan.physical.PhysicalNode;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.over.FrameGroup;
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
    private final Map<String, FrameGroup> tailsByGroupId = new HashMap<>();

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

    /** Adds the first stage's copy of {@code member}, which has been added to the third stage. The last one completes its group. */
    void addTail(PhysicalNode node, OverGroups.Member member, RowCounter computedRows) {
        OverGroups.Group group = member.group();
        ExpressionScope input = selectSlicedInput(node).getScope();
        FrameGroup tails = tailsByGroupId.computeIfAbsent(
                group.node().getId(),
                _ -> new FrameGroup(group.plans(), input.getOriginScope(), group.guard()::guardConsumer));
        OverOperator tail = tails.addOperator(input, _ -> {}, member.guard()::guardConsumer);
        input.addConsumer(member.guard().guardStoppableConsumer(tail));
        member.guard().addStopAction(tail::stop);
        input.addConsumer(computedRows);
        if (tails.isComplete()) {
            addBoundaries(group, tails, input.getOriginScope());
        }
    }

    private void addBoundaries(OverGroups.Group group, FrameGroup tails, ExpressionScope origin) {
        PhysicalOperator.Over plan = group.plans().getFirst();
        var placement = new SliceBoundaries.Placement(
                exchange.createSlicedKeyFilter(plan.keys()),
                Router.createKeyGroupFunction(plan.placement(), plan.keys()),
                taskCount);
        int first = queuedRows.getStageIndex() - STAGE_COUNT;
        var boundaries =
                new SliceBoundaries(group.frames(), tails, placement, stages.getLink(first), stages.getLink(first + 1));
        origin.addConsumer(boundaries::finishTile);
        // A new node opens its state when that is first needed, which is two stages before its own first step.
        stages.getStage(first).addActions(_ -> group.node().getState(), () -> {});
        stages.getStage(first).addActions(boundaries::beginTails, boundaries::sendTails);
        Stage second = stages.getStage(first + 1);
        second.addActions(boundaries::beginCombining, () -> boundaries.finishCombining(second.getStep()));
        stages.getStage(first + STAGE_COUNT).addFinishAction(boundaries::restoreOwnership);
        stages.addFailureAction(boundaries::abandonAddresses);
    }

    private NodeOutput selectSlicedInput(PhysicalNode node) {
        return stages.addBatchFilter(getFirstStageInput(node), exchange::isBatchSliced);
    }
}
