package io.bullpen.sql.lexer;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;

/**
 * A lexical unit. {@code start} and {@code end} are 0-based indexes in the script, and {@code end} is exclusive.
 *
 * @param value a word in lower case, the content of a quoted token, or else the token's text
 */
public record Token(Kind kind, String value, int start, int end) {
    /** The lexical categories. */
    public enum Kind {
        WORD,
        QUOTED_IDENTIFIER,
        STRING,
        NUMBER,
        /** A placeholder such as {@code $1}. */
        PARAMETER,
        /** An operator or a punctuation character. */
        SYMBOL,
        /** A quoted token or comment that is still open at the end of the text. */
        UNTERMINATED,
        /** An {@code E'...'} string with an escape that does not denote one character. */
        INVALID_ESCAPE,
        END
    }

    /** Returns true if this is the lower-case keyword or the symbol {@code text}. */
    public boolean matches(String text) {
        return (kind == Kind.WORD || kind == Kind.SYMBOL) && value.equals(text);
    }

    public boolean isIdentifier() {
        return kind == Kind.WORD || kind == Kind.QUOTED_IDENTIFIER;
    }

    public QueryException createError(SqlState state, String message) {
        return new QueryException(state, message, Math.max(start + 1, 0));
    }
}
