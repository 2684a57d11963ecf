package io.bullpen.dataflow.graph;

import io.bullpen.dataflow.graph.edge.NodeOutput;
import io.bullpen.dataflow.graph.edge.Union;
import io.bullpen.exchange.ExchangeOperator;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.window.PaneAggregateOperator;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds a pane aggregate that has an owner routing. Only the partial aggregates of split keys carry positions and pass
 * an exchange, and the consumers see what they would see without a split, one stage later.
 *
 * <pre>
 *        | first stage                                 | second stage
 * rows --+--> unsplit batches --> pane --> queue ------------------------------+--> partial aggregates
 *        '--> sliced batches ---> pane --> exchange to owner --> combining pane --'
 * </pre>
 */
final class SplitPaneBuilder {
    private final StageList stages;
    private final PartFactory factory;
    private final List<Operator> operators = new ArrayList<>();

    /** Creates the operator that runs {@code plan}. */
    @FunctionalInterface
    interface PartFactory {
        Operator createOperator(PhysicalOperator plan, NodeOutput input, ExpressionScope downstream);
    }

    SplitPaneBuilder(StageList stages, PartFactory factory) {
        this.stages = stages;
        this.factory = factory;
    }

    /** Returns the output of {@code pane}. Each batch of {@code input} is part of a batch of {@code slicedExchange}. */
    NodeOutput addPane(PhysicalOperator.PaneAggregate pane, NodeOutput input, ExchangeOperator slicedExchange) {
        NodeOutput unsplitRows = stages.addBatchFilter(input, () -> !slicedExchange.isBatchSliced());
        NodeOutput unsplitPartials = stages.addQueue(addOperators(unsplitRows, pane), 1);
        List<NamedExpression> outputKeys = pane.keys().stream()
                .map(key -> new NamedExpression(key.name(), key.toReference()))
                .toList();
        NodeOutput splitPartials = addOperators(
                stages.addBatchFilter(input, slicedExchange::isBatchSliced),
                new PhysicalOperator.PaneAggregate(pane.paneNanos(), pane.keys(), pane.calls(), /* combining= */ false),
                new PhysicalOperator.Exchange(pane.owner(), null),
                new PhysicalOperator.PaneAggregate(pane.paneNanos(), outputKeys, pane.calls(), /* combining= */ true));
        // Its partial aggregates arrive in any order, but its consumers may rely on the order of its own.
        ((PaneAggregateOperator) operators.getLast()).disableEarlyEmission();
        return Union.uniteOutputs(List.of(unsplitPartials, splitPartials));
    }

    List<Operator> listPanes() {
        return operators.stream()
                .filter(PaneAggregateOperator.class::isInstance)
                .toList();
    }

    long getRetainedBytes() {
        return operators.stream().mapToLong(Operator::getRetainedBytes).sum();
    }

    private NodeOutput addOperators(NodeOutput input, PhysicalOperator... plans) {
        NodeOutput rows = input;
        for (PhysicalOperator plan : plans) {
            NodeOutput output = rows.deriveOutput(plan);
            operators.add(factory.createOperator(plan, rows, output.getScope()));
            stages.addOperator(rows, operators.getLast(), output);
            rows = output;
        }
        return rows;
    }
}
