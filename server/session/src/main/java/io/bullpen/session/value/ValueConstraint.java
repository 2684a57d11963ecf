package io.bullpen.session.value;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct that restricts one column to a set of constants.
 *
 * @param values boxed values of the column, without NULL
 */
public record ValueConstraint(String columnName, Set<Object> values) {
    /** A statement that names more keys scans all rows. */
    private static final int MAX_KEY_COUNT = 65_536;

    /** Returns the values that {@code predicate} allows in each of {@code keyColumns}, or null unless they combine to few keys. */
    public static @Nullable List<Set<Object>> listKeyValues(List<String> keyColumns, Expression predicate) {
        Map<String, Set<Object>> valuesByColumn = new HashMap<>();
        for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
            of(conjunct)
                    .ifPresent(constraint -> valuesByColumn.putIfAbsent(constraint.columnName(), constraint.values()));
        }
        List<Set<Object>> values = keyColumns.stream()
                .map(valuesByColumn::get)
                .filter(Objects::nonNull)
                .toList();
        boolean hasFewKeys =
                values.stream().mapToDouble(set -> Math.max(1, set.size())).reduce(1, (product, size) -> product * size)
                        <= MAX_KEY_COUNT;
        return values.size() == keyColumns.size() && hasFewKeys ? values : null;
    }

    /** Returns the constraint that equals {@code conjunct}, if there is one. */
    public static Optional<ValueConstraint> of(Expression conjunct) {
        if (!(conjunct instanceof Call(ScalarFunction function, List<Expression> operands, var _))) {
            return Optional.empty();
        }
        return switch (function) {
            case IN -> ofMembership(operands);
            case EQUAL -> ofMembership(operands).or(() -> ofMembership(operands.reversed()));
            case OR -> ofAlternatives(operands);
            default -> Optional.empty();
        };
    }

    /** Returns true if values of {@code type} are equal exactly if their boxed forms are. */
    public static boolean supportsType(SqlType type) {
        return type.kind() != TypeKind.DOUBLE && type.kind() != TypeKind.DECIMAL;
    }

    private static Optional<ValueConstraint> ofMembership(List<Expression> operands) {
        Expression tested = operands.getFirst();
        if (tested instanceof Call(ScalarFunction function, List<Expression> arguments, SqlType type)
                && function == ScalarFunction.CAST
                && type.equals(SqlType.BIGINT)
                && arguments.getFirst().type().isInteger()) {
            tested = arguments.getFirst();
        }
        if (!(tested instanceof ColumnReference column) || !supportsType(column.type())) {
            return Optional.empty();
        }
        Set<Object> values = new LinkedHashSet<>();
        for (Expression operand : operands.subList(1, operands.size())) {
            if (!(operand instanceof Literal literal)) {
                return Optional.empty();
            }
            Optional.ofNullable(literal.toValue()).ifPresent(values::add);
        }
        return Optional.of(new ValueConstraint(column.name(), values));
    }

    private static Optional<ValueConstraint> ofAlternatives(List<Expression> alternatives) {
        Set<String> names = new HashSet<>();
        Set<Object> values = new LinkedHashSet<>();
        for (Expression alternative : alternatives) {
            ValueConstraint constraint = of(alternative).orElse(null);
            if (constraint == null) {
                return Optional.empty();
            }
            names.add(constraint.columnName());
            values.addAll(constraint.values());
        }
        return names.size() == 1
                ? Optional.of(new ValueConstraint(names.iterator().next(), values))
                : Optional.empty();
    }
}
