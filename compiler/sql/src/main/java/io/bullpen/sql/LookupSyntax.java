package io.bullpen.sql;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlType;
import io.bullpen.sql.lexer.ReservedWords;
import io.bullpen.sql.lexer.Timestamps;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A {@code SELECT} of plain columns by equalities, which an index may answer without a plan:
 *
 * <pre>
 * SELECT { * | column [AS alias] }, ... FROM name [[AS] alias] WHERE column { = operand | IN (operand, ...) } [AND ...] [LIMIT n]
 * </pre>
 *
 * @param items null stands for {@code *}
 * @param limit {@code Integer.MAX_VALUE} if there is none
 */
public record LookupSyntax(
        List<@Nullable Item> items, String relation, Map<String, List<Operand>> operandsByColumn, int limit) {
    private static final int MAX_LENGTH = 4 << 10;
    private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,18}");

    /** A selected column, and its name in the result. */
    public record Item(String column, String name) {}

    /** A parameter or a literal. */
    public record Operand(Kind kind, String text) {
        /** The forms of an operand. A {@code NUMBER} is an integer. */
        public enum Kind {
            PARAMETER,
            NULL,
            STRING,
            NUMBER,
            BOOLEAN,
            TIME
        }

        /** Returns the operand that is all of {@code literal}, or null. */
        public static @Nullable Operand tryParse(String literal) {
            TokenCursor cursor = new TokenCursor(literal, 0, Integer.MAX_VALUE);
            Operand operand = tryRead(cursor);
            return cursor.isAtEnd() ? operand : null;
        }

        /** Returns the 1-based number of a parameter. */
        public int getParameterNumber() {
            return Integer.parseInt(text);
        }

        /** Returns the boxed value that a column of {@code type} must have to equal this literal, or null if only the binder can tell. */
        public @Nullable Object convertValue(SqlType type) {
            return switch (type.kind()) {
                case VARCHAR -> kind == Kind.STRING ? text : null;
                case INT, BIGINT ->
                    kind == Kind.NUMBER
                                    || (kind == Kind.STRING
                                            && INTEGER.matcher(text).matches())
                            ? Long.valueOf(text)
                            : null;
                case BOOLEAN -> kind == Kind.BOOLEAN ? Boolean.valueOf(text) : null;
                case TIMESTAMP -> kind == Kind.TIME && !type.isTime() ? Timestamps.tryParseTimestamp(text) : null;
                case DECIMAL, DOUBLE, INTERVAL -> null;
            };
        }

        private static @Nullable Operand tryRead(TokenCursor cursor) {
            String sign = cursor.tryConsume("-") ? "-" : "";
            Token token = cursor.readToken();
            if (token.kind() == Token.Kind.NUMBER || !sign.isEmpty()) {
                return token.kind() == Token.Kind.NUMBER
                                && INTEGER.matcher(token.value()).matches()
                        ? new Operand(Kind.NUMBER, sign + token.value())
                        : null;
            }
            Token next = cursor.peekToken();
            if (next.kind() == Token.Kind.STRING
                    && (token.matches("timestamp")
                            || (token.matches("date") && !next.value().contains(":")))) {
                return new Operand(Kind.TIME, cursor.readToken().value());
            }
            return switch (token.kind()) {
                case PARAMETER -> new Operand(Kind.PARAMETER, Integer.toString(SqlScript.parseParameterNumber(token)));
                case STRING -> new Operand(Kind.STRING, token.value());
                case WORD ->
                    switch (token.value()) {
                        case "null" -> new Operand(Kind.NULL, "");
                        case "true", "false" -> new Operand(Kind.BOOLEAN, token.value());
                        default -> null;
                    };
                default -> null;
            };
        }
    }

    /** Returns null if {@code sql} has any other form, or an error. */
    public static @Nullable LookupSyntax tryParse(String sql) {
        try {
            return sql.length() > MAX_LENGTH ? null : new Parser(new TokenCursor(sql, 0)).tryReadLookup();
        } catch (QueryException _) {
            return null;
        }
    }

    private static final class Parser {
        private final TokenCursor cursor;
        private final Set<String> qualifiers = new HashSet<>();
        private boolean failed;

        Parser(TokenCursor cursor) {
            this.cursor = cursor;
        }

        @Nullable
        LookupSyntax tryReadLookup() {
            if (!cursor.tryConsume("select")) {
                return null;
            }
            List<@Nullable Item> items = new ArrayList<>();
            do {
                items.add(readItem());
            } while (cursor.tryConsume(","));
            failed |= !cursor.tryConsume("from");
            cursor.tryConsume("public", ".");
            String relation = readName();
            boolean hasAlias = cursor.tryConsume("as") || !cursor.peekToken().matches("where");
            String alias = hasAlias ? readName() : relation;
            failed |= !cursor.tryConsume("where");
            Map<String, List<Operand>> operandsByColumn = new HashMap<>();
            do {
                skipQualifier();
                failed |= operandsByColumn.put(readName(), readOperands()) != null;
            } while (cursor.tryConsume("and"));
            int limit = cursor.tryConsume("limit")
                    ? cursor.readInteger("the row count", 0, Integer.MAX_VALUE)
                    : Integer.MAX_VALUE;
            qualifiers.remove(alias);
            return failed || !qualifiers.isEmpty() || !cursor.isAtEnd()
                    ? null
                    : new LookupSyntax(items, relation, operandsByColumn, limit);
        }

        private @Nullable Item readItem() {
            skipQualifier();
            if (cursor.tryConsume("*")) {
                return null;
            }
            String column = readName();
            return new Item(column, cursor.tryConsume("as") ? readName() : column);
        }

        private List<Operand> readOperands() {
            List<Operand> operands = new ArrayList<>();
            boolean isList = cursor.tryConsume("in", "(");
            failed |= !isList && !cursor.tryConsume("=");
            do {
                Optional.ofNullable(Operand.tryRead(cursor)).ifPresentOrElse(operands::add, () -> failed = true);
            } while (isList && cursor.tryConsume(","));
            failed |= isList && !cursor.tryConsume(")");
            return operands;
        }

        private void skipQualifier() {
            if (cursor.peekToken(1).matches(".")) {
                qualifiers.add(readName());
                cursor.readToken();
            }
        }

        private String readName() {
            Token token = cursor.readToken();
            failed |=
                    !token.isIdentifier() || (token.kind() == Token.Kind.WORD && ReservedWords.contains(token.value()));
            return token.value();
        }
    }
}
