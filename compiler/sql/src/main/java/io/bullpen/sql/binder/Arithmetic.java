package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.sql.lexer.Timestamps;
import java.util.List;

/** Builds typed arithmetic on numbers, timestamps and literal intervals. */
final class Arithmetic {
    private Arithmetic() {}

    static Expression buildBinary(ScalarFunction function, String symbol, Expression left, Expression right) {
        boolean isCommutative = function == ScalarFunction.ADD || function == ScalarFunction.MULTIPLY;
        if (right.type().kind() == TypeKind.INTERVAL) {
            return applyInterval(function, left, Literals.requireIntervalNanos(right, "the interval"));
        }
        if (left.type().kind() == TypeKind.INTERVAL && isCommutative) {
            return applyInterval(function, right, Literals.requireIntervalNanos(left, "the interval"));
        }
        if (function == ScalarFunction.ADD
                && left.type().isDate()
                && right.type().isTime()) {
            return combineDateAndTime(left, right);
        }
        if (function == ScalarFunction.ADD
                && left.type().isTime()
                && right.type().isDate()) {
            return combineDateAndTime(right, left);
        }
        if (left.type().isDate()
                && function == ScalarFunction.SUBTRACT
                && !right.type().isInteger()) {
            Expression start = Coercions.adaptLiteral(right, SqlType.DATE);
            if (start.type().isDate()) {
                return Coercions.castExplicitly(
                        LibraryCalls.buildCall(ScalarFunction.TIMESTAMP_DIFF, Literals.ofString("DAY"), start, left),
                        SqlType.INT);
            }
        }
        if (left.type().kind() == TypeKind.TIMESTAMP) {
            throw new QueryException(
                    SqlState.DATATYPE_MISMATCH,
                    "operator %s does not apply to %s and %s; use an INTERVAL, or TIMESTAMPDIFF for a difference"
                            .formatted(symbol, left.type(), right.type()));
        }
        String description = "each operand of " + symbol;
        List<Expression> operands = Coercions.promoteOperands(
                symbol,
                Coercions.requireNumber(Coercions.adaptLiteral(left, right.type()), description),
                Coercions.requireNumber(Coercions.adaptLiteral(right, left.type()), description));
        SqlType type = TypeRules.deriveArithmeticType(
                function, operands.getFirst().type(), operands.getLast().type());
        return new Call(function, operands, type);
    }

    private static Expression combineDateAndTime(Expression date, Expression time) {
        Literal unit = Literals.ofString("MICROSECOND");
        Literal epoch = Literal.of(0L, SqlType.DATE);
        Expression micros = buildBinary(
                ScalarFunction.ADD,
                "+",
                LibraryCalls.buildCall(ScalarFunction.TIMESTAMP_DIFF, unit, epoch, date),
                LibraryCalls.buildCall(
                        ScalarFunction.TIMESTAMP_DIFF, unit, epoch, Coercions.convertTimeToTimestamp(time)));
        return Coercions.convertValue(
                LibraryCalls.buildCall(
                        ScalarFunction.TO_TIMESTAMP_LTZ, micros, Literals.ofInt(SqlType.MAX_TIME_PRECISION)),
                SqlType.ofTimestamp(time.type().getFractionDigits()));
    }

    static Expression buildNegation(Expression operand) {
        if (operand.type().kind() == TypeKind.INTERVAL) {
            return Literals.ofInterval(-Literals.requireIntervalNanos(operand, "the interval"));
        }
        Expression number = Coercions.requireNumber(operand, "the operand of -");
        return new Call(ScalarFunction.NEGATE, List.of(number), number.type());
    }

    /** Adds or subtracts an interval to or from a timestamp or an interval, or multiplies it by a constant. */
    static Expression applyInterval(ScalarFunction function, Expression operand, long nanos) {
        if (function == ScalarFunction.MULTIPLY) {
            long maximum = Long.MAX_VALUE / Math.max(1, Math.abs(nanos));
            Expression count = ParameterInference.resolveNumericPlaceholder(operand, SqlType.BIGINT);
            return Literals.ofInterval(
                    nanos * Literals.requireInteger(count, "the count of intervals", -maximum, maximum));
        }
        if (function != ScalarFunction.ADD && function != ScalarFunction.SUBTRACT) {
            throw new QueryException(SqlState.DATATYPE_MISMATCH, "cannot divide by an INTERVAL; use TIMESTAMPDIFF");
        }
        if (operand.type().kind() == TypeKind.INTERVAL) {
            Literal left = Literal.of(Literals.requireIntervalNanos(operand, "the interval"), SqlType.BIGINT);
            Call total = new Call(function, List.of(left, Literal.of(nanos, SqlType.BIGINT)), SqlType.BIGINT);
            return Literals.ofInterval(Literals.requireInteger(total, "the interval", -Long.MAX_VALUE, Long.MAX_VALUE));
        }
        if (operand.type().isTime()) {
            // A time of day wraps around at midnight.
            Expression sum = applyInterval(
                    function, Coercions.convertTimeToTimestamp(operand), nanos % SqlType.DATE.getResolutionNanos());
            return Coercions.castExplicitly(
                    sum, SqlType.ofTime(Math.min(sum.type().precision(), SqlType.MAX_TIME_PRECISION)));
        }
        Expression timestamp = Coercions.requireTimestamp(operand, "the operand beside an INTERVAL");
        SqlType type = SqlType.ofTimestamp(Math.max(timestamp.type().precision(), Timestamps.computePrecision(nanos)));
        return new Call(function, List.of(timestamp, Literals.ofInterval(nanos)), type);
    }
}
