package io.bullpen.runtime.tile;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.expression.ExpressionScope;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LimbsTest {
    @Test
    void sumsAFullBatchOfTheLargestIntegersOfEachLength() {
        for (int bitCount = 0; bitCount < 127; bitCount++) {
            BigInteger power = BigInteger.ONE.shiftLeft(bitCount);
            for (BigInteger value : List.of(power, power.negate(), power.not(), power.subtract(BigInteger.ONE))) {
                assertExactSum(SqlType.ofDecimal(38, 0), new BigDecimal(value), new BigDecimal(value));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {-790, -1, 0, 798})
    void sumsAFullBatchOfDoublesWithoutRounding(int exponent) {
        for (int distance = 0; distance < 95; distance += 2) {
            double small = Math.scalb(Math.nextUp(1.0), exponent - distance);
            assertExactSum(SqlType.DOUBLE, Math.scalb(Math.nextDown(2.0), exponent), small);
            assertExactSum(SqlType.DOUBLE, -small, -Math.scalb(Math.nextDown(2.0), exponent));
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {Double.MIN_VALUE, 1e-60, 1e60, Double.MAX_VALUE})
    void hasNoLimbsForDistantMagnitudes(double value) {
        assertThat(splitColumn(SqlType.DOUBLE, 1.0, value).getCount()).isZero();
    }

    private static void assertExactSum(SqlType type, Number value, Number lastValue) {
        Limbs limbs = splitColumn(type, value, lastValue);
        var rows = new RowMask();
        rows.selectAll(Vector.BATCH_CAPACITY);
        BigDecimal actual = BigDecimal.ZERO;
        for (int limb = 0; limb < limbs.getCount(); limb++) {
            long sum = MaskKernels.sumWords(
                    limbs.getWords(limb), RowMask.listAllRows(), rows.getWords(), 0, rows.getWordCount());
            BigDecimal converted = type.equals(SqlType.DOUBLE) ? new BigDecimal((double) sum) : new BigDecimal(sum);
            actual = actual.add(converted.multiply(new BigDecimal(Math.scalb(1.0, limbs.getExponent(limb)))));
        }
        assertThat(actual)
                .as("%s, %s", value, lastValue)
                .isEqualByComparingTo(toDecimal(value)
                        .multiply(new BigDecimal(Vector.BATCH_CAPACITY - 1))
                        .add(toDecimal(lastValue)));
    }

    private static BigDecimal toDecimal(Number value) {
        return value instanceof BigDecimal decimal ? decimal : new BigDecimal(value.doubleValue());
    }

    private static Limbs splitColumn(SqlType type, Number value, Number lastValue) {
        Vector values = new Vector(type);
        int[] rows = new int[Vector.BATCH_CAPACITY];
        rows[rows.length - 1] = 1;
        values.gather(Vector.of(type, List.of(value, lastValue)), rows, rows.length);
        var scope = new ExpressionScope(_ -> () -> values);
        TileColumn column = TileColumn.shareIn(scope, new ColumnReference("value", type));
        scope.acceptBatch(rows.length);
        return column.readLimbs();
    }
}
