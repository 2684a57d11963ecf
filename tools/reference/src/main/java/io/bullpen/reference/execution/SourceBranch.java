package io.bullpen.reference.execution;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.OverNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.SessionAggregateNode;
import io.bullpen.plan.logical.StreamJoinNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.TopNNode;
import io.bullpen.plan.logical.UnionNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A part of a plan without keyed nodes, whose rows affect only the results that have their {@code keys} as the result key. */
record SourceBranch(LogicalNode input, List<Expression> keys) {
    /** Returns a branch for each scan of {@code plan}, or none if a source row can affect several result keys. */
    static List<SourceBranch> listBranches(LogicalPlan plan) {
        List<KeyedNode> keyedNodes = KeyedNode.listNodes(plan);
        // A changing result without keys begins with the first source row, even if a filter drops that.
        if (keyedNodes.isEmpty()
                || ChangesNode.findIn(plan)
                        .filter(changes -> changes.keys().isEmpty())
                        .isPresent()) {
            return List.of();
        }
        KeyedNode last = keyedNodes.getLast();
        List<SourceBranch> branches = new ArrayList<>();
        LogicalNode start = last.node().getInputs().size() > 1 ? last.node() : last.input();
        return traceKeys(start, last.keys(), branches) ? branches : List.of();
    }

    /** Returns a plan whose columns are the keys of each row of {@code source}, which is the input or a part of it. */
    LogicalPlan buildKeyPlan(LogicalNode source) {
        List<NamedExpression> columns = IntStream.range(0, keys.size())
                .mapToObj(index -> new NamedExpression("key" + index, keys.get(index)))
                .toList();
        return new LogicalPlan(
                new ProjectNode(source, columns),
                columns.stream()
                        .map(column ->
                                new Column(column.name(), column.expression().type(), true))
                        .toList());
    }

    /** Adds the branches that determine the {@code keys} of the rows of {@code node}, or returns false. */
    private static boolean traceKeys(LogicalNode node, List<Expression> keys, List<SourceBranch> branches) {
        if (isStateless(node)) {
            return branches.add(new SourceBranch(node, keys));
        }
        return switch (node) {
            case FilterNode filter -> traceKeys(filter.input(), keys, branches);
            case ProjectNode project -> traceColumns(project.input(), project.columns(), keys, branches);
            case WindowAggregateNode window -> traceColumns(window.input(), window.keys(), keys, branches);
            case OverNode over -> over.keys().containsAll(keys) && traceKeys(over.input(), keys, branches);
            case UnionNode union -> union.inputs().stream().allMatch(input -> traceKeys(input, keys, branches));
            case StreamJoinNode join ->
                join.leftKeys().containsAll(keys)
                        && traceKeys(join.left(), keys, branches)
                        && traceKeys(
                                join.right(),
                                keys.stream()
                                        .map(key -> join.rightKeys()
                                                .get(join.leftKeys().indexOf(key)))
                                        .toList(),
                                branches);
            case LatestNode latest -> latest.keys().containsAll(keys) && traceKeys(latest.input(), keys, branches);
            case ScanNode _,
                    LookupJoinNode _,
                    TableJoinNode _,
                    SessionAggregateNode _,
                    GapFillNode _,
                    TopNNode _,
                    ChangesNode _ -> false;
        };
    }

    private static boolean traceColumns(
            LogicalNode input, List<NamedExpression> columns, List<Expression> keys, List<SourceBranch> branches) {
        Map<Expression, Expression> definitions = new HashMap<>();
        columns.forEach(column -> definitions.put(
                new ColumnReference(column.name(), column.expression().type()), column.expression()));
        return definitions.keySet().containsAll(Expressions.collectColumns(keys))
                && traceKeys(input, Expressions.substituteAll(keys, definitions), branches);
    }

    static boolean isStateless(LogicalNode node) {
        return switch (node) {
            case ScanNode _ -> true;
            case FilterNode _, ProjectNode _, LookupJoinNode _ ->
                isStateless(node.getInputs().getFirst());
            case OverNode _,
                    WindowAggregateNode _,
                    SessionAggregateNode _,
                    GapFillNode _,
                    TopNNode _,
                    LatestNode _,
                    ChangesNode _,
                    TableJoinNode _,
                    UnionNode _,
                    StreamJoinNode _ -> false;
        };
    }
}
