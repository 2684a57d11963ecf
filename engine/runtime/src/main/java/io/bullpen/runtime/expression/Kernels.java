package io.bullpen.runtime.expression;

import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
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
            case NEGATE -> NumericKernels.createSignChange(_ -> -1);
            case ABS -> NumericKernels.createSignChange(sign -> sign);
            case SIGN -> NumericKernels.createSign();
            case FLOOR -> NumericKernels.createIntegerRounding(call.type(), Math::floor, RoundingMode.FLOOR);
            case CEIL -> NumericKernels.createIntegerRounding(call.type(), Math::ceil, RoundingMode.CEILING);
            case ROUND -> {
                long digitCount = Long.parseLong(getLiteralText(rest.getFirst()));
                yield call.type().kind() == TypeKind.DECIMAL
                                && digitCount == call.type().scale()
                        ? CastKernels.createCast(first.type(), call.type())
                        : NumericKernels.createRounding(digitCount, RoundingMode.HALF_UP);
            }
            case SQRT -> NumericKernels.createDoubleFunction(StrictMath::sqrt);
            case EXP -> NumericKernels.createDoubleFunction(StrictMath::exp);
            case LN -> NumericKernels.createDoubleFunction(StrictMath::log);
            case LOG10 -> NumericKernels.createDoubleFunction(StrictMath::log10);
            case POWER -> NumericKernels.createPower();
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
            case CAST -> CastKernels.createCast(first.type(), call.type());
            case LIKE ->
                StringKernels.createLike(new LikePattern(
                        getLiteralText(rest.getFirst()), rest.size() > 1 ? getLiteralText(rest.getLast()) : ""));
            case CONCAT -> StringKernels.createFunction(StringKernels::concatenateTexts);
            case UPPER -> StringKernels.createFunction(texts -> texts[0].toUpperCase(Locale.ROOT));
            case LOWER -> StringKernels.createFunction(texts -> texts[0].toLowerCase(Locale.ROOT));
            case CHAR_LENGTH -> StringKernels.createFunction(texts -> StringKernels.countCodePoints(texts[0]));
            case LTRIM -> StringKernels.createFunction(texts -> StringKernels.trimStart(texts[0], texts[1]));
            case RTRIM -> StringKernels.createFunction(texts -> StringKernels.trimEnd(texts[0], texts[1]));
            case REPLACE ->
                StringKernels.createFunction(texts -> StringKernels.replaceText(texts[0], texts[1], texts[2]));
            case POSITION -> StringKernels.createFunction(texts -> StringKernels.findPosition(texts[0], texts[1]));
            case SUBSTRING -> StringKernels.createSubstring();
            case EXTRACT -> TimeKernels.createExtract(getLiteralText(first));
            case DATE_TRUNC -> TimeKernels.createTruncation(getLiteralText(first));
            case TIMESTAMP_DIFF -> TimeKernels.createDifference();
        };
    }

    /** Returns the text of an argument that its function requires to be a literal other than NULL. */
    static String getLiteralText(Expression argument) {
        return Objects.requireNonNull(((Literal) argument).text());
    }
}
