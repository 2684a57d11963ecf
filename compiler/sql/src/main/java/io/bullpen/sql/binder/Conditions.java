package io.bullpen.sql.binder;

import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.sql.InferredParameter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Builds typed predicates and conditional expressions. */
final class Conditions {
    private Conditions() {}

    static Expression buildComparison(ScalarFunction function, Expression left, Expression right) {
        List<Expression> operands = Coercions.promoteOperands(
                "a comparison",
                ParameterInference.resolveSecondsBound(left, right),
                ParameterInference.resolveSecondsBound(right, left));
        return new Call(function, operands, SqlType.BOOLEAN);
    }

    /** Builds AND or OR of one or more operands. */
    static Expression buildConnective(ScalarFunction function, List<Expression> operands) {
        List<Expression> conditions = operands.stream()
                .map(operand -> Coercions.requireBoolean(operand, "each operand of " + function))
                .toList();
        return conditions.size() == 1 ? conditions.getFirst() : new Call(function, conditions, SqlType.BOOLEAN);
    }

    static Expression buildNot(Expression operand) {
        if (operand instanceof Call call && call.function() == ScalarFunction.NOT) {
            return call.arguments().getFirst();
        }
        return new Call(
                ScalarFunction.NOT, List.of(Coercions.requireBoolean(operand, "the operand of NOT")), SqlType.BOOLEAN);
    }

    static Expression buildIsNull(Expression operand) {
        return new Call(ScalarFunction.IS_NULL, List.of(Coercions.requireStorable(operand)), SqlType.BOOLEAN);
    }

    static Expression buildIsTrue(Expression operand) {
        return buildCoalesce(List.of(Coercions.requireBoolean(operand, "the operand of IS TRUE"), Literals.FALSE));
    }

    static Expression buildIsNotDistinct(Expression left, Expression right) {
        Expression bothNull = buildConnective(ScalarFunction.AND, List.of(buildIsNull(left), buildIsNull(right)));
        return buildCoalesce(List.of(buildComparison(ScalarFunction.EQUAL, left, right), bothNull));
    }

    static Expression buildBetween(Expression value, Expression low, Expression high) {
        return buildConnective(
                ScalarFunction.AND,
                List.of(
                        buildComparison(ScalarFunction.GREATER_OR_EQUAL, value, low),
                        buildComparison(ScalarFunction.LESS_OR_EQUAL, value, high)));
    }

    /** Builds one set lookup for the candidates that are constants of the value's type, and compares the others. */
    static Expression buildIn(Expression value, List<Expression> candidates) {
        // Each candidate is compared by itself, so a DOUBLE among them must not round a parameter.
        boolean needsExactParameters = (value.type().isInteger() || value.type().kind() == TypeKind.DECIMAL)
                && candidates.stream().anyMatch(candidate -> candidate.type().kind() == TypeKind.DOUBLE);
        Stream<Expression> resolved = candidates.stream()
                .map(candidate -> needsExactParameters
                        ? ParameterInference.resolvePlaceholder(candidate, InferredParameter.NUMBER)
                        : candidate);
        List<Expression> operands = Coercions.adaptLiterals(
                "IN", Stream.concat(Stream.of(value), resolved).toList());
        Expression typedValue = operands.getFirst();
        Set<Expression> constants = new LinkedHashSet<>();
        List<Expression> alternatives = new ArrayList<>();
        for (Expression candidate : operands.subList(1, operands.size())) {
            Literal constant =
                    candidate instanceof Literal literal ? Literals.tryConvert(literal, typedValue.type()) : null;
            if (constant != null && constant.text() != null) {
                constants.add(constant);
            } else {
                alternatives.add(buildComparison(ScalarFunction.EQUAL, typedValue, candidate));
            }
        }
        if (!constants.isEmpty()) {
            List<Expression> arguments =
                    Stream.concat(Stream.of(typedValue), constants.stream()).toList();
            alternatives.addFirst(new Call(ScalarFunction.IN, arguments, SqlType.BOOLEAN));
        }
        return buildConnective(ScalarFunction.OR, alternatives);
    }

    /** Builds a CASE. {@code results} has one element per condition, and then the ELSE result. */
    static Expression buildCase(List<Expression> conditions, List<Expression> results) {
        List<Expression> unified = Coercions.unifyOperands("CASE", results);
        List<Expression> arguments = new ArrayList<>();
        for (int index = 0; index < conditions.size(); index++) {
            arguments.add(Coercions.requireBoolean(conditions.get(index), "the condition"));
            arguments.add(unified.get(index));
        }
        arguments.add(unified.getLast());
        return new Call(ScalarFunction.CASE, arguments, unified.getLast().type());
    }

    /** Builds an expression that is {@code value} where {@code condition} is TRUE, and otherwise NULL. */
    static Expression buildGuard(Expression condition, Expression value) {
        return buildCase(List.of(condition), List.of(value, Literals.NULL));
    }

    static Expression buildCoalesce(List<Expression> operands) {
        List<Expression> unified = Coercions.unifyOperands("COALESCE", operands);
        return buildSelection(
                ScalarFunction.COALESCE, unified, unified.getFirst().type());
    }

    /** Builds LEAST or GREATEST. An operand that may overflow the result type is converted only if it is selected. */
    static Expression buildExtreme(ScalarFunction function, List<Expression> operands) {
        List<Expression> adapted = Coercions.adaptLiterals(function.name(), operands);
        SqlType type = Coercions.deriveCommonType(adapted);
        List<Expression> converted = adapted.stream()
                .map(operand -> Coercions.convertValue(
                        operand,
                        TypeRules.canWiden(operand.type(), type) ? type : TypeRules.promoteType(operand.type(), type)))
                .toList();
        return buildSelection(function, converted, type);
    }

    private static Expression buildSelection(ScalarFunction function, List<Expression> operands, SqlType type) {
        return operands.size() == 1 ? operands.getFirst() : new Call(function, operands, type);
    }
}
