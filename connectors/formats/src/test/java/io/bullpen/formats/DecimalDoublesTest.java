package io.bullpen.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DecimalDoublesTest {
    private final Random random = new Random(1);

    @Test
    void roundsNearlyAllQuotientsAsTheJdkDoes() {
        int undecidedCount = 0;
        for (int iteration = 0; iteration < 200_000; iteration++) {
            long significand = Math.max(1, random.nextLong() >>> (1 + random.nextInt(Long.SIZE - 1)));
            undecidedCount += compareQuotient(significand, random.nextInt(DecimalDoubles.MAX_SCALE + 1)) ? 0 : 1;
        }
        assertThat(undecidedCount).isLessThan(2000);
    }

    @Test
    void neverRoundsWronglyNearTheMiddleOfTwoDoubles() {
        for (int iteration = 0; iteration < 50_000; iteration++) {
            double value = Math.scalb(1 + random.nextDouble(), random.nextInt(-20, 57));
            BigDecimal middle = new BigDecimal(value)
                    .add(new BigDecimal(Math.ulp(value) / 2))
                    .round(new MathContext(18));
            for (int difference = -1; difference <= 1; difference++) {
                var _ = compareQuotient(middle.unscaledValue().longValueExact() + difference, middle.scale());
            }
        }
    }

    /** Returns false if the quotient is left to another parser. */
    private static boolean compareQuotient(long significand, int scale) {
        double actual = DecimalDoubles.tryDivide(significand, scale);
        if (!Double.isNaN(actual)) {
            assertThat(actual).isEqualTo(Double.parseDouble(significand + "e-" + scale));
        }
        return !Double.isNaN(actual);
    }
}
