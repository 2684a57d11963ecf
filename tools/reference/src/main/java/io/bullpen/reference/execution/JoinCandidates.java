package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.logical.TableJoinNode;
import io.bullpen.reference.expression.BoxedValues;
import io.bullpen.reference.expression.Evaluator;
import io.bullpen.reference.expression.Interpreter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The primary keys of the reference rows that have ever had a join key. It omits a row only if a conjunct of the join's condition is FALSE for
 * all of its versions. The whole condition is then FALSE, whatever errors its other conjuncts have.
 */
final class JoinCandidates {
    private final List<Evaluator> lowerBounds = new ArrayList<>();
    private final List<Evaluator> upperBounds = new ArrayList<>();
    private final Map<List<@Nullable Object>, Group> groupsByKey = new HashMap<>();

    /** The primary keys by the value that the condition bounds. {@code unordered} has those for which it is NULL or an error. */
    private record Group(
            NavigableMap<Object, List<List<@Nullable Object>>> ordered, List<List<@Nullable Object>> unordered) {}

    /** A conjunct that is FALSE if {@code tableValue} is below {@code bound}, or above it unless {@code isLower}. */
    private record Inequality(Expression tableValue, Expression bound, boolean isLower) {}

    JoinCandidates(TableJoinNode join, ReferenceHistory history) {
        List<Inequality> inequalities = listInequalities(join);
        Expression tableValue = inequalities.isEmpty()
                ? new Literal(null, SqlType.BIGINT)
                : inequalities.getFirst().tableValue();
        Interpreter interpreter = RowOperators.createInterpreter(join.input());
        for (Inequality inequality : inequalities) {
            if (inequality.tableValue().equals(tableValue)) {
                (inequality.isLower() ? lowerBounds : upperBounds).add(interpreter.bindExpression(inequality.bound()));
            }
        }
        Evaluator evaluator = new Interpreter(join.columnNames()).bindExpression(tableValue);
        history.visitRows((primaryKey, row) -> {
            Group group = groupsByKey.computeIfAbsent(
                    ReferenceHistory.extractColumns(row, join.keyColumns()),
                    _ -> new Group(new TreeMap<>(BoxedValues::compareValues), new ArrayList<>()));
            Object value = evaluator.evaluateRow(row);
            (value == null || value instanceof EvaluationError
                            ? group.unordered()
                            : group.ordered().computeIfAbsent(value, _ -> new ArrayList<>()))
                    .add(primaryKey);
        });
        groupsByKey.keySet().removeIf(key -> key.contains(null));
    }

    /** Returns, in ascending order, the primary keys that can match the input row with {@code key} and {@code values}. */
    SortedSet<List<@Nullable Object>> findPrimaryKeys(List<@Nullable Object> key, @Nullable Object[] values) {
        SortedSet<List<@Nullable Object>> primaryKeys = new TreeSet<>(BoxedValues::compareKeys);
        Group group = groupsByKey.get(key);
        if (group == null) {
            return primaryKeys;
        }
        primaryKeys.addAll(group.unordered());
        Object lower = findBound(lowerBounds, values);
        Object upper = findBound(upperBounds, values);
        for (var entry : (lower == null ? group.ordered() : group.ordered().tailMap(lower, true)).entrySet()) {
            if (upper != null && BoxedValues.compareValues(entry.getKey(), upper) > 0) {
                break;
            }
            primaryKeys.addAll(entry.getValue());
        }
        return primaryKeys;
    }

    /** Returns the first of {@code bounds} that is neither NULL nor an error, or null. */
    private static @Nullable Object findBound(List<Evaluator> bounds, @Nullable Object[] values) {
        for (Evaluator bound : bounds) {
            Object value = bound.evaluateRow(values);
            if (value != null && !(value instanceof EvaluationError)) {
                return value;
            }
        }
        return null;
    }

    private static List<Inequality> listInequalities(TableJoinNode join) {
        List<Inequality> inequalities = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
            if (!(conjunct instanceof Call comparison)) {
                continue;
            }
            List<Expression> ascending = switch (comparison.function()) {
                case LESS, LESS_OR_EQUAL -> comparison.arguments();
                case GREATER, GREATER_OR_EQUAL -> comparison.arguments().reversed();
                default -> List.of();
            };
            for (int index = 0; index < ascending.size(); index++) {
                Expression value = ascending.get(index);
                Expression bound = ascending.get(1 - index);
                if (value.type().kind() == bound.type().kind()
                        && !TableJoin.readsOnlyInput(join, value)
                        && TableJoin.readsOnlyInput(join, bound)
                        && Expressions.collectColumns(value).stream()
                                .allMatch(column -> join.columnNames().contains(column.name()))) {
                    inequalities.add(new Inequality(value, bound, /* isLower= */ index == 1));
                }
            }
        }
        return inequalities;
    }
}
