package io.bullpen.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Random;
import java.util.function.BinaryOperator;
import org.junit.jupiter.api.Test;

class DecimalsTest {
    private static final int CASE_COUNT = 200_000;

    private final Random random = new Random(1);

    private interface Operation {
        void apply(
                long high, long low, int scale, long otherHigh, long otherLow, int otherScale, Vector target, int row);
    }

    @Test
    void addsAndSubtractsLikeBigDecimal() {
        checkOperation(Decimals::add, BigDecimal::add);
        checkOperation(Decimals::subtract, BigDecimal::subtract);
    }

    @Test
    void multipliesLikeBigDecimal() {
        checkOperation(Decimals::multiply, BigDecimal::multiply);
    }

    @Test
    void dividesLikeBigDecimal() {
        checkOperation(Decimals::divide, (left, right) -> left.divide(right, 40, RoundingMode.DOWN));
        checkOperation(Decimals::remainder, BigDecimal::remainder);
    }

    @Test
    void comparesAndConvertsLikeBigDecimal() {
        for (int i = 0; i < CASE_COUNT; i++) {
            BigDecimal left = createOperand();
            BigDecimal right = createOperand();
            int order = Decimals.compare(
                    getHigh(left), getLow(left), left.scale(), getHigh(right), getLow(right), right.scale());
            assertThat(Integer.signum(order)).as("%s, %s", left, right).isEqualTo(left.compareTo(right));
            assertThat(Decimals.toDouble(getHigh(left), getLow(left), left.scale()))
                    .isEqualTo(left.doubleValue());
        }
    }

    private void checkOperation(Operation operation, BinaryOperator<BigDecimal> model) {
        for (int i = 0; i < CASE_COUNT; i++) {
            BigDecimal left = createOperand();
            BigDecimal right = createOperand();
            int precision = random.nextBoolean() ? 38 : random.nextInt(1, 39);
            SqlType type = SqlType.ofDecimal(precision, Math.min(createScale(), precision));
            Object expected;
            try {
                BigDecimal rounded = model.apply(left, right).setScale(type.scale(), RoundingMode.HALF_UP);
                expected = rounded.precision() > precision ? EvaluationError.OVERFLOW : rounded;
            } catch (ArithmeticException _) {
                expected = EvaluationError.DIVISION_BY_ZERO;
            }
            Vector target = new Vector(type);
            target.reset(1);
            operation.apply(
                    getHigh(left), getLow(left), left.scale(), getHigh(right), getLow(right), right.scale(), target, 0);
            assertThat(target.getObject(0))
                    .as("%s, %s as %s", left, right, type)
                    .isEqualTo(expected);
        }
    }

    /** Returns a value of up to 38 digits, often next to a power of two or ten, where carries occur. */
    private BigDecimal createOperand() {
        BigInteger offset = BigInteger.valueOf(random.nextInt(-2, 3));
        BigInteger magnitude = switch (random.nextInt(4)) {
            case 0 -> BigInteger.TWO.pow(random.nextInt(127)).add(offset);
            case 1 -> BigInteger.TEN.pow(random.nextInt(39)).add(offset);
            default -> new BigInteger(random.nextInt(128), random);
        };
        magnitude = magnitude.min(BigInteger.TEN.pow(38).subtract(BigInteger.ONE));
        return new BigDecimal(random.nextBoolean() ? magnitude : magnitude.negate(), createScale());
    }

    private int createScale() {
        return random.nextInt(random.nextInt(4) == 0 ? 39 : 4);
    }

    private static long getHigh(BigDecimal value) {
        return value.unscaledValue().shiftRight(64).longValue();
    }

    private static long getLow(BigDecimal value) {
        return value.unscaledValue().longValue();
    }
}
