package io.bullpen.sql;

/** Parses one statement. */
public final class StatementParser {
    private StatementParser() {}

    public static Statement parseStatement(SqlText text) {
        throw new UnsupportedOperationException("parseStatement");
    }
}
