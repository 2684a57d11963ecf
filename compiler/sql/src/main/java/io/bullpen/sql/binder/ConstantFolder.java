package io.bullpen.sql.binder;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a constant expression where the plan needs a value. Other expressions are not folded, because they may fail,
 * and because the plans of equal queries must remain equal across releases.
 */
final class ConstantFolder {
    private ConstantFolder() {}

    /** Returns null unless {@code expression} consists of literals other than NULL, arithmetic, casts and library functions. */
    static @Nullable Literal tryFold(Expression expression) {
        if (!(expression instanceof Call call)) {
            return expression instanceof Literal literal && literal.text() != null ? literal : null;
        }
        Vector[] arguments = new Vector[call.arguments().size()];
        for (int i = 0; i < arguments.length; i++) {
            Literal argument = tryFold(call.arguments().get(i));
            if (argument == null) {
                return null;
            }
            arguments[i] = Vector.of(argument.type(), Collections.singletonList(argument.toValue()));
        }
        Vector result = new Vector(call.type());
        result.reset(1);
        if (call.function().hasDefinition()) {
            call.function()
                    .getDefinition()
                    .kernelFactory()
                    .apply(call.toFunctionCall())
                    .computeRow(arguments, 0, result);
        } else if (!TypeRules.isNumeric(call.type())
                || !TypeRules.isNumeric(arguments[0].getType())
                || !tryCompute(call.function(), arguments, result)) {
            return null;
        }
        if (result.getObject(0) instanceof EvaluationError error) {
            throw error.toException();
        }
        return Literal.of(result.getObject(0), call.type());
    }

    /** Computes an operator on numbers exactly, and rounds the result once. Returns false for any other function. */
    private static boolean tryCompute(ScalarFunction function, Vector[] arguments, Vector result) {
        SqlType type = result.getType();
        RoundingMode rounding = type.isInteger() ? RoundingMode.DOWN : RoundingMode.HALF_UP;
        BigDecimal left = VectorRows.getExact(arguments[0], 0);
        BigDecimal right = VectorRows.getExact(arguments[arguments.length - 1], 0);
        if ((function == ScalarFunction.DIVIDE || function == ScalarFunction.MOD) && right.signum() == 0) {
            throw EvaluationError.DIVISION_BY_ZERO.toException();
        }
        if (function == ScalarFunction.DIVIDE && type.kind() == TypeKind.DOUBLE) {
            VectorRows.setDouble(result, 0, left.doubleValue() / right.doubleValue());
            return true;
        }
        BigDecimal exact = switch (function) {
            case ADD -> left.add(right);
            case SUBTRACT -> left.subtract(right);
            case MULTIPLY -> left.multiply(right);
            case DIVIDE -> left.divide(right, type.scale(), rounding);
            case MOD -> left.remainder(right);
            case NEGATE -> left.negate();
            case CAST -> new BigDecimal(String.valueOf(arguments[0].getObject(0)));
            default -> null;
        };
        if (exact != null) {
            VectorRows.setExact(
                    result, 0, type.kind() == TypeKind.DOUBLE ? exact : exact.setScale(type.scale(), rounding));
        }
        return exact != null;
    }
}
