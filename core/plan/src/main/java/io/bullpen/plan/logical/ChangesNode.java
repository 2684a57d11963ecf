package io.bullpen.plan.logical;

import io.bullpen.data.SqlType;
import io.bullpen.data.Stored;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.table.ReferenceTable;
import io.bullpen.plan.table.StreamTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Aggregates all rows below each multiple of {@code intervalNanos}, and produces the groups whose result differs from that at the previous
 * multiple. Its columns are {@code results}, {@code changeTime} and {@code deleted}, and a row's event time is 1 ns before its multiple. Only the
 * root follows it.
 *
 * @param condition over the keys and calls. A group for which it is not TRUE has no result
 * @param results over the keys and calls. Those that are no {@linkplain #isKey key} are NULL in the row of a deleted group
 */
@Stored("Changes")
public record ChangesNode(
        @Stored("input") LogicalNode input,
        @Stored("intervalNanos") long intervalNanos,
        @Stored("keys") List<NamedExpression> keys,
        @Stored("calls") List<AggregateCall> calls,
        @Stored("condition") Expression condition,
        @Stored("results") List<NamedExpression> results,
        @Stored("changeTime") ColumnReference changeTime,
        @Stored("deleted") ColumnReference deleted)
        implements LogicalNode, UnaryNode {
    /** The names of the last two columns of a changing result. */
    public static final String CHANGE_TIME_NAME = "change_time";

    public static final String DELETED_NAME = "is_deleted";

    /** Returns the node of {@code plan} if its result changes. */
    public static Optional<ChangesNode> findIn(LogicalPlan plan) {
        return plan.root().input() instanceof ChangesNode changes ? Optional.of(changes) : Optional.empty();
    }

    /** Returns true if {@code result} is one of {@code keys}. The binder leaves a literal key in place. */
    public static boolean isKey(List<NamedExpression> keys, Expression result) {
        return keys.stream()
                .anyMatch(key -> result.equals(key.toReference())
                        || (result instanceof Literal && result.equals(key.expression())));
    }

    /** Returns the results that are keys, each with its expression over the input. */
    public List<NamedExpression> listKeyResults() {
        Map<Expression, Expression> definitions = new HashMap<>();
        keys.forEach(key -> definitions.put(key.toReference(), key.expression()));
        return results.stream()
                .filter(result -> isKey(keys, result.expression()))
                .map(result ->
                        new NamedExpression(result.name(), Expressions.substitute(result.expression(), definitions)))
                .toList();
    }

    /** Returns this node with further results. */
    public ChangesNode appendResults(List<NamedExpression> added) {
        return new ChangesNode(
                input,
                intervalNanos,
                keys,
                calls,
                condition,
                Stream.concat(results.stream(), added.stream()).toList(),
                changeTime,
                deleted);
    }

    /** Returns true if it has no keys, and its aggregates may not get the query's first row. It then also reads each stream by itself. */
    public boolean mayLackFirstSnapshot() {
        return keys.isEmpty()
                && !(input instanceof ScanNode
                        && calls.stream()
                                .flatMap(call -> call.listArguments().stream())
                                .noneMatch(Expressions::canFail));
    }

    /** Returns a node with the same snapshots that only counts the rows of {@code stream}. */
    public ChangesNode countRowsOf(StreamTable stream) {
        var count = new AggregateCall("$row_count", AggregateFunction.COUNT, null, SqlType.BIGINT);
        return new ChangesNode(
                new ScanNode(stream),
                intervalNanos,
                List.of(),
                List.of(count),
                Literal.of(true, SqlType.BOOLEAN),
                List.of(),
                changeTime,
                deleted);
    }

    /** Returns the node that selects the aggregated rows, if rows can be revised. */
    public Optional<LatestNode> findLatest() {
        LogicalNode node = input;
        while (LatestNode.isTransparent(node)) {
            node = node.getInputs().getFirst();
        }
        return node instanceof LatestNode latest ? Optional.of(latest) : Optional.empty();
    }

    /** Returns the nodes between {@link #findLatest} and this one, each after its input. */
    public List<LogicalNode> listRevisedNodes() {
        List<LogicalNode> nodes = new ArrayList<>();
        for (LogicalNode node = input;
                findLatest().isPresent() && !(node instanceof LatestNode);
                node = node.getInputs().getFirst()) {
            nodes.addFirst(node);
        }
        return nodes;
    }

    /** Returns the reference tables whose changes revise the selected rows. */
    public List<ReferenceTable> listRevisingTables() {
        return listRevisedNodes().stream()
                .flatMap(node -> switch (node) {
                    case LookupJoinNode join -> Stream.of(join.table());
                    case TableJoinNode join -> Stream.of(join.table());
                    default -> Stream.empty();
                })
                .distinct()
                .toList();
    }

    @Override
    public LogicalNode withInputs(List<LogicalNode> inputs) {
        return new ChangesNode(inputs.getFirst(), intervalNanos, keys, calls, condition, results, changeTime, deleted);
    }

    @Override
    public List<InputRequirements> getInputRequirements() {
        return List.of(new InputRequirements(
                keys.stream().map(NamedExpression::expression).toList(),
                calls.stream().anyMatch(AggregateCall::dependsOnOrder)
                        ? InputRequirements.Order.COMPARED
                        : InputRequirements.Order.IGNORED,
                List.of()));
    }

    /** A change of a joined table has results without any row, like a further input. */
    @Override
    public TimeRequirements getTimeRequirements() {
        return new TimeRequirements(
                List.of(), List.of(), !listRevisingTables().isEmpty() || mayLackFirstSnapshot(), intervalNanos);
    }
}
