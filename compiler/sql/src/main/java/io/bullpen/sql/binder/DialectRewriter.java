package io.bullpen.sql.binder;

import io.bullpen.data.SqlState;
import io.bullpen.data.SqlType;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.lexer.Intervals;
import io.bullpen.sql.lexer.ReservedWords;
import io.bullpen.sql.lexer.Timestamps;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import io.bullpen.sql.lexer.TypeParser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a query into the standard SQL that Calcite parses, with one token per line, so that a line number in
 * Calcite's output identifies the original token.
 *
 * <p>It quotes every word that is not one of our keywords, which frees the hundreds that Calcite reserves, such as
 * {@code open} and {@code value}. Type names become quoted identifiers, {@code x::t} becomes a CAST, and an interval
 * becomes a call of {@link #INTERVAL_FUNCTION} on its nanoseconds. {@code DISTINCT ON (keys)} becomes a first select
 * item that calls {@link #DISTINCT_ON_FUNCTION}. The keywords of an ASOF join get the token ASOF, and its TOLERANCE becomes
 * an equality with {@link #TOLERANCE_NAME} in its condition. {@code IGNORE NULLS} within a call moves after it.
 */
final class DialectRewriter {
    static final String INTERVAL_FUNCTION = "$interval";
    static final String DISTINCT_ON_FUNCTION = "$distinct_on";
    static final String TOLERANCE_NAME = "$tolerance";

    private static final int MAX_NESTING_DEPTH = 100;
    private static final int MAX_NUMBER_LENGTH = 100;

    /** Calcite's time to parse a run of operators grows with the square of its length. */
    private static final int MAX_RUN_LENGTH = 10_000;

    private static final Set<String> TIME_TYPES = Set.of("date", "timestamp", "timestamptz");
    private static final Set<String> LITERAL_KEYWORDS = Set.of("false", "null", "true", "unknown");
    private static final Set<String> KEYWORD_PAIRS = splitList("""
            cast (, ceil (, ceiling (, extract (, filter (, floor (, substring (, trim (, unnest (, ( both,
            ( leading, ( trailing, as of, current row, fetch first, fetch next, for system_time, ignore nulls,
            nulls first, nulls last, partition by, respect nulls, row only, rows only, unbounded following,
            unbounded preceding, within group""");

    /** A line of output, and the token that it stands for. */
    record Line(String text, Token token) {}

    /** An open parenthesis or CASE, with the state to restore at its end. */
    private record Bracket(Token predecessor, boolean isWindow, int operandStart, int runLength) {}

    private final TokenCursor cursor;
    private final ImplicitAliases implicitAliases;
    private final List<Line> lines = new ArrayList<>();
    private final Deque<Bracket> brackets = new ArrayDeque<>();

    /** The index of the first line of the latest operand. */
    private int operandStart;

    /** The count of lines at the end of the latest operand. */
    private int operandEnd = -1;

    /** The count of tokens at the current nesting depth since the last comma. */
    private int runLength;

    private @Nullable EmitClause emitClause;

    DialectRewriter(TokenCursor cursor) {
        this.cursor = cursor;
        implicitAliases = new ImplicitAliases(cursor);
    }

    List<Line> normalizeTokens() {
        while (!cursor.isAtEnd()) {
            Token previous = cursor.peekToken(-1);
            Token token = cursor.readToken();
            runLength = token.matches(",") ? 0 : runLength + 1;
            requireLimit(token, runLength, MAX_RUN_LENGTH, "tokens between commas; use IN for a list of values");
            switch (token.kind()) {
                case WORD -> normalizeWord(previous, token);
                case QUOTED_IDENTIFIER -> appendIdentifier(previous, token);
                case STRING -> {
                    if (followsOperand()) {
                        throw cursor.createSyntaxError(
                                token,
                                "write CAST('text' AS type) for a typed literal, || to join strings, or AS before an alias");
                    }
                    appendOperand(SqlScript.quoteString(token.value()), token);
                }
                case SYMBOL -> {
                    String bitOperator = BitOperators.tryRewrite(token, cursor, followsOperand());
                    if (bitOperator == null) {
                        normalizeSymbol(previous, token);
                    } else {
                        lines.add(new Line(bitOperator, token));
                    }
                }
                case NUMBER -> {
                    requireLimit(token, token.value().length(), MAX_NUMBER_LENGTH, "digits in a number; round it");
                    appendOperand(token.value(), token);
                }
                default -> throw cursor.createSyntaxError(token, "bind a value to the parameter");
            }
        }
        return lines;
    }

    /** Returns the clause that {@link #normalizeTokens} has removed, if any. */
    @Nullable
    EmitClause getEmitClause() {
        return emitClause;
    }

    private void normalizeWord(Token previous, Token word) {
        if (word.matches("timestamp")) {
            skipTimeZoneClause();
        }
        Token next = cursor.peekToken();
        boolean precedesString = next.kind() == Token.Kind.STRING;
        boolean precedesNegatedString = next.matches("-") && cursor.peekToken(1).kind() == Token.Kind.STRING;
        if (word.matches("interval") && (precedesString || precedesNegatedString || next.kind() == Token.Kind.NUMBER)) {
            appendOperand('"' + INTERVAL_FUNCTION + "\"(" + Intervals.readInterval(cursor) + ")", word);
        } else if (precedesString && word.matches("time")) {
            Long nanos = Timestamps.tryParseTime(cursor.readToken().value());
            SqlType type = nanos == null ? null : Timestamps.findTimeType(nanos);
            if (type == null) {
                throw next.createError(
                        SqlState.INVALID_DATETIME_FORMAT,
                        "'%s' is not a time of day in microseconds; use the form '09:30:00.250'"
                                .formatted(next.value()));
            }
            appendOperand("CAST(%s AS \"%s\")".formatted(SqlScript.quoteString(next.value()), type), word);
        } else if (precedesString && TIME_TYPES.contains(word.value())) {
            long nanos = Timestamps.parseTimestamp(cursor.readToken());
            if (word.matches("date") && next.value().contains(":")) {
                throw cursor.createSyntaxError(next, "a DATE has no time of day; remove it, or write TIMESTAMP");
            }
            SqlType type =
                    word.matches("date") ? SqlType.DATE : SqlType.ofTimestamp(Timestamps.computePrecision(nanos));
            appendOperand("CAST(%s AS \"%s\")".formatted(SqlScript.quoteString(next.value()), type), word);
        } else if (word.matches("distinct") && previous.matches("select") && cursor.tryConsume("on")) {
            lines.add(new Line(SqlScript.quoteIdentifier(DISTINCT_ON_FUNCTION), word));
            cursor.expectTokens("(");
            normalizeSymbol(
                    new Token(Token.Kind.WORD, DISTINCT_ON_FUNCTION, word.start(), next.end()), cursor.peekToken(-1));
        } else if (word.matches("asof")
                && !previous.matches("as")
                && !previous.matches(".")
                && Stream.of("join", "left", "inner").anyMatch(next::matches)) {
            while (Stream.of("join", "left", "inner", "outer").anyMatch(cursor.peekToken()::matches)) {
                lines.add(new Line(cursor.readToken().value(), word));
            }
        } else if (word.matches("emit") && followsOperand() && next.matches("changes")) {
            if (!brackets.isEmpty() || emitClause != null) {
                throw word.createError(SqlState.FEATURE_NOT_SUPPORTED, EmitClause.OUTERMOST_MESSAGE);
            }
            emitClause = EmitClause.readFrom(cursor, word);
        } else if (word.matches("tolerance") && followsOperand() && next.matches("interval")) {
            lines.add(new Line("AND " + SqlScript.quoteIdentifier(TOLERANCE_NAME) + " =", word));
        } else if ((word.matches("ignore") || word.matches("respect")) && cursor.tryConsume("nulls", ")")) {
            normalizeSymbol(next, cursor.peekToken(-1));
            lines.add(new Line(word.value() + " nulls", word));
        } else if (word.matches("as") && isInCall("try_cast")) {
            lines.add(new Line(", " + readTypeName(), word));
        } else if (word.matches("in") && isInCall("position")) {
            // Calcite's own syntax for POSITION allows no operator in the first argument.
            lines.add(new Line(",", word));
        } else if (!isKeyword(previous, word, next)) {
            implicitAliases.validateName(followsOperand());
            appendIdentifier(previous, word);
        } else if (LITERAL_KEYWORDS.contains(word.value())) {
            appendOperand(word.value(), word);
        } else {
            normalizeSymbol(previous, word);
            if (word.matches("limit") || word.matches("offset") || previous.matches("fetch")) {
                normalizeRowCount();
            }
        }
    }

    /** Every timestamp is an instant, so the clause does not change the value of a literal. */
    private void skipTimeZoneClause() {
        if (cursor.peekToken(3).kind() == Token.Kind.STRING && !cursor.tryConsume("with", "time", "zone")) {
            cursor.tryConsume("without", "time", "zone");
        }
    }

    private boolean followsOperand() {
        return operandEnd == lines.size();
    }

    private boolean isKeyword(Token previous, Token word, Token next) {
        if (isKeywordPair(previous, word) || isKeywordPair(word, next)) {
            return true;
        }
        if (previous.matches(".") || previous.matches("as") || next.matches("=>")) {
            return false;
        }
        return switch (word.value()) {
            case "left", "right" -> !next.matches("(");
            case "for" -> isInCall("substring");
            case "to" -> isInCall("floor");
            case "rows", "range" ->
                (!brackets.isEmpty() && brackets.getFirst().isWindow())
                        || cursor.peekToken(-3).matches("offset");
            default -> ReservedWords.contains(word.value());
        };
    }

    private static boolean isKeywordPair(Token first, Token second) {
        return first.matches(first.value())
                && second.matches(second.value())
                && KEYWORD_PAIRS.contains(first.value() + " " + second.value());
    }

    private boolean isInCall(String function) {
        return !brackets.isEmpty() && brackets.getFirst().predecessor().matches(function);
    }

    /** Appends a symbol or a keyword. */
    private void normalizeSymbol(Token previous, Token token) {
        if (followsOperand() && operandStart > 0) {
            BitOperators.refuseAmbiguity(lines.get(operandStart - 1).token(), token);
        }
        if (token.matches("::")) {
            if (!followsOperand()) {
                throw cursor.createSyntaxError(token, "expected an expression");
            }
            lines.add(operandStart, new Line("CAST(", lines.get(operandStart).token()));
            lines.add(new Line("AS " + readTypeName() + ")", token));
            operandEnd = lines.size();
            return;
        }
        if (token.matches(")") && isInCall(DISTINCT_ON_FUNCTION)) {
            brackets.pop();
            lines.add(new Line("),", token));
            return;
        }
        if (token.matches("(") || token.matches("case")) {
            openBracket(previous, token);
        } else if ((token.matches(")") || token.matches("end")) && !brackets.isEmpty()) {
            Bracket bracket = brackets.pop();
            operandStart = bracket.operandStart();
            operandEnd = lines.size() + 1;
            runLength = bracket.runLength();
        }
        boolean precedesType = token.matches("as") && isInCall("cast");
        lines.add(new Line(precedesType ? "AS " + readTypeName() : token.value(), token));
    }

    /** Reads the type of a cast, and returns its tokens as one quoted identifier. */
    private String readTypeName() {
        Token first = cursor.peekToken();
        var _ = TypeParser.readCastTarget(cursor);
        Deque<String> words = new ArrayDeque<>();
        for (int distance = -1; !cursor.peekToken(distance + 1).equals(first); distance--) {
            words.push(cursor.peekToken(distance).value());
        }
        return SqlScript.quoteIdentifier(String.join(" ", words));
    }

    private void openBracket(Token previous, Token token) {
        boolean followsName =
                !lines.isEmpty() && (lines.getLast().text().startsWith("\"") || isKeywordPair(previous, token));
        int start = followsName ? lines.size() - 1 : lines.size();
        boolean continuesOperand = previous.matches("over") || previous.matches("filter") || previous.matches("group");
        boolean isSubquery =
                cursor.peekToken().matches("select") || cursor.peekToken().matches("with");
        boolean isWindow = previous.matches("over") || (previous.matches("as") && !isSubquery);
        brackets.push(new Bracket(previous, isWindow, continuesOperand ? operandStart : start, runLength));
        runLength = 0;
        requireLimit(token, brackets.size(), MAX_NESTING_DEPTH, "levels of nesting; flatten it");
    }

    private void appendIdentifier(Token previous, Token token) {
        if (!previous.matches(".") && !previous.matches("over")) {
            operandStart = lines.size();
        }
        lines.add(new Line(SqlScript.quoteIdentifier(token.value()), token));
        operandEnd = lines.size();
    }

    /** Calcite takes only a number as a row count, but a bound parameter may be {@code '5'} or {@code ('5'::int4)}. */
    private void normalizeRowCount() {
        boolean parenthesized = cursor.peekToken().matches("(");
        Token count = cursor.peekToken(parenthesized ? 1 : 0);
        if (count.isIdentifier() || !count.value().matches("[0-9]{1,18}") || count.kind() == Token.Kind.PARAMETER) {
            return;
        }
        cursor.tryConsume("(");
        appendOperand(cursor.readToken().value(), count);
        if (cursor.tryConsume("::")) {
            cursor.readIdentifier("an integer type");
        }
        if (parenthesized) {
            cursor.expectTokens(")");
        }
    }

    private void appendOperand(String text, Token token) {
        operandStart = lines.size();
        lines.add(new Line(text, token));
        operandEnd = lines.size();
    }

    private static void requireLimit(Token token, int count, int limit, String description) {
        if (count > limit) {
            throw token.createError(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "query has more than " + limit + " " + description);
        }
    }

    private static Set<String> splitList(String text) {
        return Set.of(text.split(",\\s+", -1));
    }
}
