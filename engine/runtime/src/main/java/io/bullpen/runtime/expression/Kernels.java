package io.bullpen.runtime.expression;

import io.bullpen.functions.Kernel;
import io.bullpen.functions.MathFunctions;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import java.util.List;
import java.util.Objects;

/** Maps each scalar function to its kernel. */
final class Kernels {
    private Kernels() {}

    static Kernel createKernel(Call call) {
        List<Expression> arguments = call.arguments();
        Expression first = arguments.getFirst();
        List<Expression> rest = arguments.subList(1, arguments.size());
        return switch (call.function()) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, MOD -> NumericKernels.createArithmetic(call);
            case NEGATE -> MathFunctions.createSignChange(_ -> -1);
            case EQUAL -> ComparisonKernels.createComparison(order -> order == 0);
            case NOT_EQUAL -> ComparisonKernels.createComparison(order -> order != 0);
            case LESS -> ComparisonKernels.createComparison(order -> order < 0);
            case LESS_OR_EQUAL -> ComparisonKernels.createComparison(order -> order <= 0);
            case GREATER -> ComparisonKernels.createComparison(order -> order > 0);
            case GREATER_OR_EQUAL -> ComparisonKernels.createComparison(order -> order >= 0);
            case LEAST -> ComparisonKernels.createExtreme(order -> order < 0);
            case GREATEST -> ComparisonKernels.createExtreme(order -> order > 0);
            case IN -> new InKernel(rest);
            case AND -> ConditionalKernels.createConnective(0);
            case OR -> ConditionalKernels.createConnective(1);
            case NOT -> ConditionalKernels::computeNot;
            case IS_NULL -> ConditionalKernels::computeIsNull;
            case CASE -> ConditionalKernels::computeCase;
            case COALESCE -> ConditionalKernels::computeCoalesce;
            case TRY_CAST -> CastKernels.createTryCast(first.type(), call.type());
            case CAST -> CastKernels.createCast(first.type(), call.type());
            default -> call.function().getDefinition().kernelFactory().apply(call.toFunctionCall());
        };
    }

    /** Returns the text of an argument that its function requires to be a literal other than NULL. */
    static String getLiteralText(Expression argument) {
        return Objects.requireNonNull(((Literal) argument).text());
    }
}
