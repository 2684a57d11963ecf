package io.bullpen.reference.execution;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.RowTopNNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Evaluator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@code node} that processes the rows of {@code input} separately for each value of {@code keys}. */
public record KeyedNode(LogicalNode node, LogicalNode input, List<Expression> keys) {
    /** Returns the keyed nodes of {@code plan}. The last one defines the result key. */
    public static List<KeyedNode> listNodes(LogicalPlan plan) {
        List<KeyedNode> keyedNodes = new ArrayList<>();
        for (LogicalNode node : plan.listNodes()) {
            switch (node) {
                case OverNode over -> keyedNodes.add(new KeyedNode(node, over.input(), over.keys()));
                case WindowAggregateNode aggregate ->
                    keyedNodes.add(
                            new KeyedNode(node, aggregate.input(), RowOperators.listExpressions(aggregate.keys())));
                case WindowTopNNode topN -> keyedNodes.add(new KeyedNode(node, topN.input(), topN.keys()));
                case SessionAggregateNode sessions ->
                    keyedNodes.add(
                            new KeyedNode(node, sessions.input(), RowOperators.listExpressions(sessions.keys())));
                case LatestNode latest -> keyedNodes.add(new KeyedNode(node, latest.input(), latest.keys()));
                case ChangesNode changes ->
                    keyedNodes.add(new KeyedNode(node, changes.input(), RowOperators.listExpressions(changes.keys())));
                case RowTopNNode topN -> keyedNodes.add(new KeyedNode(node, topN.input(), topN.keys()));
                case StreamJoinNode join -> keyedNodes.add(new KeyedNode(node, join.left(), join.leftKeys()));
                case UnionNode union ->
                    keyedNodes.add(new KeyedNode(node, union.inputs().getFirst(), List.of()));
                case ScanNode _, FilterNode _, ProjectNode _, LookupJoinNode _, TableJoinNode _, GapFillNode _ -> {}
            }
        }
        return keyedNodes;
    }

    /** Returns true if all state of {@code plan} belongs to single result keys of one node. */
    public static boolean hasIndependentKeys(LogicalPlan plan) {
        List<KeyedNode> nodes = listNodes(plan);
        return nodes.size() == 1
                && nodes.getFirst().node().getInputs().size() == 1
                && !nodes.getFirst().keys().isEmpty();
    }

    /** Is {@link #createKeyFilter}, except that earlier errors, and rows whose key fails, belong to the empty key. */
    RowOperator createShardFilter(Predicate<List<@Nullable Object>> shardFilter) {
        List<Evaluator> evaluators = RowOperators.createInterpreter(input).bindExpressions(keys);
        boolean keepsErrors = shardFilter.test(List.of());
        return new RowOperator() {
            @Override
            public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
                if (!keepsErrors) {
                    output.removedRows().clear();
                }
                for (EventRow row : rows) {
                    @Nullable Object[] key = Evaluator.evaluateAll(evaluators, row.values());
                    if (BoxedValues.findError(key) == null ? shardFilter.test(Arrays.asList(key)) : keepsErrors) {
                        output.addRow(row);
                    }
                }
            }

            // Only a stateful operator receives an output that has the earlier errors.
            @Override
            public boolean hasState() {
                return true;
            }
        };
    }

    /** Creates an operator that keeps the input rows whose key satisfies {@code keyFilter}. */
    RowOperator createKeyFilter(Predicate<List<@Nullable Object>> keyFilter) {
        KeyedInput keyedInput = KeyedInput.ofKeys(input, keys);
        return (rows, _, output) -> keyedInput.evaluateRows(rows, output).stream()
                .map(KeyedInput.Entry::row)
                .filter(row -> keyFilter.test(row.key()))
                .forEach(output::addRow);
    }
}
