package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.TableJoinNode.Kind;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Evaluator;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the condition of a join for each of the {@link JoinCandidates} of a row. */
final class TableJoin implements RowOperator {
    private final TableJoinNode join;
    private final ReferenceHistory history;
    private final JoinCandidates candidates;
    private final List<Evaluator> keys;
    private final Evaluator condition;

    /** If this is FALSE for a row without errors, no pair of the row has an error or passes the filter after the join. */
    private final Evaluator laterCondition;

    /** {@code parent} is the only node that reads the results, or null. */
    TableJoin(TableJoinNode join, @Nullable LogicalNode parent, ReferenceHistory history) {
        this.join = join;
        this.history = history;
        candidates = new JoinCandidates(join, history);
        List<Expression> laterConjuncts = parent instanceof FilterNode filter && !Expressions.canFail(join.condition())
                ? Expressions.splitConjuncts(filter.predicate())
                : List.of();
        laterCondition = RowOperators.createInterpreter(join.input())
                .bindExpression(Expressions.combineConjuncts(laterConjuncts.stream()
                        .filter(conjunct -> readsOnlyInput(join, conjunct))
                        .toList()));
        keys = RowOperators.createInterpreter(join.input()).bindExpressions(join.keys());
        condition = RowOperators.createInterpreter(join).bindExpression(join.condition());
    }

    static boolean readsOnlyInput(TableJoinNode join, Expression expression) {
        return Expressions.collectColumns(expression).stream()
                .noneMatch(column -> join.listAppendedNames().contains(column.name()));
    }

    @Override
    public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
        for (EventRow row : rows) {
            @Nullable Object[] key = Evaluator.evaluateAll(keys, row.values());
            EvaluationError error = BoxedValues.findError(key);
            if (error != null) {
                output.removeRow(row, error);
            } else if (!Boolean.FALSE.equals(laterCondition.evaluateRow(row.values()))
                    || BoxedValues.findError(row.values()) != null) {
                joinRow(row.withoutSource(), Arrays.asList(key), output);
            }
        }
    }

    private void joinRow(EventRow row, List<@Nullable Object> key, RowOutput output) {
        boolean matched = false;
        EvaluationError firstError = null;
        for (List<@Nullable Object> primaryKey : candidates.findPrimaryKeys(key, row.values())) {
            @Nullable Object[] candidate = history.findRow(primaryKey, row.timeNanos());
            if (candidate == null
                    || !ReferenceHistory.extractColumns(candidate, join.keyColumns())
                            .equals(key)) {
                continue;
            }
            EventRow pair = appendColumns(row, candidate, true);
            Object value = condition.evaluateRow(pair.values());
            matched |= BoxedValues.isTrue(value);
            firstError = BoxedValues.mergeError(firstError, value);
            if (join.kind() != Kind.EXISTS && value instanceof EvaluationError error) {
                output.removeRow(pair, error);
            } else if (join.kind() != Kind.EXISTS && BoxedValues.isTrue(value)) {
                output.addRow(pair);
            }
        }
        if (join.kind() == Kind.EXISTS || (join.kind() == Kind.LEFT && !matched && firstError == null)) {
            output.addRow(appendColumns(
                    row, new Object[join.columnNames().size()], matched || firstError == null ? matched : firstError));
        }
    }

    private static EventRow appendColumns(EventRow row, @Nullable Object[] tableRow, Object matched) {
        return row.appendValues(tableRow).appendValues(new Object[] {matched});
    }
}
