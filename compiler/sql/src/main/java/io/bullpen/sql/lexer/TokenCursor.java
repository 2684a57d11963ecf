package io.bullpen.sql.lexer;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** Reads the tokens of one statement for a recursive-descent parser. Keywords are given in lower case. */
public final class TokenCursor {
    private static final int MAX_STATEMENT_LENGTH = 1 << 20;
    private static final int MAX_EXCERPT_LENGTH = 60;

    private final String text;
    private final int offset;
    private final List<Token> tokens = new ArrayList<>();
    private int index;

    /** Tokenizes {@code text}, which starts at index {@code offset} of its script. A final semicolon is dropped. */
    public TokenCursor(String text, int offset) {
        this(text, offset, MAX_STATEMENT_LENGTH);
    }

    public TokenCursor(String text, int offset, int maxLength) {
        if (text.length() > maxLength) {
            throw new QueryException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "statement has %d characters, and the limit is %d; load long lists into a reference table with COPY"
                            .formatted(text.length(), maxLength),
                    offset + 1);
        }
        this.text = text;
        this.offset = offset;
        Lexer lexer = new Lexer(text, offset);
        do {
            Token token = lexer.readToken();
            validateToken(token);
            tokens.add(token);
        } while (tokens.getLast().kind() != Token.Kind.END);
        if (peekToken(tokens.size() - 2).matches(";")) {
            tokens.remove(tokens.size() - 2);
        }
    }

    private static void validateToken(Token token) {
        if (token.kind() == Token.Kind.UNTERMINATED) {
            throw token.createError(
                    SqlState.SYNTAX_ERROR, "%s is not terminated; add its closing delimiter".formatted(token.value()));
        }
        if (token.kind() == Token.Kind.INVALID_ESCAPE) {
            throw token.createError(
                    SqlState.SYNTAX_ERROR,
                    "string has an unsupported escape; write a character beyond ASCII as itself or as \\uXXXX");
        }
        if (token.kind() == Token.Kind.QUOTED_IDENTIFIER && token.value().isEmpty()) {
            throw token.createError(SqlState.SYNTAX_ERROR, "quoted identifier is empty; write '' for an empty string");
        }
    }

    public Token peekToken() {
        return peekToken(0);
    }

    /** Returns the token {@code distance} after the next one, or END if there is none. */
    public Token peekToken(int distance) {
        int target = index + distance;
        return target >= 0 && target < tokens.size() ? tokens.get(target) : tokens.getLast();
    }

    public Token readToken() {
        return isAtEnd() ? peekToken() : tokens.get(index++);
    }

    /** Reads a token of {@code kind}, which an error message calls {@code description}. */
    public Token readToken(Token.Kind kind, String description) {
        if (peekToken().kind() != kind) {
            throw createSyntaxError(description);
        }
        return readToken();
    }

    public boolean isAtEnd() {
        return peekToken().kind() == Token.Kind.END;
    }

    /** Consumes the sequence {@code keywords} if all of it is next. */
    public boolean tryConsume(String... keywords) {
        for (int distance = 0; distance < keywords.length; distance++) {
            if (!peekToken(distance).matches(keywords[distance])) {
                return false;
            }
        }
        index += keywords.length;
        return true;
    }

    public void expectTokens(String... keywords) {
        for (String keyword : keywords) {
            if (!tryConsume(keyword)) {
                throw createSyntaxError('"' + keyword.toUpperCase(Locale.ROOT) + '"');
            }
        }
    }

    public Token readIdentifier(String description) {
        if (!peekToken().isIdentifier()) {
            throw createSyntaxError(description);
        }
        return readToken();
    }

    public int readInteger(String description, int minimum, int maximum) {
        return parseInteger(readToken(Token.Kind.NUMBER, description), description, minimum, maximum);
    }

    /** Returns the value of {@code token}, which must be an integer in the inclusive range. */
    public static int parseInteger(Token token, String description, int minimum, int maximum) {
        long value = token.value().matches("[0-9]{1,10}") ? Long.parseLong(token.value()) : Long.MIN_VALUE;
        if (value < minimum || value > maximum) {
            throw token.createError(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "%s is %s; use an integer from %d to %d".formatted(description, token.value(), minimum, maximum));
        }
        return (int) value;
    }

    /** Reads one or more comma-separated elements in parentheses. */
    public <T> List<T> readList(Supplier<T> elementReader) {
        List<T> elements = new ArrayList<>();
        forEachElement(() -> elements.add(elementReader.get()));
        return List.copyOf(elements);
    }

    /** Calls {@code elementReader} for each comma-separated element in parentheses. */
    public void forEachElement(Runnable elementReader) {
        expectTokens("(");
        do {
            elementReader.run();
        } while (tryConsume(","));
        if (!tryConsume(")")) {
            throw createSyntaxError("\",\" or \")\"");
        }
    }

    /** Returns the source text from the start of {@code first} to the end of {@code last}. */
    public String getText(Token first, Token last) {
        return text.substring(first.start() - offset, last.end() - offset);
    }

    /** Creates an error at the next token. */
    public QueryException createSyntaxError(String expected) {
        return createSyntaxError(peekToken(), "expected " + expected);
    }

    public QueryException createSyntaxError(Token token, String correction) {
        String source = getText(token, token);
        String location = token.kind() == Token.Kind.END
                ? "end of input"
                : '"' + source.substring(0, Math.min(source.length(), MAX_EXCERPT_LENGTH)) + '"';
        return token.createError(SqlState.SYNTAX_ERROR, "syntax error at %s; %s".formatted(location, correction));
    }
}
