package io.bullpen.reference.execution;

import io.bullpen.data.EvaluationError;
import io.bullpen.plan.expression.AggregateFunction;
import io.bullpen.reference.expression.ExactNumbers;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The exact sums of pairs (y, x), and the aggregates that follow from them. */
final class DecimalPairs implements RunningAggregate.Removable {
    private final AggregateFunction function;
    private long count;
    private BigDecimal sumY = BigDecimal.ZERO;
    private BigDecimal sumX = BigDecimal.ZERO;
    private BigDecimal sumYy = BigDecimal.ZERO;
    private BigDecimal sumXx = BigDecimal.ZERO;
    private BigDecimal sumXy = BigDecimal.ZERO;

    DecimalPairs(AggregateFunction function) {
        this.function = function;
    }

    @Override
    public void addValue(Object value) {
        updateSums((List<?>) value, BigDecimal::add);
        count++;
    }

    @Override
    public void removeValue(Object value) {
        updateSums((List<?>) value, BigDecimal::subtract);
        count--;
    }

    @Override
    public @Nullable Object computeResult() {
        double xy = computeDeviation(sumXy, sumX, sumY);
        double xx = computeDeviation(sumXx, sumX, sumX);
        double divisor = switch (function) {
            case COVAR_POP -> (double) count * count;
            case COVAR_SAMP -> (double) count * (count - 1);
            case REGR_SLOPE -> xx;
            case CORR -> Math.sqrt(xx * computeDeviation(sumYy, sumY, sumY));
            default -> throw new IllegalStateException(function + " does not follow from pairs");
        };
        if (divisor == 0) {
            return null;
        }
        if (!Double.isFinite(divisor)) {
            return EvaluationError.OVERFLOW;
        }
        return ExactNumbers.checkDouble(
                function == AggregateFunction.CORR ? Math.clamp(xy / divisor, -1.0, 1.0) : xy / divisor);
    }

    private void updateSums(List<?> pair, BinaryOperator<BigDecimal> operation) {
        BigDecimal y = ExactNumbers.toExact(pair.getFirst());
        BigDecimal x = ExactNumbers.toExact(pair.getLast());
        sumY = operation.apply(sumY, y);
        sumX = operation.apply(sumX, x);
        sumYy = operation.apply(sumYy, y.multiply(y));
        sumXx = operation.apply(sumXx, x.multiply(x));
        sumXy = operation.apply(sumXy, x.multiply(y));
    }

    private double computeDeviation(BigDecimal sumOfProducts, BigDecimal leftSum, BigDecimal rightSum) {
        return sumOfProducts
                .multiply(BigDecimal.valueOf(count))
                .subtract(leftSum.multiply(rightSum))
                .doubleValue();
    }
}
