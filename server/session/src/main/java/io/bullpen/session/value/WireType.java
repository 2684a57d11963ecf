package io.bullpen.session.value;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.data.TypeKind;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** The PostgreSQL types of parameters and result columns. */
public enum WireType {
    BOOL(16, 1),
    INT8(20, 8),
    INT2(21, 2),
    INT4(23, 4),
    TEXT(25, -1),
    FLOAT4(700, 4),
    FLOAT8(701, 8),
    UNKNOWN(705, -2),
    TEXT_ARRAY(1009, -1),
    BPCHAR(1042, -1),
    VARCHAR(1043, -1),
    DATE(1082, 4),
    TIME(1083, 8),
    TIMESTAMP(1114, 8),
    TIMESTAMPTZ(1184, 8),
    NUMERIC(1700, -1);

    /** The origin of binary dates and timestamps, 2000-01-01, in microseconds since the Unix epoch. */
    public static final long EPOCH_MICROS = 946_684_800_000_000L;

    /** The type of a column whose values are lists of strings. Only queries of system tables return it. */
    public static final SqlType TEXT_ARRAY_COLUMN = new SqlType(TypeKind.VARCHAR, 0, 1);

    private static final int NO_TYPE_MODIFIER = -1;
    private static final int NUMERIC_MODIFIER_BIAS = 4;
    private static final int UNSPECIFIED_OID = 0;
    private static final int MAX_TIMESTAMP_PRECISION = 6;

    private final int oid;
    private final int byteCount;

    WireType(int oid, int byteCount) {
        this.oid = oid;
        this.byteCount = byteCount;
    }

    public static WireType ofParameter(int oid) {
        if (oid == UNSPECIFIED_OID) {
            return UNKNOWN;
        }
        return findType(oid)
                .filter(type -> type != TEXT_ARRAY)
                .orElseThrow(() -> new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "parameter type OID %d is not supported; pass a boolean, number, string or timestamp"
                                .formatted(oid)));
    }

    public static WireType ofColumn(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> BOOL;
            case INT -> INT4;
            case BIGINT, INTERVAL -> INT8;
            case DOUBLE -> FLOAT8;
            case DECIMAL -> NUMERIC;
            case VARCHAR -> type.equals(TEXT_ARRAY_COLUMN) ? TEXT_ARRAY : TEXT;
            // PostgreSQL's timestamp would lose the digits after the microseconds.
            case TIMESTAMP ->
                type.isDate()
                        ? DATE
                        : type.isTime() ? TIME : type.precision() <= MAX_TIMESTAMP_PRECISION ? TIMESTAMP : TEXT;
        };
    }

    public static Optional<WireType> findType(int oid) {
        return Arrays.stream(values()).filter(type -> type.oid == oid).findFirst();
    }

    /** Returns PostgreSQL's encoding of the precision and scale of {@code type}. */
    public static int getTypeModifier(SqlType type) {
        return switch (ofColumn(type)) {
            case NUMERIC -> ((type.precision() << Short.SIZE) | type.scale()) + NUMERIC_MODIFIER_BIAS;
            case TIME, TIMESTAMP -> type.getFractionDigits();
            default -> NO_TYPE_MODIFIER;
        };
    }

    /** Returns the SQL name, with the precision and scale in {@code modifier} unless that is negative. */
    public String formatName(int modifier) {
        int digits = modifier - NUMERIC_MODIFIER_BIAS;
        return switch (this) {
            case BOOL -> "boolean";
            case INT2 -> "smallint";
            case INT4 -> "integer";
            case INT8 -> "bigint";
            case FLOAT4 -> "real";
            case FLOAT8 -> "double precision";
            case BPCHAR -> "character";
            case VARCHAR -> "character varying";
            case TEXT_ARRAY -> "text[]";
            case TIME, TIMESTAMP ->
                getCatalogName() + (modifier < 0 ? "" : "(" + modifier + ")") + " without time zone";
            case TIMESTAMPTZ -> "timestamp with time zone";
            case NUMERIC -> digits < 0 ? "numeric" : "numeric(%d,%d)".formatted(digits >> Short.SIZE, (short) digits);
            case TEXT, UNKNOWN, DATE -> getCatalogName();
        };
    }

    /** Returns the name in {@code pg_type}. */
    public String getCatalogName() {
        return this == TEXT_ARRAY ? "_text" : name().toLowerCase(Locale.ROOT);
    }

    public int getOid() {
        return oid;
    }

    /** Returns the size of a binary value, which is negative if it varies. */
    public int getByteCount() {
        return byteCount;
    }
}
