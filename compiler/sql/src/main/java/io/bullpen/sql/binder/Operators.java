package io.bullpen.sql.binder;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.ScalarFunction;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlKind;

/** Maps a call whose operands are all scalar expressions to the builder of its operator. */
final class Operators {
    private Operators() {}

    static Expression buildCall(SqlCall call, List<Expression> operands) {
        String name = SqlNodes.getFunctionName(call);
        if (name.equalsIgnoreCase(DialectRewriter.INTERVAL_FUNCTION)) {
            Expression nanos = new Arguments(name, operands).requireCount(1).getValue(0);
            return Literals.ofInterval(Literals.requireInteger(nanos, "the interval", -Long.MAX_VALUE, Long.MAX_VALUE));
        }
        if (call.getKind() == SqlKind.FLOOR && operands.size() == 2) {
            return ScalarFunctions.buildCall(new Arguments("DATE_TRUNC", operands.reversed()));
        }
        if (call.getOperator() instanceof SqlFunction || operands.isEmpty()) {
            return ScalarFunctions.buildCall(new Arguments(name, operands));
        }
        // Covers NOT LIKE, NOT BETWEEN, IS NOT NULL and the like.
        Expression positive = buildOperator(name.replace("NOT ", ""), operands);
        return name.contains("NOT ") ? Conditions.buildNot(positive) : positive;
    }

    private static Expression buildOperator(String name, List<Expression> operands) {
        Expression left = operands.getFirst();
        Expression right = operands.getLast();
        boolean isUnary = operands.size() == 1;
        return switch (name) {
            case "+" ->
                isUnary
                        ? Coercions.requireNumber(left, "the operand of +")
                        : Arithmetic.buildBinary(ScalarFunction.ADD, name, left, right);
            case "-" ->
                isUnary
                        ? Arithmetic.buildNegation(left)
                        : Arithmetic.buildBinary(ScalarFunction.SUBTRACT, name, left, right);
            case "*" -> Arithmetic.buildBinary(ScalarFunction.MULTIPLY, name, left, right);
            case "/" -> Arithmetic.buildBinary(ScalarFunction.DIVIDE, name, left, right);
            case "%" -> Arithmetic.buildBinary(ScalarFunction.MOD, name, left, right);
            case "=" -> Conditions.buildComparison(ScalarFunction.EQUAL, left, right);
            case "<>" -> Conditions.buildComparison(ScalarFunction.NOT_EQUAL, left, right);
            case "<" -> Conditions.buildComparison(ScalarFunction.LESS, left, right);
            case "<=" -> Conditions.buildComparison(ScalarFunction.LESS_OR_EQUAL, left, right);
            case ">" -> Conditions.buildComparison(ScalarFunction.GREATER, left, right);
            case ">=" -> Conditions.buildComparison(ScalarFunction.GREATER_OR_EQUAL, left, right);
            case "NOT" -> Conditions.buildNot(left);
            case "IS NULL", "IS UNKNOWN" -> Conditions.buildIsNull(left);
            case "IS TRUE" -> Conditions.buildIsTrue(left);
            case "IS FALSE" -> Conditions.buildIsTrue(Conditions.buildNot(left));
            case "IS DISTINCT FROM" -> Conditions.buildNot(Conditions.buildIsNotDistinct(left, right));
            case "BETWEEN ASYMMETRIC" -> Conditions.buildBetween(left, operands.get(1), right);
            default -> ScalarFunctions.buildCall(new Arguments(name, operands));
        };
    }
}
