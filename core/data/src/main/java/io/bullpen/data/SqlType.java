package io.bullpen.data;

import java.util.concurrent.TimeUnit;

/**
 * A SQL type, without nullability.
 *
 * @param precision digits of a DECIMAL, or fractional-second digits of a TIMESTAMP; -1 for DATE; otherwise 0
 * @param scale fractional digits of a DECIMAL; otherwise 0
 */
public record SqlType(
        @Stored("kind") TypeKind kind,
        @Stored("precision") int precision,
        @Stored("scale") int scale) {
    public static final int MAX_DECIMAL_PRECISION = 38;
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

    public boolean isInteger() {
        return kind == TypeKind.INT || kind == TypeKind.BIGINT;
    }

    public boolean isDate() {
        return precision == DATE.precision;
    }

    /** Returns the distance between adjacent values of a DATE or a TIMESTAMP, or 1 for another type. */
    public long getResolutionNanos() {
        return isDate() ? TimeUnit.DAYS.toNanos(1) : kind == TypeKind.TIMESTAMP ? Math.powExact(10L, 9 - precision) : 1;
    }

    @Override
    public String toString() {
        return switch (kind) {
            case DECIMAL -> "DECIMAL(" + precision + ", " + scale + ")";
            case TIMESTAMP -> isDate() ? "DATE" : "TIMESTAMP(" + precision + ")";
            default -> kind.name();
        };
    }
}
