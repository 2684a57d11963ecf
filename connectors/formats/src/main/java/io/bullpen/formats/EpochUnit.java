package io.bullpen.formats;

import io.bullpen.data.Decimals;
import io.bullpen.data.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * Converts the numbers that count one unit since 1970 to the words of a TIMESTAMP type. A unit that nobody declared is
 * an assumption, and a time shortly after the epoch shows that the producer counts a larger one.
 */
public final class EpochUnit {
    public static final long NANOS_PER_SECOND = 1_000_000_000;
    public static final long NANOS_PER_DAY = Duration.ofDays(1).toNanos();

    private static final long FIRST_SECOND =
            Instant.parse("1678-01-01T00:00:00Z").getEpochSecond();
    private static final long END_SECOND = Instant.parse("2262-01-01T00:00:00Z").getEpochSecond();
    private static final long END_OF_1970_NANOS = 365 * NANOS_PER_DAY;
    private static final long END_OF_1979_NANOS = 3652 * NANOS_PER_DAY;
    /** Without a declared unit, a fractional number with at most this many integer digits counts seconds. */
    private static final int MAX_SECOND_DIGITS = 10;

    private final SqlType type;
    private final boolean isTime;
    private final long unitNanos;
    private final long resolutionNanos;
    private final long minEpoch;
    private final long maxEpoch;
    /** The times from 0 to below this one are unit errors. It is 0 if the unit is declared. */
    private final long firstPlausibleNanos;

    /** True for results, which arithmetic can move outside the years that input may have. */
    private final boolean acceptsAllTimes;

    private EpochUnit(SqlType type, long unitNanos, long firstPlausibleNanos) {
        this(type, unitNanos, firstPlausibleNanos, false);
    }

    private EpochUnit(SqlType type, long unitNanos, long firstPlausibleNanos, boolean acceptsAllTimes) {
        this.acceptsAllTimes = acceptsAllTimes;
        this.type = type;
        isTime = type.isTime();
        this.unitNanos = unitNanos;
        this.firstPlausibleNanos = type.isTime() ? 0 : firstPlausibleNanos;
        resolutionNanos = type.getResolutionNanos();
        minEpoch = type.isTime()
                ? 0
                : Math.ceilDiv(acceptsAllTimes ? Long.MIN_VALUE : FIRST_SECOND * NANOS_PER_SECOND, unitNanos);
        maxEpoch = (type.isTime()
                        ? NANOS_PER_DAY - 1
                        : acceptsAllTimes ? Long.MAX_VALUE : END_SECOND * NANOS_PER_SECOND - 1)
                / unitNanos;
    }

    /** Returns a unit that an option or a schema states. */
    public static EpochUnit ofDeclared(SqlType type, long unitNanos) {
        return new EpochUnit(type, unitNanos, 0);
    }

    /** Returns the unit of a result column. */
    static EpochUnit ofResult(SqlType type) {
        return new EpochUnit(type, type.getResolutionNanos(), 0, true);
    }

    /** Returns a unit that a schema states, for the type and the range of this one. */
    EpochUnit withDeclaredUnit(long declaredNanos) {
        return new EpochUnit(type, declaredNanos, 0, acceptsAllTimes);
    }

    public static EpochUnit ofAssumed(SqlType type, long unitNanos) {
        return new EpochUnit(type, unitNanos, END_OF_1970_NANOS);
    }

    /** Assumes the resolution of {@code type}. Milliseconds in a TIMESTAMP(4) are off by a factor of only ten. */
    static EpochUnit ofPrecision(SqlType type) {
        return new EpochUnit(
                type, type.getResolutionNanos(), type.precision() % 3 == 1 ? END_OF_1979_NANOS : END_OF_1970_NANOS);
    }

    /** Returns the unit of a table whose {@code 'timestamp-unit'} is {@code declaredNanos}. A DATE always counts days, and a TIME ignores the option. */
    public EpochUnit applyOption(@Nullable Long declaredNanos) {
        return type.isDate()
                ? ofDeclared(type, NANOS_PER_DAY)
                : declaredNanos == null || type.isTime() ? this : ofDeclared(type, declaredNanos);
    }

    /** Converts a binary integer. It accepts 0, which means the same in every unit, and often stands for no time. */
    public long convertEpoch(long epoch) throws InvalidRecordException {
        return epoch == 0 ? 0 : convertInteger(epoch);
    }

    /** Returns the epochs that {@link #convertEpoch} merely multiplies. There are none if it truncates. */
    WordRange findPlainRange() {
        return resolutionNanos > unitNanos
                ? new WordRange(1, 0, unitNanos)
                : new WordRange(
                        firstPlausibleNanos == 0 ? minEpoch : Math.ceilDiv(firstPlausibleNanos, unitNanos),
                        maxEpoch,
                        unitNanos);
    }

