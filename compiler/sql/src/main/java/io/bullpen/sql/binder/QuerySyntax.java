package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.SqlText;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.jspecify.annotations.Nullable;

/** Parses a query with Calcite, and maps the nodes of the tree back to positions in the script. */
final class QuerySyntax {
    private static final SqlParser.Config CONFIG = SqlParser.config().withConformance(SqlConformanceEnum.LENIENT);
    private static final int MAX_LISTED_TOKENS = 8;

    private final TokenCursor cursor;
    private final String normalizedText;
    private final @Nullable EmitClause emitClause;
    private final List<Token> tokensByLine = new ArrayList<>();

    QuerySyntax(SqlText text) {
        cursor = new TokenCursor(text.text(), text.offset());
        StringJoiner joiner = new StringJoiner("\n");
        var rewriter = new DialectRewriter(cursor);
        for (DialectRewriter.Line line : rewriter.normalizeTokens()) {
            joiner.add(line.text());
            line.text().lines().forEach(_ -> tokensByLine.add(line.token()));
        }
        if (tokensByLine.isEmpty()) {
            throw cursor.createSyntaxError("a query or an expression");
        }
        normalizedText = joiner.toString();
        emitClause = rewriter.getEmitClause();
    }

    @Nullable
    EmitClause getEmitClause() {
        return emitClause;
    }

    /** Parses a query that is part of others, and so cannot have EMIT CHANGES. */
    SqlNode parseQuery() {
        refuseEmitClause();
        return parseOutermostQuery();
    }

    SqlNode parseOutermostQuery() {
        try {
            return SqlParser.create(normalizedText, CONFIG).parseQuery();
        } catch (SqlParseException exception) {
            throw translateError(exception);
        }
    }

    SqlNode parseExpression() {
        refuseEmitClause();
        try {
            return SqlParser.create(normalizedText, CONFIG).parseExpression();
        } catch (SqlParseException exception) {
            throw translateError(exception);
        }
    }

    /** Returns the first token at {@code position}. */
    Token getToken(@Nullable SqlParserPos position) {
        return tokensByLine.get(position == null ? 0 : Math.clamp(position.getLineNum(), 1, tokensByLine.size()) - 1);
    }

    private void refuseEmitClause() {
        if (emitClause != null) {
            throw emitClause.createUnsupportedError(EmitClause.OUTERMOST_MESSAGE);
        }
    }

    private QueryException translateError(SqlParseException exception) {
        if (exception.getCause() instanceof StackOverflowError) {
            return getToken(null)
                    .createError(SqlState.PROGRAM_LIMIT_EXCEEDED, "query is nested too deeply; flatten it");
        }
        String message = Objects.requireNonNullElse(exception.getMessage(), "");
        Token token = message.startsWith("Encountered \"<EOF>\"") ? cursor.peekToken() : getToken(exception.getPos());
        Collection<String> expected = exception.getExpectedTokenNames();
        if (expected.isEmpty()) {
            boolean isLexical = message.startsWith("Lexical error");
            return cursor.createSyntaxError(token, isLexical ? "remove this character" : message);
        }
        return cursor.createSyntaxError(token, "expected " + describeTokens(expected));
    }

    private static String describeTokens(Collection<String> expected) {
        if (expected.contains("\"CASE\"")) {
            return "an expression";
        }
        if (expected.contains("<EOF>")) {
            return "an operator, a comma or the next clause";
        }
        if (expected.contains("\")\"")) {
            return "an operator, a comma or \")\"";
        }
        if (expected.contains("<IDENTIFIER>")) {
            return "a name; write a keyword in double quotes to use it as one";
        }
        return expected.size() <= MAX_LISTED_TOKENS ? String.join(" or ", expected) : "an operator or the next keyword";
    }
}
