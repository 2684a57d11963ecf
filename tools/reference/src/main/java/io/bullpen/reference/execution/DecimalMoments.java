package io.bullpen.reference.execution;

import io.bullpen.data.TypeKind;
import io.bullpen.plan.expression.AggregateCall;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.reference.expression.ExactNumbers;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The count, sum and sum of squares of some values, without any rounding, and the aggregates that follow from them. */
final class DecimalMoments implements RunningAggregate.Removable {
    private final AggregateCall call;
    private long count;
    private BigDecimal sum = BigDecimal.ZERO;
    private BigDecimal sumOfSquares = BigDecimal.ZERO;

    DecimalMoments(AggregateCall call) {
        this.call = call;
    }

    @Override
    public void addValue(Object value) {
        updateMoments(value, 1);
    }

    @Override
    public void removeValue(Object value) {
        updateMoments(value, -1);
    }

    @Override
    public @Nullable Object computeResult() {
        if (call.function() == AggregateFunction.COUNT) {
            return count;
        }
        if (count == 0) {
            return null;
        }
        return switch (call.function()) {
            case SUM -> ExactNumbers.fitToType(sum, call.type());
            case AVG -> computeAverage();
            case VAR_POP -> computeVariance((double) count * count);
            case VAR_SAMP -> count == 1 ? null : computeVariance((double) count * (count - 1));
            default -> throw new IllegalStateException(call.function() + " does not follow from moments");
        };
    }

    private void updateMoments(Object value, int sign) {
        count += sign;
        if (call.function() == AggregateFunction.COUNT) {
            return;
        }
        BigDecimal number = ExactNumbers.toExact(value);
        BigDecimal signed = sign < 0 ? number.negate() : number;
        sum = sum.add(signed);
        if (call.function() == AggregateFunction.VAR_POP || call.function() == AggregateFunction.VAR_SAMP) {
            sumOfSquares = sumOfSquares.add(signed.multiply(number));
        }
    }

    private Object computeAverage() {
        if (call.type().kind() == TypeKind.DOUBLE) {
            return roundAndDivide(sum, (double) count);
        }
        return ExactNumbers.fitToType(
                ExactNumbers.divideToScale(sum, BigDecimal.valueOf(count), call.type()), call.type());
    }

    private Object computeVariance(double divisor) {
        return roundAndDivide(sumOfSquares.multiply(BigDecimal.valueOf(count)).subtract(sum.multiply(sum)), divisor);
    }

    private static Object roundAndDivide(BigDecimal numerator, double divisor) {
        return ExactNumbers.checkDouble(numerator.doubleValue() / divisor);
    }
}
