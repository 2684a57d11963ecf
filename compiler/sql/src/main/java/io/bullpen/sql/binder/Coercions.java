package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.sql.InferredParameter;
import java.util.List;

/** Explicit and implicit conversions. Numbers widen, and a string literal or NULL takes the type of its context. */
final class Coercions {
    private Coercions() {}

    static Expression castExplicitly(Expression value, SqlType type) {
        SqlType source = value.type();
        boolean isText = source.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.VARCHAR;
        boolean changesDomain = (source.kind() == TypeKind.TIMESTAMP) != (type.kind() == TypeKind.TIMESTAMP);
        if (source.kind() == TypeKind.INTERVAL || (changesDomain && !isText)) {
            throw new QueryException(
                    SqlState.DATATYPE_MISMATCH,
                    "cannot cast %s to %s; use EXTRACT or TIMESTAMPDIFF to turn a time into a number"
                            .formatted(source, type));
        }
        if (source.isTime() && type.isDate()) {
            throw new QueryException(
                    SqlState.DATATYPE_MISMATCH,
                    "cannot cast %s to %s; add a DATE and a TIME for a TIMESTAMP".formatted(source, type));
        }
        if (source.kind() == TypeKind.TIMESTAMP && !source.isTime() && type.isTime()) {
            return LibraryCalls.buildCall(ScalarFunction.TIME_OF_DAY, value, Literals.ofInt(type.getFractionDigits()));
        }
        return convertValue(value, type);
    }

    /** Returns a TIME as the timestamp on 1970-01-01, and any other {@code value} as it is. */
    static Expression convertTimeToTimestamp(Expression value) {
        return value.type().isTime()
                ? convertValue(value, SqlType.ofTimestamp(value.type().getFractionDigits()))
                : value;
    }

    /** Casts {@code value} to a DECIMAL that has all of its digits. */
    static Expression castToExactDecimal(Expression value) {
        Expression number = value.type().kind() == TypeKind.BOOLEAN
                ? convertValue(value, SqlType.INT)
                : adaptLiteral(ParameterInference.resolveNumericPlaceholder(value, SqlType.INT), SqlType.INT);
        if (!number.type().isInteger() && number.type().kind() != TypeKind.DECIMAL) {
            throw new QueryException(
                    SqlState.DATATYPE_MISMATCH,
                    "a cast of %s to DECIMAL needs a precision and a scale, as in DECIMAL(18, 4)"
                            .formatted(value.type()));
        }
        return convertValue(number, TypeRules.promoteType(number.type(), SqlType.ofDecimal(1, 0)));
    }

    /** Converts {@code value} without checking that the conversion exists. */
    static Expression convertValue(Expression value, SqlType type) {
        if (value.type().equals(type)) {
            return value;
        }
        Literal folded = value instanceof Literal literal ? Literals.tryConvert(literal, type) : null;
        return folded != null ? folded : new Call(ScalarFunction.CAST, List.of(value), type);
    }

    /** Converts {@code value} to a compatible {@code type}. An error message calls the value {@code description}. */
    static Expression requireType(Expression value, SqlType type, String description) {
        Expression adapted = adaptLiteral(value, type);
        if (!TypeRules.areCompatible(adapted.type(), type)) {
            throw createMismatchError(description, type.toString(), adapted);
        }
        return convertValue(adapted, type);
    }

    static Expression requireBoolean(Expression value, String description) {
        return requireType(value, SqlType.BOOLEAN, description);
    }

    static Expression requireNumber(Expression value, String description) {
        Expression number = ParameterInference.resolvePlaceholder(value, InferredParameter.NUMBER);
        return requireCompatible(number, SqlType.INT, description, "a number");
    }

    static Expression requireTimestamp(Expression value, String description) {
        return requireCompatible(value, SqlType.ofTimestamp(0), description, "a TIMESTAMP");
    }

    private static Expression requireCompatible(Expression value, SqlType type, String description, String expected) {
        Expression adapted = adaptLiteral(value, type);
        if (!TypeRules.areCompatible(adapted.type(), type)) {
            throw createMismatchError(description, expected, adapted);
        }
        return adapted;
    }

    /** Converts two operands of {@code operator} to one type kind. They keep their own precision and scale. */
    static List<Expression> promoteOperands(String operator, Expression left, Expression right) {
        List<Expression> operands = adaptLiterals(operator, List.of(left, right));
        SqlType leftType = operands.getFirst().type();
        SqlType rightType = operands.getLast().type();
        return List.of(
                convertValue(operands.getFirst(), TypeRules.promoteType(leftType, rightType)),
                convertValue(operands.getLast(), TypeRules.promoteType(rightType, leftType)));
    }

    /** Converts the operands of {@code operator} to their common type. */
    static List<Expression> unifyOperands(String operator, List<Expression> operands) {
        List<Expression> adapted = adaptLiterals(operator, operands);
        SqlType type = deriveCommonType(adapted);
        return adapted.stream().map(operand -> convertValue(operand, type)).toList();
    }

    static SqlType deriveCommonType(List<Expression> operands) {
        return operands.stream()
                .map(Expression::type)
                .reduce(TypeRules::deriveCommonType)
                .orElseThrow();
    }

    /** Gives untyped literals the type of the other operands, and checks that all are compatible. */
    static List<Expression> adaptLiterals(String operator, List<Expression> operands) {
        SqlType type = operands.stream()
                .filter(operand -> !isUntyped(operand))
                .map(Expression::type)
                .findFirst()
                .orElse(SqlType.VARCHAR);
        if (type.kind() == TypeKind.INTERVAL) {
            throw createIntervalError();
        }
        String description = "each operand of " + operator;
        String expected = "compatible with " + type;
        // A driver converts a value to the parameter's type, so that must hold the values of all operands.
        InferredParameter parameter = InferredParameter.of(operands.stream()
                .map(Expression::type)
                .filter(other -> TypeRules.areCompatible(other, type))
                .reduce(type, TypeRules::deriveCommonType));
        return operands.stream()
                .map(operand -> ParameterInference.resolvePlaceholder(operand, parameter))
                .map(operand -> requireCompatible(operand, type, description, expected))
                .toList();
    }

    /** Returns {@code value}, which must have a type that a column can have. */
    static Expression requireStorable(Expression value) {
        if (value.type().kind() == TypeKind.INTERVAL) {
            throw createIntervalError();
        }
        return value;
    }

    private static boolean isUntyped(Expression value) {
        return value instanceof Literal && value.type().kind() == TypeKind.VARCHAR;
    }

    static Expression adaptLiteral(Expression value, SqlType type) {
        if (!isUntyped(value)) {
            return value;
        }
        String text = ((Literal) ParameterInference.resolvePlaceholder(value, InferredParameter.of(type))).text();
        Literal parsed = text == null ? new Literal(null, type) : Literals.tryParse(text, type);
        if (parsed == null) {
            throw new QueryException(
                    SqlState.INVALID_TEXT_REPRESENTATION,
                    "'%s' is not a valid %s; correct the literal, or CAST the other operand".formatted(text, type));
        }
        return parsed;
    }

    static QueryException createMismatchError(String description, String expected, Expression actual) {
        return new QueryException(
                SqlState.DATATYPE_MISMATCH,
                "%s must be %s, not %s; use CAST to convert it".formatted(description, expected, actual.type()));
    }

    private static QueryException createIntervalError() {
        return new QueryException(
                SqlState.DATATYPE_MISMATCH,
                "an INTERVAL is not a value by itself; add it to or subtract it from a TIMESTAMP");
    }
}
