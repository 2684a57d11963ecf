package io.bullpen.pgwire;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import java.util.Arrays;

/** The PostgreSQL types of parameters and result columns. */
enum WireType {
    BOOL(16, 1),
    INT8(20, 8),
    INT2(21, 2),
    INT4(23, 4),
    TEXT(25, -1),
    FLOAT4(700, 4),
    FLOAT8(701, 8),
    UNKNOWN(705, -2),
    BPCHAR(1042, -1),
    VARCHAR(1043, -1),
    DATE(1082, 4),
    TIMESTAMP(1114, 8),
    TIMESTAMPTZ(1184, 8),
    NUMERIC(1700, -1);

    /** The origin of binary dates and timestamps, 2000-01-01, in microseconds since the Unix epoch. */
    static final long EPOCH_MICROS = 946_684_800_000_000L;

    private static final int UNSPECIFIED_OID = 0;
    private static final int MAX_TIMESTAMP_PRECISION = 6;

    private final int oid;
    private final int byteCount;

    WireType(int oid, int byteCount) {
        this.oid = oid;
        this.byteCount = byteCount;
    }

    static WireType ofParameter(int oid) {
        if (oid == UNSPECIFIED_OID) {
            return UNKNOWN;
        }
        return Arrays.stream(values())
                .filter(type -> type.oid == oid)
                .findFirst()
                .orElseThrow(() -> new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "parameter type OID %d is not supported; pass a boolean, number, string or timestamp"
                                .formatted(oid)));
    }

    static WireType ofColumn(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN -> BOOL;
            case INT -> INT4;
            case BIGINT, INTERVAL -> INT8;
            case DOUBLE -> FLOAT8;
            case DECIMAL -> NUMERIC;
            case VARCHAR -> TEXT;
            // PostgreSQL's timestamp would lose the digits after the microseconds.
            case TIMESTAMP -> type.isDate() ? DATE : type.precision() <= MAX_TIMESTAMP_PRECISION ? TIMESTAMP : TEXT;
        };
    }

    int getOid() {
        return oid;
    }

    /** Returns the size of a binary value, which is negative if it varies. */
    int getByteCount() {
        return byteCount;
    }
}
