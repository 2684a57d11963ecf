package io.bullpen.sql;

import io.bullpen.data.SqlState;
import io.bullpen.sql.lexer.Intervals;
import io.bullpen.sql.lexer.Timestamps;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses one {@code SUBSCRIBE}, after that keyword. */
final class SubscribeParser {
    private final TokenCursor cursor;
    private final DataStatementParser data;
    private @Nullable String position;
    private @Nullable Long startNanos;
    private long conflationNanos;

    SubscribeParser(TokenCursor cursor, DataStatementParser data) {
        this.cursor = cursor;
        this.data = data;
    }

    Statement readSubscribe() {
        cursor.tryConsume("to");
        cursor.tryConsume("public", ".");
        String name = cursor.readIdentifier("the name of a query or an index").value();
        SqlText filter = cursor.tryConsume("where") ? data.readFragment("from", "with") : null;
        while (cursor.peekToken().matches("from") || cursor.peekToken().matches("with")) {
            if (cursor.tryConsume("with")) {
                cursor.forEachElement(this::readOption);
            } else {
                checkNoStart(cursor.readToken());
                readStart();
            }
        }
        return new Statement.Subscribe(name, filter, position, startNanos, conflationNanos);
    }

    private void readOption() {
        Token option = cursor.readToken();
        if (option.matches("snapshot")) {
            if (!cursor.tryConsume("=", "false")) {
                cursor.tryConsume("=", "true");
                checkNoStart(option);
                position = Statement.Subscribe.SNAPSHOT;
            }
        } else if (option.matches("conflate") && conflationNanos == 0) {
            cursor.expectTokens("=");
            Token interval = readValue("an interval such as '250 ms'");
            conflationNanos = Optional.ofNullable(Intervals.tryParsePositiveDuration(interval.value()))
                    .orElseThrow(() -> interval.createError(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "CONFLATE cannot be '%s'; use a positive duration such as '250 ms'"
                                    .formatted(interval.value())));
        } else {
            throw cursor.createSyntaxError(option, "expected SNAPSHOT or CONFLATE, each at most once");
        }
    }

    private void readStart() {
        if (cursor.tryConsume("timestamp")) {
            // A parameter of a timestamp type is bound with its own keyword.
            cursor.tryConsume("timestamp");
            startNanos = Timestamps.parseTimestamp(readValue("a time such as '2027-01-08 14:30:00'"));
        } else {
            position = readValue("a position in single quotes").value();
        }
    }

    private Token readValue(String description) {
        // A driver that inlines a parameter encloses it in parentheses.
        boolean parenthesized = cursor.tryConsume("(");
        if (cursor.isAtEnd() || cursor.peekToken().kind() == Token.Kind.SYMBOL) {
            throw cursor.createSyntaxError(description);
        }
        Token value = cursor.readToken();
        if (parenthesized) {
            cursor.expectTokens(")");
        }
        return value;
    }

    private void checkNoStart(Token token) {
        if (position != null || startNanos != null) {
            throw cursor.createSyntaxError(token, "a subscription has one start; use either SNAPSHOT or FROM");
        }
    }
}
