package io.bullpen.session.system;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A token. An opening parenthesis or bracket has the nodes that it encloses as its {@code children}. */
record SyntaxNode(Token token, List<SyntaxNode> children) {
    /** H2's time to plan a query grows exponentially with the depth of its subqueries. */
    private static final int MAX_DEPTH = 12;

    private static final int MAX_RUN_LENGTH = 20_000;

    /** Parses {@code sql} without {@code pg_catalog.}, a function's schema, {@code COLLATE name} and the wrapper {@code OPERATOR(...)}. */
    static List<SyntaxNode> parseNodes(SqlText sql) {
        return readNodes(new TokenCursor(sql.text(), sql.offset()), "", 0);
    }

    private static List<SyntaxNode> readNodes(TokenCursor cursor, String terminator, int depth) {
        List<SyntaxNode> nodes = new ArrayList<>();
        while (!cursor.isAtEnd() && !cursor.peekToken().matches(terminator)) {
            skipSchema(cursor, "pg_catalog");
            if (cursor.peekToken(3).matches("(")) {
                skipSchema(cursor, "information_schema");
            }
            Token token = cursor.readToken();
            if (depth > MAX_DEPTH || nodes.size() > MAX_RUN_LENGTH) {
                throw token.createError(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "a query of system tables can have %d levels of nesting, with %d tokens each"
                                .formatted(MAX_DEPTH, MAX_RUN_LENGTH));
            }
            if (token.matches("collate")) {
                cursor.tryConsume("pg_catalog", ".");
                cursor.readIdentifier("a collation");
            } else if (token.matches("operator") && cursor.tryConsume("(")) {
                nodes.addAll(readNodes(cursor, ")", depth + 1));
            } else if (token.matches("(") || token.matches("[")) {
                nodes.add(new SyntaxNode(token, readNodes(cursor, token.matches("(") ? ")" : "]", depth + 1)));
            } else {
                nodes.add(new SyntaxNode(readMatchOperator(cursor, token), List.of()));
            }
        }
        if (depth > 0) {
            cursor.expectTokens(terminator);
        }
        return nodes;
    }

    private static void skipSchema(TokenCursor cursor, String schema) {
        if (cursor.peekToken().isIdentifier()
                && cursor.peekToken().value().equals(schema)
                && cursor.peekToken(1).matches(".")) {
            cursor.readToken();
            cursor.readToken();
        }
    }

    /** Joins the characters of an operator such as {@code !~*}. Returns {@code first} if it starts none. */
    private static Token readMatchOperator(TokenCursor cursor, Token first) {
        if (!first.matches("~") && !(first.matches("!") && cursor.tryConsume("~"))) {
            return first;
        }
        cursor.tryConsume("~");
        cursor.tryConsume("*");
        Token last = cursor.peekToken(-1);
        return new Token(Token.Kind.SYMBOL, cursor.getText(first, last), first.start(), last.end());
    }

    /** Returns the index of the first of {@code nodes} that is one of {@code keywords}, or else their count. */
    static int findIndex(List<SyntaxNode> nodes, String... keywords) {
        return (int) nodes.stream().takeWhile(node -> !node.matches(keywords)).count();
    }

    static List<List<SyntaxNode>> splitAtCommas(List<SyntaxNode> nodes) {
        List<List<SyntaxNode>> items = new ArrayList<>();
        int start = 0;
        while (start < nodes.size()) {
            int end = start + findIndex(nodes.subList(start, nodes.size()), ",");
            items.add(nodes.subList(start, end));
            start = end + 1;
        }
        return items;
    }

    boolean matches(String... keywords) {
        return Arrays.stream(keywords).anyMatch(token::matches);
    }

    boolean isSubquery() {
        return !children.isEmpty() && children.getFirst().matches("select", "with");
    }

    QueryException createUnsupportedError() {
        return token.createError(
                SqlState.FEATURE_NOT_SUPPORTED,
                "\"%s\" is not supported here in a query of system tables; use SHOW TABLES, SHOW QUERIES or DESCRIBE"
                        .formatted(token.value()));
    }
}
