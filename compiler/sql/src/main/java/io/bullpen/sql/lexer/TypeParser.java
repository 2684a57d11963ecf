package io.bullpen.sql.lexer;

import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import java.util.Set;

/** Parses type names, including the synonyms of Flink SQL and PostgreSQL. */
public final class TypeParser {
    private static final Set<String> DECIMAL_NAMES = Set.of("decimal", "dec", "numeric");
    private static final Set<String> VARCHAR_NAMES = Set.of("varchar", "string", "text");
    private static final int DEFAULT_TIMESTAMP_PRECISION = 6;

    private TypeParser() {}

    /** Reads the type of a column. The length of a VARCHAR does not restrict its values. */
    public static SqlType readType(TokenCursor cursor) {
        Token name = cursor.peekToken();
        return switch (readCastTarget(cursor)) {
            case CastTarget.Complete(SqlType type) -> type;
            case CastTarget.BoundedVarchar _ -> SqlType.VARCHAR;
            case CastTarget.UnconstrainedDecimal _ ->
                throw cursor.createSyntaxError(name, "add a precision and a scale, as in DECIMAL(18, 4)");
        };
    }

    public static CastTarget readCastTarget(TokenCursor cursor) {
        Token name = cursor.readIdentifier("a type");
        if (DECIMAL_NAMES.contains(name.value())) {
            return cursor.tryConsume("(")
                    ? new CastTarget.Complete(readDecimalParameters(cursor))
                    : new CastTarget.UnconstrainedDecimal();
        }
        if (VARCHAR_NAMES.contains(name.value())) {
            int length = readParameter(cursor, "the VARCHAR length", Integer.MAX_VALUE, Integer.MAX_VALUE);
            return length == Integer.MAX_VALUE
                    ? new CastTarget.Complete(SqlType.VARCHAR)
                    : new CastTarget.BoundedVarchar(length);
        }
        return new CastTarget.Complete(readFixedWidthType(cursor, name));
    }

    private static SqlType readFixedWidthType(TokenCursor cursor, Token name) {
        return switch (name.value()) {
            case "boolean", "bool" -> SqlType.BOOLEAN;
            case "int", "integer", "int2", "int4" -> SqlType.INT;
            case "bigint", "int8" -> SqlType.BIGINT;
            case "double", "float", "float8" -> {
                cursor.tryConsume("precision");
                if (name.matches("float") && cursor.tryConsume("(")) {
                    // PostgreSQL's FLOAT with fewer bits is single precision, which does not exist here.
                    var _ = cursor.readInteger("the precision of FLOAT", 25, 53);
                    cursor.expectTokens(")");
                }
                yield SqlType.DOUBLE;
            }
            case "timestamp", "timestamp_ltz", "timestamptz" -> readTimestamp(cursor);
            case "date" -> SqlType.DATE;
            case "time" -> readTime(cursor);
            default ->
                throw name.createError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "type \"%s\" is not supported; use BOOLEAN, INT, BIGINT, DOUBLE, DECIMAL, VARCHAR, DATE, TIME or TIMESTAMP"
                                .formatted(name.value()));
        };
    }

    private static SqlType readDecimalParameters(TokenCursor cursor) {
        int precision = cursor.readInteger("the DECIMAL precision", 1, SqlType.MAX_DECIMAL_PRECISION);
        int scale = cursor.tryConsume(",") ? cursor.readInteger("the DECIMAL scale", 0, precision) : 0;
        cursor.expectTokens(")");
        return SqlType.ofDecimal(precision, scale);
    }

    private static SqlType readTimestamp(TokenCursor cursor) {
        int precision = readParameter(cursor, "the TIMESTAMP precision", 9, DEFAULT_TIMESTAMP_PRECISION);
        if (cursor.tryConsume("with") || cursor.tryConsume("without")) {
            cursor.tryConsume("local");
            cursor.expectTokens("time", "zone");
        }
        return SqlType.ofTimestamp(precision);
    }

    private static SqlType readTime(TokenCursor cursor) {
        int precision =
                readParameter(cursor, "the TIME precision", SqlType.MAX_TIME_PRECISION, SqlType.MAX_TIME_PRECISION);
        if (cursor.peekToken().matches("with") && cursor.peekToken(1).matches("time")) {
            throw cursor.peekToken()
                    .createError(
                            SqlState.FEATURE_NOT_SUPPORTED,
                            "a TIME has no zone; convert the timestamp with FROM_UTC_TIMESTAMP first");
        }
        cursor.tryConsume("without", "time", "zone");
        return SqlType.ofTime(precision);
    }

    private static int readParameter(TokenCursor cursor, String description, int maximum, int defaultValue) {
        if (!cursor.tryConsume("(")) {
            return defaultValue;
        }
        int value = cursor.readInteger(description, 0, maximum);
        cursor.expectTokens(")");
        return value;
    }
}
