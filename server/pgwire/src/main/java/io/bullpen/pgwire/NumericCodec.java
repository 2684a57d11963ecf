package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.netty.buffer.ByteBuf;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The binary form of {@code numeric}. Digits are in base 10,000, and the weight is the exponent of the first one.
 *
 * <pre>
 * | digit count: int16 | weight: int16 | sign: int16 | decimal scale: int16 | digits: int16 each |
 * </pre>
 */
final class NumericCodec {
    private static final BigInteger BASE = BigInteger.valueOf(10_000);
    private static final int DECIMALS_PER_DIGIT = 4;
    private static final int POSITIVE = 0;
    private static final int NEGATIVE = 0x4000;
    private static final int MAX_DIGITS = 250;

    private NumericCodec() {}

    static void write(ByteBuf output, BigDecimal value) {
        int scale = Math.max(value.scale(), 0);
        int fractionDigitCount = Math.ceilDiv(scale, DECIMALS_PER_DIGIT);
        BigInteger remaining = value.abs()
                .movePointRight(fractionDigitCount * DECIMALS_PER_DIGIT)
                .toBigIntegerExact();
        Deque<Integer> digits = new ArrayDeque<>();
        for (; remaining.signum() > 0; remaining = remaining.divide(BASE)) {
            digits.addFirst(remaining.mod(BASE).intValue());
        }
        int weight = digits.isEmpty() ? 0 : digits.size() - fractionDigitCount - 1;
        while (!digits.isEmpty() && digits.getLast() == 0) {
            digits.removeLast();
        }
        output.writeShort(digits.size()).writeShort(weight);
        output.writeShort(value.signum() < 0 ? NEGATIVE : POSITIVE).writeShort(scale);
        digits.forEach(output::writeShort);
    }

    static BigDecimal read(byte[] bytes) {
        FrontendMessage input = new FrontendMessage(FrontendMessage.UNTYPED, bytes);
        int digitCount = input.readUnsignedShort();
        int weight = (short) input.readUnsignedShort();
        int sign = input.readUnsignedShort();
        int scale = input.readUnsignedShort();
        if ((sign != POSITIVE && sign != NEGATIVE) || digitCount > MAX_DIGITS) {
            throw new QueryException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "a numeric parameter must be finite and have at most %d digits"
                            .formatted(MAX_DIGITS * DECIMALS_PER_DIGIT));
        }
        BigInteger digits = BigInteger.ZERO;
        for (int index = 0; index < digitCount; index++) {
            digits = digits.multiply(BASE).add(BigInteger.valueOf(input.readUnsignedShort()));
        }
        return new BigDecimal(
                        sign == NEGATIVE ? digits.negate() : digits, (digitCount - 1 - weight) * DECIMALS_PER_DIGIT)
                .setScale(scale, RoundingMode.DOWN);
    }
}
