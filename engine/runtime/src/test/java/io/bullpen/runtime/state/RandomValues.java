package io.bullpen.runtime.state;

import io.bullpen.data.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.random.RandomGenerator;

/** Draws boxed SQL values, with the extremes of each type among them. */
public final class RandomValues {
    private static final String[] PREFIXES = {"", "a", "Z", "\u00e9", "\uffee", "\ud83d\ude00", "a longer prefix "};

    private RandomValues() {}

    /** Returns a small value of {@code type} or, with {@code extremeProbability}, one from its whole range. */
    public static Object drawValue(RandomGenerator random, SqlType type, double extremeProbability) {
        boolean extreme = random.nextDouble() < extremeProbability;
        long small = random.nextLong(-20, 20);
        return switch (type.kind()) {
            case BOOLEAN -> random.nextBoolean();
            case INT -> extreme ? (long) random.nextInt() : small;
            case BIGINT, TIMESTAMP, INTERVAL -> extreme ? drawExtremeLong(random) : small;
            case DOUBLE -> extreme ? Math.scalb(random.nextDouble(-2, 2), random.nextInt(-1080, 1024)) : small * 0.1;
            case VARCHAR -> PREFIXES[random.nextInt(PREFIXES.length)] + (extreme ? Long.toString(small) : "");
            case DECIMAL ->
                new BigDecimal(extreme ? drawUnscaled(random, type) : BigInteger.valueOf(small), type.scale());
        };
    }

    private static long drawExtremeLong(RandomGenerator random) {
        return random.nextBoolean() ? random.nextLong() : Long.MAX_VALUE + random.nextInt(2);
    }

    private static BigInteger drawUnscaled(RandomGenerator random, SqlType type) {
        BigInteger limit = BigInteger.TEN.pow(type.precision());
        BigInteger value = random.nextBoolean()
                ? limit.subtract(BigInteger.valueOf(random.nextInt(1, 3)))
                : BigInteger.valueOf(drawExtremeLong(random))
                        .shiftLeft(32 * random.nextInt(3))
                        .remainder(limit);
        return random.nextBoolean() ? value : value.negate();
    }
}
