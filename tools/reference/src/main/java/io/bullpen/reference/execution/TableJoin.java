package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.plan.logical.TableJoinNode.Kind;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Evaluator;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** Evaluates the condition of a join for every reference row that has the key of a row. */
final class TableJoin implements RowOperator {
    private final TableJoinNode join;
    private final ReferenceHistory history;
    private final Map<List<@Nullable Object>, SortedSet<List<@Nullable Object>>> primaryKeysByKey;
    private final List<Evaluator> keys;
    private final Evaluator condition;

    TableJoin(TableJoinNode join, ReferenceHistory history) {
        this.join = join;
        this.history = history;
        primaryKeysByKey = history.groupPrimaryKeys(join.keyColumns());
        keys = RowOperators.createInterpreter(join.input()).bindExpressions(join.keys());
        condition = RowOperators.createInterpreter(join).bindExpression(join.condition());
    }

    @Override
    public void processRows(List<EventRow> rows, long watermarkNanos, RowOutput output) {
        for (EventRow row : rows) {
            @Nullable Object[] key = Evaluator.evaluateAll(keys, row.values());
            EvaluationError error = BoxedValues.findError(key);
            if (error != null) {
                output.removeRow(row, error);
            } else {
                joinRow(row.withoutSource(), Arrays.asList(key), output);
            }
        }
    }

    private void joinRow(EventRow row, List<@Nullable Object> key, RowOutput output) {
        boolean matched = false;
        EvaluationError firstError = null;
        for (List<@Nullable Object> primaryKey : primaryKeysByKey.getOrDefault(key, Collections.emptySortedSet())) {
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