    /** Returns true if {@link #convertInstant} accepts {@code epochSecond} in every unit. */
    static boolean isOrdinarySecond(long epochSecond) {
        return epochSecond >= FIRST_SECOND && epochSecond < END_SECOND;
    }

    private long convertInteger(long epoch) throws InvalidRecordException {
        if (epoch < minEpoch || epoch > maxEpoch) {
            throw createRangeError(epoch);
        }
        return convertNanos(epoch * unitNanos, unitNanos);
    }

    public long convertInstant(long epochSecond, int nanoOfSecond) throws InvalidRecordException {
        if (!isOrdinarySecond(epochSecond)) {
            checkResultInstant(epochSecond, nanoOfSecond);
        }
        return truncateNanos(checkTimeOfDay(epochSecond * NANOS_PER_SECOND + nanoOfSecond));
    }

    private void checkResultInstant(long epochSecond, int nanoOfSecond) throws InvalidRecordException {
        boolean fitsWord =
                Math.floorDiv(epochSecond * NANOS_PER_SECOND + nanoOfSecond, NANOS_PER_SECOND) == epochSecond;
        if (!acceptsAllTimes || !fitsWord) {
            throw new InvalidRecordException("second " + epochSecond + " is outside the years 1678 to 2261");
        }
    }

    /** Converts the epoch {@code unscaled / 10^scale}. */
    long convertEpoch(long unscaled, int scale) throws InvalidRecordException {
        if (scale == 0) {
            return convertInteger(unscaled);
        }
        if (unscaled >= 0 && scale > 0 && scale <= Decimals.MAX_WORD_DIGITS - MAX_SECOND_DIGITS) {
            long power = Decimals.getPowerOfTen(scale);
            long unit = selectFractionalUnit(unscaled < Decimals.getPowerOfTen(MAX_SECOND_DIGITS + scale));
            if (unit % power == 0 && unscaled < END_SECOND * NANOS_PER_SECOND / (unit / power)) {
                return convertNanos(unscaled * (unit / power), unit / power);
            }
        }
        return convertEpoch(BigDecimal.valueOf(unscaled, scale));
    }

    /** Checks the magnitude first, because rescaling 1e999999999 takes minutes. */
    long convertEpoch(BigDecimal epoch) throws InvalidRecordException {
        long digitCount = epoch.signum() == 0 ? 0 : (long) epoch.precision() - epoch.scale();
        if (Math.abs(digitCount) > SqlType.MAX_DECIMAL_PRECISION) {
            throw createRangeError(epoch);
        }
        long unit = selectFractionalUnit(epoch.scale() > 0 && digitCount <= MAX_SECOND_DIGITS);
        BigDecimal nanos = epoch.multiply(BigDecimal.valueOf(unit)).setScale(0, RoundingMode.FLOOR);
        if (nanos.compareTo(BigDecimal.valueOf(FIRST_SECOND * NANOS_PER_SECOND)) < 0
                || nanos.compareTo(BigDecimal.valueOf(END_SECOND * NANOS_PER_SECOND)) >= 0) {
            throw createRangeError(epoch);
        }
        return convertNanos(nanos.longValue(), 1);
    }

    private long selectFractionalUnit(boolean resemblesSeconds) {
        return resemblesSeconds && firstPlausibleNanos != 0 ? NANOS_PER_SECOND : unitNanos;
    }

    /** {@code nanos} is a multiple of {@code stepNanos}. */
    private long convertNanos(long nanos, long stepNanos) throws InvalidRecordException {
        if (nanos < firstPlausibleNanos && nanos >= 0) {
            throw new InvalidRecordException("epoch %d falls in %d; set 'timestamp-unit' to its unit"
                    .formatted(
                            nanos / unitNanos,
                            LocalDate.ofEpochDay(nanos / NANOS_PER_DAY).getYear()));
        }
        return checkTimeOfDay(resolutionNanos > stepNanos ? truncateNanos(nanos) : nanos);
    }

    boolean isTime() {
        return isTime;
    }

    private long checkTimeOfDay(long nanos) throws InvalidRecordException {
        if (isTime && (nanos < 0 || nanos >= NANOS_PER_DAY)) {
            throw createRangeError(Math.floorDiv(nanos, unitNanos));
        }
        return nanos;
    }

    private long truncateNanos(long nanos) {
        return nanos - Math.floorMod(nanos, resolutionNanos);
    }

    private InvalidRecordException createRangeError(Object epoch) {
        if (isTime) {
            return new InvalidRecordException(
                    "%s is not within a day for %s, whose numbers count units of %d ns since midnight"
                            .formatted(epoch, type, unitNanos));
        }
        String correction = type.isDate()
                ? "a number in a DATE counts days, so write it like 2027-01-08 or declare a TIMESTAMP"
                : "check 'timestamp-unit'";
        return new InvalidRecordException(
                "epoch %s is outside the years 1678 to 2261 for %s; %s".formatted(epoch, type, correction));
    }
}
