package io.bullpen.data;

import java.util.concurrent.TimeUnit;

/**
 * A SQL type, without nullability.
 *
 * @param precision digits of a DECIMAL, or fractional-second digits of a TIMESTAMP; -1 for DATE; 10 more than those digits for TIME; otherwise 0
 * @param scale fractional digits of a DECIMAL; otherwise 0
 */
public record SqlType(
        @Stored("kind") TypeKind kind,
        @Stored("precision") int precision,
        @Stored("scale") int scale) {
    public static final int MAX_DECIMAL_PRECISION = 38;
    /** Avro and PostgreSQL have no finer times of day. */
    public static final int MAX_TIME_PRECISION = 6;

    private static final int TIME_PRECISION_BIAS = 10;

    public static final SqlType BOOLEAN = new SqlType(TypeKind.BOOLEAN, 0, 0);
    public static final SqlType INT = new SqlType(TypeKind.INT, 0, 0);
    public static final SqlType BIGINT = new SqlType(TypeKind.BIGINT, 0, 0);
    public static final SqlType DOUBLE = new SqlType(TypeKind.DOUBLE, 0, 0);
    public static final SqlType VARCHAR = new SqlType(TypeKind.VARCHAR, 0, 0);
    public static final SqlType INTERVAL = new SqlType(TypeKind.INTERVAL, 0, 0);

    /** The coarsest kind of timestamp, whose values are midnights. So it widens to any other, and has all their operations. */
    public static final SqlType DATE = new SqlType(TypeKind.TIMESTAMP, -1, 0);

    public static SqlType ofDecimal(int precision, int scale) {
        return new SqlType(TypeKind.DECIMAL, precision, scale);
    }

    public static SqlType ofTimestamp(int precision) {
        return new SqlType(TypeKind.TIMESTAMP, precision, 0);
    }

    /** Returns a time of day. Its words are those of the timestamps of 1970-01-01, but it converts to no timestamp implicitly. */
    public static SqlType ofTime(int fractionDigits) {
        return new SqlType(TypeKind.TIMESTAMP, TIME_PRECISION_BIAS + fractionDigits, 0);
    }

    public boolean isInteger() {
        return kind == TypeKind.INT || kind == TypeKind.BIGINT;
    }

    public boolean isDate() {
        return precision == DATE.precision;
    }

    public boolean isTime() {
        return kind == TypeKind.TIMESTAMP && precision >= TIME_PRECISION_BIAS;
    }

    /** Returns true if the values have both a date and a time of day. */
    public boolean isTimestamp() {
        return kind == TypeKind.TIMESTAMP && !isDate() && !isTime();
    }

    /** Returns the fractional-second digits of a DATE, a TIME or a TIMESTAMP. */
    public int getFractionDigits() {
        return isTime() ? precision - TIME_PRECISION_BIAS : Math.max(0, precision);
    }

    /** Returns the distance between adjacent values of a DATE, a TIME or a TIMESTAMP, or 1 for another type. */
    public long getResolutionNanos() {
        return isDate()
                ? TimeUnit.DAYS.toNanos(1)
                : kind == TypeKind.TIMESTAMP ? Math.powExact(10L, 9 - getFractionDigits()) : 1;
    }

    @Override
    public String toString() {
        return switch (kind) {
            case DECIMAL -> "DECIMAL(" + precision + ", " + scale + ")";
            case TIMESTAMP -> isDate() ? "DATE" : (isTime() ? "TIME(" : "TIMESTAMP(") + getFractionDigits() + ")";
            default -> kind.name();
        };
    }
}
