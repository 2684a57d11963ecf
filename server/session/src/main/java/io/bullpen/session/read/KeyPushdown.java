package io.bullpen.session.read;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.plan.logical.ChangesNode;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.GapFillNode;
import io.bullpen.plan.logical.LatestNode;
import io.bullpen.plan.logical.LogicalNode;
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
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Removes the rows of unselected keys before any operator evaluates them, because their evaluation errors affect no result. */
public final class KeyPushdown {
    /** Each nested projection can multiply the size of a translated predicate. */
    private static final int MAX_PREDICATE_NODE_COUNT = 2_000;

    private KeyPushdown() {}

    /** Returns a plan with the results of {@code node}, which also applies the predicates on keys to the source rows. */
    static LogicalNode pushFilters(LogicalNode node) {
        LogicalNode result = node.withInputs(
                node.getInputs().stream().map(KeyPushdown::pushFilters).toList());
        return result instanceof FilterNode(LogicalNode input, Expression predicate) && !(input instanceof ScanNode)
                ? new FilterNode(restrictRows(input, TimeRange.EMPTY, Expressions.splitConjuncts(predicate)), predicate)
                : result;
    }

    /**
     * Returns a subset of the rows of {@code node} that includes those at {@code times} and those that satisfy all {@code conjuncts}.
     * The added filters read only source columns, reference columns and keys, which hold no error, so they report none.
     */
    static LogicalNode restrictRows(LogicalNode node, TimeRange times, List<Expression> conjuncts) {
        if (conjuncts.isEmpty() || times.equals(TimeRange.ALL)) {
            return node;
        }
        List<Expression> usable = conjuncts.stream()
                .filter(conjunct -> countNodes(conjunct) <= MAX_PREDICATE_NODE_COUNT && !Expressions.canFail(conjunct))
                .filter(conjunct -> node.getInputRequirements().isEmpty() || readsOnly(conjunct, listExactKeys(node)))
                .toList();
        List<LogicalNode> inputs = new ArrayList<>();
        for (LogicalNode input : node.getInputs()) {
            inputs.add(restrictRows(
                    input,
                    TimeAnalysis.boundRequiredInputTimes(node, inputs.size(), times),
                    translateConjuncts(node, inputs.size(), usable)));
        }
        // GAP_FILL must directly follow its aggregate.
        LogicalNode result = node.withInputs(
                node instanceof GapFillNode && inputs.getFirst() instanceof FilterNode filter
                        ? filter.getInputs()
                        : inputs);
        List<Expression> applied = usable.stream()
                .filter(conjunct -> canFilterOutput(node, conjunct))
                .toList();
        if (applied.isEmpty()) {
            return result;
        }
        Expression predicate = Expressions.combineConjuncts(applied);
        return new FilterNode(
                result,
                times.isEmpty()
                        ? predicate
                        : new Call(ScalarFunction.OR, List.of(times.toPredicate(), predicate), SqlType.BOOLEAN));
    }

    /** Returns the key of a scan or keyed operator, over its output. */
    public static List<Expression> listKeys(LogicalNode base) {
        return switch (base) {
            case ScanNode _, FilterNode _, ProjectNode _, LookupJoinNode _, TableJoinNode _, UnionNode _ -> List.of();
            case WindowAggregateNode aggregate -> NamedExpression.toReferences(aggregate.keys());
            case SessionAggregateNode sessions -> NamedExpression.toReferences(sessions.keys());
            case ChangesNode changes -> NamedExpression.toReferences(changes.listKeyResults());
            case LatestNode _, OverNode _, GapFillNode _, TopNNode _, StreamJoinNode _ ->
                base.getInputRequirements().getFirst().groupKeys();
        };
    }

    /** Maps output columns of {@code node} to expressions that have the same value in every input row that affects a result. */
    public static Map<Expression, Expression> mapToInput(
            LogicalNode node, int inputIndex, Set<ColumnReference> columns) {
        Map<Expression, Expression> sources = new HashMap<>();
        if (node instanceof ProjectNode project) {
            project.columns().forEach(column -> sources.put(column.toReference(), column.expression()));
        } else if (node instanceof ChangesNode changes) {
            changes.listKeyResults().forEach(result -> sources.put(result.toReference(), result.expression()));
        } else if (node.getInputRequirements().isEmpty()) {
            columns.stream()
                    .filter(column -> !(node instanceof LookupJoinNode join
                            && join.columnNames().contains(column.name())))
                    .filter(column -> !(node instanceof TableJoinNode join
                            && join.listAppendedNames().contains(column.name())))
                    .forEach(column -> sources.put(column, column));
        } else {
            List<Expression> keys = listKeys(node);
            for (int index = 0; index < keys.size(); index++) {
                sources.put(
                        keys.get(index),
                        node.getInputRequirements().get(inputIndex).groupKeys().get(index));
            }
        }
        return sources;
    }

    /** Omits DOUBLE keys, because a predicate can distinguish -0.0 from 0.0 within one group. */
    private static List<Expression> listExactKeys(LogicalNode node) {
        return listKeys(node).stream()
                .filter(key -> key.type().kind() != TypeKind.DOUBLE)
                .toList();
    }

    private static List<Expression> translateConjuncts(LogicalNode node, int inputIndex, List<Expression> conjuncts) {
        Map<Expression, Expression> sources = mapToInput(node, inputIndex, Expressions.collectColumns(conjuncts));
        sources.entrySet()
                .removeIf(source ->
                        !source.getKey().type().equals(source.getValue().type()));
        return conjuncts.stream()
                .filter(conjunct -> readsOnly(conjunct, sources.keySet()))
                .map(conjunct -> Expressions.substitute(conjunct, sources))
                .toList();
    }

    private static boolean canFilterOutput(LogicalNode node, Expression conjunct) {
        return node instanceof LookupJoinNode join
                ? Expressions.collectColumns(conjunct).stream()
                        .allMatch(column -> join.columnNames().contains(column.name()))
                : node instanceof ScanNode || !node.getInputRequirements().isEmpty();
    }

    /** Returns true if {@code expression} reads columns only through {@code operands}. */
    private static boolean readsOnly(Expression expression, Collection<Expression> operands) {
        return expression instanceof Literal
                || operands.contains(expression)
                || (expression instanceof Call call
                        && call.arguments().stream().allMatch(argument -> readsOnly(argument, operands)));
    }

    /** The members of an IN are one hash table, and no translation enlarges them. */
    private static long countNodes(Expression expression) {
        return expression instanceof Call call
                ? 1
                        + call.arguments().stream()
                                .limit(call.function() == ScalarFunction.IN ? 1 : Long.MAX_VALUE)
                                .mapToLong(KeyPushdown::countNodes)
                                .sum()
                : 1;
    }
}
