package io.bullpen.reference.expression;

import io.bullpen.data.Hashing;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** The values and the estimate of the approximate aggregates. */
public final class SketchValues {
    private static final int REGISTER_COUNT = 4096;
    private static final int RANKS_PER_REGISTER = 64;
    private static final int MAX_RANK = 50;
    private static final int SIGNIFICANT_BITS = 10;

    private SketchValues() {}

    static long computeRegisterRank(Object value) {
        long digest;
        if (value instanceof String text) {
            byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
            digest = Hashing.hashBytes(bytes, 0, bytes.length);
        } else {
            BigInteger bits = switch (value) {
                case BigDecimal number -> number.unscaledValue();
                case Double number -> BigInteger.valueOf(Double.doubleToLongBits(number));
                case Boolean truth -> truth ? BigInteger.ONE : BigInteger.ZERO;
                default -> BigInteger.valueOf((Long) value);
            };
            digest = bits.longValue()
                    + Hashing.mixWord(bits.shiftRight(Long.SIZE).longValue());
        }
        long hash = Hashing.mixWord(Hashing.mixWord(digest + 1));
        int rank = 1;
        for (long bit = 1L << 51; rank < MAX_RANK && (hash & bit) == 0; bit >>= 1) {
            rank++;
        }
        return (hash >>> 52) * RANKS_PER_REGISTER + rank;
    }

    static double roundSignificand(double value) {
        int shift = Math.max(Math.getExponent(value), Double.MIN_EXPONENT) + 1 - SIGNIFICANT_BITS;
        double units = Math.scalb(Math.abs(value), -shift);
        double rounded = Math.scalb((double) Math.round(units), shift);
        return Math.copySign(Double.isInfinite(rounded) ? Math.scalb(Math.floor(units), shift) : rounded, value) + 0.0;
    }

    /** Returns the estimated number of the values whose results of {@link #computeRegisterRank} are {@code entries}, ascending. */
    public static long estimateDistinctCount(Collection<Object> entries) {
        Map<Long, Long> ranksByRegister = new HashMap<>();
        entries.forEach(
                entry -> ranksByRegister.put((Long) entry / RANKS_PER_REGISTER, (Long) entry % RANKS_PER_REGISTER));
        if (ranksByRegister.isEmpty()) {
            return 0;
        }
        double emptyShare = 1 - (double) ranksByRegister.size() / REGISTER_COUNT;
        double sigma = emptyShare;
        double term = emptyShare * emptyShare;
        for (int exponent = 0; term > 0; exponent++) {
            sigma += Math.scalb(term, exponent);
            term = term * term;
        }
        long scaledSum = ranksByRegister.values().stream()
                .mapToLong(rank -> Math.powExact(2L, (int) (MAX_RANK - rank)))
                .sum();
        double alpha = 0x1p24 / (2 * StrictMath.log(2));
        return Math.round(alpha / (REGISTER_COUNT * sigma + (double) scaledSum / 0x1p50));
    }
}
