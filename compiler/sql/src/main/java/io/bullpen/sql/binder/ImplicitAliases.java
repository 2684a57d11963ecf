package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/**
 * Refuses the syntax of other dialects that would parse as an alias. Few words are reserved and AS is optional, so
 * {@code a ANTI JOIN b} would be an inner join in which {@code a} is named {@code anti}.
 */
final class ImplicitAliases {
    private static final Set<String> JOIN_KEYWORDS =
            Set.of("cross", "full", "inner", "join", "left", "natural", "outer", "right");
    private static final Set<String> JOIN_MODIFIERS = splitWords("""
            anti any array asof broadcast exception exclusion global hash horizon interval last local lookup loop lt
            merge nearest only paste positional remote semi shuffle splice straight temporal""");
    private static final Set<String> PATTERN_OPERATORS = Set.of("regexp", "rlike", "similar");
    private static final Set<String> TABLE_CLAUSES = splitWords("""
            changes cluster connect distribute emit final holdlock into match_condition match_recognize minus nolock
            pivot prewhere sample settings straight_join tablesample unpivot""");

    private final TokenCursor cursor;

    /** The names that precede a dot. Such a word is evidently meant as an alias. */
    private final Set<String> qualifiers = new HashSet<>();

    /** Creates a validator for the tokens that remain in {@code cursor}. */
    ImplicitAliases(TokenCursor cursor) {
        this.cursor = cursor;
        for (int distance = 0; cursor.peekToken(distance).kind() != Token.Kind.END; distance++) {
            if (cursor.peekToken(distance + 1).matches(".")) {
                qualifiers.add(cursor.peekToken(distance).value());
            }
        }
    }

    /** Validates the cursor's latest token, which is an unquoted word that is about to become an identifier. */
    void validateName(boolean followsOperand) {
        Token previous = cursor.peekToken(-2);
        Token word = cursor.peekToken(-1);
        Token next = cursor.peekToken();
        if (previous.kind() == Token.Kind.NUMBER && previous.end() == word.start()) {
            throw cursor.createSyntaxError(
                    word,
                    "write a number in decimal digits without a suffix or separators, and a space before an alias");
        }
        if (followsOperand && (word.matches("isnull") || word.matches("notnull"))) {
            throw createUnsupportedError(word, "use IS NULL or IS NOT NULL");
        }
        if (followsOperand && word.matches("at") && next.matches("time")) {
            throw createUnsupportedError(word, "use FROM_UTC_TIMESTAMP(time, 'zone')");
        }
        if ((followsOperand || previous.matches("not"))
                && isAmong(word, PATTERN_OPERATORS)
                && (next.matches("to") || next.kind() == Token.Kind.STRING)) {
            throw createUnsupportedError(word, "use REGEXP_LIKE(string, pattern)");
        }
        boolean endsSelectItem = next.matches(",") || next.matches("from");
        if (endsSelectItem || qualifiers.contains(word.value())) {
            return;
        }
        boolean modifiesJoin = previous.matches("as")
                ? isAmong(word, JOIN_KEYWORDS)
                : isAmong(word, JOIN_MODIFIERS)
                        && (followsOperand || (isAmong(previous, JOIN_KEYWORDS) && !previous.matches("join")));
        if (modifiesJoin && isAmong(next, JOIN_KEYWORDS)) {
            throw createUnsupportedError(word, "use JOIN or LEFT JOIN, with ON or USING");
        }
        if (followsOperand && isAmong(word, TABLE_CLAUSES)) {
            throw createUnsupportedError(word, "remove the clause");
        }
    }

    private static boolean isAmong(Token token, Set<String> words) {
        return token.kind() == Token.Kind.WORD && words.contains(token.value());
    }

    private static QueryException createUnsupportedError(Token word, String correction) {
        return word.createError(
                SqlState.FEATURE_NOT_SUPPORTED,
                "%s is not supported here; %s, or write \"%s\" in double quotes if it is an alias"
                        .formatted(word.value().toUpperCase(Locale.ROOT), correction, word.value()));
    }

    private static Set<String> splitWords(String text) {
        return Set.of(text.split("\\s+", -1));
    }
}
