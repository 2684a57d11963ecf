package io.bullpen.sql.lexer;

import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;

/** Parses type names, including the synonyms of Flink SQL and PostgreSQL. */
public final class TypeParser {
    private static final int DEFAULT_DECIMAL_PRECISION = 10;
    private static final int DEFAULT_TIMESTAMP_PRECISION = 6;

    private TypeParser() {}

    public static SqlType readType(TokenCursor cursor) {
        Token name = cursor.readIdentifier("a type");
        return switch (name.value()) {
            case "boolean", "bool" -> SqlType.BOOLEAN;
            case "int", "integer", "int2", "int4" -> SqlType.INT;
            case "bigint", "int8" -> SqlType.BIGINT;
            case "double", "float", "float8" -> {
                cursor.tryConsume("precision");
                yield SqlType.DOUBLE;
            }
            case "decimal", "dec", "numeric" -> readDecimal(cursor);
            case "varchar", "string", "text" -> {
                readParameter(cursor, "the VARCHAR length", Integer.MAX_VALUE, 0);
                yield SqlType.VARCHAR;
            }
            case "timestamp", "timestamp_ltz", "timestamptz" -> readTimestamp(cursor);
            case "date", "time" ->
                throw name.createError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "type \"%s\" is not supported; use TIMESTAMP with DATE_TRUNC('day', t) or DATE_FORMAT(t, 'HH:mm')"
                                .formatted(name.value()));
            default ->
                throw name.createError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "type \"%s\" is not supported; use BOOLEAN, INT, BIGINT, DOUBLE, DECIMAL, VARCHAR or TIMESTAMP"
                                .formatted(name.value()));
        };
    }

    private static SqlType readDecimal(TokenCursor cursor) {
        if (!cursor.tryConsume("(")) {
            return SqlType.ofDecimal(DEFAULT_DECIMAL_PRECISION, 0);
        }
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

    private static int readParameter(TokenCursor cursor, String description, int maximum, int defaultValue) {
        if (!cursor.tryConsume("(")) {
            return defaultValue;
        }
        int value = cursor.readInteger(description, 0, maximum);
        cursor.expectTokens(")");
        return value;
    }
}
