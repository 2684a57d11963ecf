package io.bullpen.session.read;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds the condition that a row has one of some keys.
 *
 * @param columnIndexes those of the {@code keys} that the condition may read
 */
record KeyMembership(List<Expression> keys, List<Integer> columnIndexes) {
    /** Keeps the exact condition within the size that {@link KeyPushdown} accepts. */
    private static final int MAX_LIST_COUNT = 200;

    /**
     * Returns conjuncts that all {@code keyValues} satisfy. Those for single columns also hold for other combinations of their values,
     * which a last one excludes unless that would be too large.
     */
    List<Expression> buildConjuncts(Collection<List<@Nullable Object>> keyValues) {
        List<Expression> conjuncts = new ArrayList<>(buildColumnConjuncts(keyValues));
        if (columnIndexes.size() > 1) {
            buildExactCondition(keyValues).ifPresent(conjuncts::add);
        }
        return conjuncts;
    }

    /** Has one alternative for each combination of all columns but the one with the most values. */
    private Optional<Expression> buildExactCondition(Collection<List<@Nullable Object>> keyValues) {
        int listedIndex = columnIndexes.stream()
                .max(Comparator.comparingInt(
                        index -> collectValues(keyValues, index).size()))
                .orElseThrow();
        Map<List<@Nullable Object>, List<List<@Nullable Object>>> groups = new LinkedHashMap<>();
        for (List<@Nullable Object> row : keyValues) {
            List<@Nullable Object> others = new ArrayList<>();
            columnIndexes.stream().filter(index -> index != listedIndex).forEach(index -> others.add(row.get(index)));
            groups.computeIfAbsent(others, _ -> new ArrayList<>()).add(row);
        }
        if (groups.size() < 2 || groups.size() * columnIndexes.size() > MAX_LIST_COUNT) {
            return Optional.empty();
        }
        List<Expression> alternatives = groups.values().stream()
                .map(group -> Expressions.combineConjuncts(buildColumnConjuncts(group)))
                .toList();
        return Optional.of(new Call(ScalarFunction.OR, alternatives, SqlType.BOOLEAN));
    }

    private List<Expression> buildColumnConjuncts(Collection<List<@Nullable Object>> keyValues) {
        return columnIndexes.stream()
                .map(index -> buildMembership(keys.get(index), collectValues(keyValues, index)))
                .toList();
    }

    private static Set<@Nullable Object> collectValues(Collection<List<@Nullable Object>> keyValues, int columnIndex) {
        Set<@Nullable Object> values = new LinkedHashSet<>();
        keyValues.forEach(row -> values.add(row.get(columnIndex)));
        return values;
    }

    private static Expression buildMembership(Expression key, Set<@Nullable Object> values) {
        List<Expression> operands = new ArrayList<>(List.of(key));
        for (Object value : values) {
            if (value != null) {
                operands.add(Literal.of(value, key.type()));
            }
        }
        var isNull = new Call(ScalarFunction.IS_NULL, List.of(key), SqlType.BOOLEAN);
        if (operands.size() == 1) {
            return isNull;
        }
        var isListed = new Call(ScalarFunction.IN, operands, SqlType.BOOLEAN);
        return values.contains(null)
                ? new Call(ScalarFunction.OR, List.of(isNull, isListed), SqlType.BOOLEAN)
                : isListed;
    }
}
