package io.bullpen.runtime.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.reference.expression.Interpreter;
import io.bullpen.runtime.ColumnReader;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The kernels that round within one word agree with the reference at ties, and next to them. */
class RoundingTiesTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 6, 15, 18, 25})
    void roundsAndCastsDoubles(int digitCount) {
        ColumnReference value = new ColumnReference("value", SqlType.DOUBLE);
        Object[][] rows = new Object[6000][];
        for (int row = 0; row < rows.length; row++) {
            double tie = BigDecimal.valueOf((random.nextLong() >> random.nextInt(8, 64)) * 10 + 5, digitCount + 1)
                    .doubleValue();
            rows[row] =
                    new Object[] {row % 4 == 0 ? tie * random.nextDouble() : tie + random.nextInt(-2, 3) * Math.ulp(tie)
                    };
        }
        assertEqualsReference(
                new Call(
                        ScalarFunction.ROUND,
                        List.of(value, Literal.of((long) digitCount, SqlType.INT)),
                        SqlType.DOUBLE),
                List.of(value),
                rows);
        assertEqualsReference(
                new Call(ScalarFunction.CAST, List.of(value), SqlType.ofDecimal(Math.max(digitCount, 12), digitCount)),
                List.of(value),
                rows);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 6", "4, 2, 6", "9, 0, 6", "18, 0, 0", "2, 2, 2"})
    void dividesDecimalsOfAnyLength(int dividendScale, int divisorScale, int resultScale) {
        List<ColumnReference> columns = List.of(
                new ColumnReference("dividend", SqlType.ofDecimal(20, dividendScale)),
                new ColumnReference("divisor", SqlType.ofDecimal(20, divisorScale)));
        for (int shift = 0; shift < Long.SIZE; shift++) {
            Object[][] rows = new Object[200][];
            for (int row = 0; row < rows.length; row++) {
                long divisor =
                        shift % 2 == 0 ? random.nextLong(-2, 3) << random.nextInt(12) : random.nextLong() >> shift;
                rows[row] = new Object[] {
                    row % 50 == 0 ? null : BigDecimal.valueOf(random.nextLong() >> shift, dividendScale),
                    BigDecimal.valueOf(divisor, divisorScale)
                };
            }
            for (int precision : new int[] {12, 38}) {
                assertEqualsReference(
                        new Call(
                                ScalarFunction.DIVIDE, List.copyOf(columns), SqlType.ofDecimal(precision, resultScale)),
                        columns,
                        rows);
            }
        }
    }

    private static void assertEqualsReference(Call call, List<ColumnReference> columns, Object[][] rows) {
        var fixture = new ScopeFixture(columns);
        ColumnReader reader = fixture.getScope().bind(call);
        var evaluator =
                new Interpreter(columns.stream().map(ColumnReference::name).toList()).bindExpression(call);
        fixture.sendBatch(rows);
        for (int row = 0; row < rows.length; row++) {
            assertThat(reader.read().getObject(row))
                    .as("%s on %s", call, Arrays.asList(rows[row]))
                    .isEqualTo(evaluator.evaluateRow(rows[row]));
        }
    }
}
