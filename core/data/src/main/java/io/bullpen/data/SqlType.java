package io.bullpen.data;

/**
 * A SQL type, without nullability.
 *
 * @param precision digits of a DECIMAL, or fractional-second digits of a TIMESTAMP; otherwise 0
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

    public static SqlType ofDecimal(int precision, int scale) {
        return new SqlType(TypeKind.DECIMAL, precision, scale);
    }

    public static SqlType ofTimestamp(int precision) {
        return new SqlType(TypeKind.TIMESTAMP, precision, 0);
    }

    @Override
    public String toString() {
        return switch (kind) {
            case DECIMAL -> "DECIMAL(" + precision + ", " + scale + ")";
            case TIMESTAMP -> "TIMESTAMP(" + precision + ")";
            default -> kind.name();
        };
    }
}
