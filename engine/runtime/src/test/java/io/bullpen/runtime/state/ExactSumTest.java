package io.bullpen.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.ByteReader;
import io.bullpen.data.ByteWriter;
import io.bullpen.data.EvaluationError;
import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.functions.aggregate.ArgumentRow;
import io.bullpen.functions.aggregate.ExactMoments;
import io.bullpen.functions.aggregate.ExactSum;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExactSumTest {
    private final SplittableRandom random = new SplittableRandom(2);

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.1, 1})
    void roundsOnceAfterAddingSubtractingMergingAndSerializing(double extremeProbability) {
        for (int trial = 0; trial < 200; trial++) {
            ExactSum sum = new ExactSum();
            BigDecimal expected = BigDecimal.ZERO;
            for (int i = 0; i < 20; i++) {
                double added = (Double) RandomValues.drawValue(random, SqlType.DOUBLE, extremeProbability);
                double removed = (Double) RandomValues.drawValue(random, SqlType.DOUBLE, extremeProbability);
                ExactSum part = new ExactSum();
                part.add(added);
                part.add(removed);
                ByteWriter bytes = new ByteWriter();
                sum.add(part);
                part.writeTo(bytes);
                sum.subtract(part);
                sum.addFrom(new ByteReader(bytes.toSlice()));
                sum.subtract(removed);
                expected = expected.add(new BigDecimal(added));
                assertThat(sum.roundToDouble()).isEqualTo(expected.doubleValue());
            }
            assertThat(sum.toBigDecimal()).isEqualByComparingTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, -1})
    void breaksTiesToEvenUnlessASmallTermDecides(int sign) {
        for (int exponent = -70; exponent < 70; exponent++) {
            double value = Math.scalb((double) sign, exponent);
            double unit = sign * Math.ulp(value);
            assertThat(sumValues(value, unit / 2)).isEqualTo(value);
            assertThat(sumValues(value, unit, unit / 2)).isEqualTo(value + 2 * unit);
            assertThat(sumValues(value, unit / 2, sign * Double.MIN_VALUE)).isEqualTo(value + unit);
            assertThat(sumValues(value, unit, unit / 2, -sign * Double.MIN_VALUE))
                    .isEqualTo(value + unit);
        }
    }

    @Test
    void overflowsByTheFinalValueAlone() {
        assertThat(sumValues(Double.MAX_VALUE, Double.MAX_VALUE)).isInfinite();
        assertThat(sumValues(Double.MAX_VALUE, Double.MAX_VALUE, -Double.MAX_VALUE))
                .isEqualTo(Double.MAX_VALUE);
    }

    @Test
    void computesVarianceOfASlidingFrameFromAnExactNumerator() {
        for (SqlType type : List.of(SqlType.DOUBLE, SqlType.BIGINT, SqlType.ofDecimal(38, 5))) {
            List<Object> boxed = Stream.generate(() -> RandomValues.drawValue(random, type, 0.5))
                    .limit(2000)
                    .toList();
            Vector values = Vector.of(type, boxed);
            Vector result = new Vector(SqlType.DOUBLE);
            ExactMoments moments = new ExactMoments(type, new ExactSum());
            moments.addRow(readRow(values, 0));
            for (int row = 1; row < boxed.size(); row++) {
                moments.addRow(readRow(values, row));
                result.reset(1);
                moments.writeVariance(1, result, 0);
                double numerator = toBigDecimal(boxed.get(row))
                        .subtract(toBigDecimal(boxed.get(row - 1)))
                        .pow(2)
                        .doubleValue();
                assertThat(result.getObject(0))
                        .isEqualTo(Double.isInfinite(numerator) ? EvaluationError.OVERFLOW : numerator / 2);
                moments.removeRow(readRow(values, row - 1));
            }
        }
    }

    private static ArgumentRow readRow(Vector values, int index) {
        ArgumentRow row = new ArgumentRow();
        row.setFirst(values.getHighWord(index), values.getWords()[index]);
        return row;
    }

    private static BigDecimal toBigDecimal(Object value) {
        return value instanceof Double number ? new BigDecimal(number) : new BigDecimal(value.toString());
    }

    private static double sumValues(double... values) {
        ExactSum sum = new ExactSum();
        Arrays.stream(values).forEach(sum::add);
        return sum.roundToDouble();
    }
}
