package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Literal;
import io.bullpen.sql.lexer.Intervals;
import io.bullpen.sql.lexer.Timestamps;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.stream.Stream;

/** {@code EMIT CHANGES EVERY interval}, which begins at {@code token}. */
record EmitClause(Token token, long intervalNanos) {
    static final String OUTERMOST_MESSAGE =
            "EMIT CHANGES is allowed only at the end of the outermost query; to read a changing result, create an index on it";

    private static final int MIN_TIME_PRECISION = 3;

    /** Reads the clause from after its first word, {@code token}. */
    static EmitClause readFrom(TokenCursor cursor, Token token) {
        if (!cursor.tryConsume("changes", "every", "interval")) {
            throw token.createError(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "EMIT CHANGES needs an interval; after a GROUP BY without a window, add EVERY INTERVAL '1' SECOND, and otherwise remove the clause");
        }
        Token literal = cursor.peekToken();
        long nanos = Intervals.readInterval(cursor);
        try {
            WindowTableBinder.requireLength(Literal.of(nanos, SqlType.INTERVAL), "the interval of EMIT CHANGES", 1);
        } catch (QueryException error) {
            throw literal.createError(error.getState(), String.valueOf(error.getMessage()));
        }
        if (!cursor.isAtEnd()
                && Stream.of("order", "limit", "offset", "fetch").noneMatch(cursor.peekToken()::matches)) {
            throw token.createError(SqlState.FEATURE_NOT_SUPPORTED, OUTERMOST_MESSAGE);
        }
        return new EmitClause(token, nanos);
    }

    SqlType getTimeType() {
        return SqlType.ofTimestamp(Math.max(MIN_TIME_PRECISION, Timestamps.computePrecision(intervalNanos)));
    }

    QueryException createUnsupportedError(String message) {
        return token.createError(SqlState.FEATURE_NOT_SUPPORTED, message);
    }
}
