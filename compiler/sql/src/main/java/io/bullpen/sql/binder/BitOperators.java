package io.bullpen.sql.binder;

import io.bullpen.data.SqlState;
import io.bullpen.sql.lexer.Token;
import io.bullpen.sql.lexer.TokenCursor;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's bit operators, which bind equally, between arithmetic and comparisons. Calcite parses only {@code <<} like that, so
 * {@code a & b} becomes {@code a << "BITAND" << b}. The prefix {@code ~a} becomes {@code "$bitnot" * a}.
 */
final class BitOperators {
    private static final Map<String, String> FUNCTIONS_BY_SYMBOL =
            Map.of("&", "BITAND", "|", "BITOR", "#", "BITXOR", "<<", "SHIFTLEFT", ">>", "SHIFTRIGHT");
    private static final String NOT_MARKER = "$bitnot";

    record Operation(String function, List<SqlNode> operands) {}

    private BitOperators() {}

    /** Returns the text for the operator that begins with {@code token}, which {@code cursor} has just passed, or else null. */
    static @Nullable String tryRewrite(Token token, TokenCursor cursor, boolean followsOperand) {
        Token next = cursor.peekToken();
        if (!followsOperand) {
            refuseAmbiguity(token, cursor.peekToken(-2));
            refuseAmbiguity(token, next);
            return token.matches("~") ? '"' + NOT_MARKER + "\" *" : null;
        }
        boolean isShift = (token.matches("<") || token.matches(">"))
                && next.start() == token.end()
                && cursor.tryConsume(token.value());
        String function = FUNCTIONS_BY_SYMBOL.get(token.value().repeat(isShift ? 2 : 1));
        return function == null ? null : "<< \"" + function + "\" <<";
    }

    /** PostgreSQL reads {@code ~a + 1} as {@code ~(a + 1)}, and most other languages do not. */
    static void refuseAmbiguity(Token prefix, Token neighbor) {
        if (prefix.matches("~") && Stream.of("+", "-", "*", "/", "%", "~", "||").anyMatch(neighbor::matches)) {
            throw prefix.createError(
                    SqlState.SYNTAX_ERROR, "~ is ambiguous beside %s; add parentheses".formatted(neighbor.value()));
        }
    }

    static @Nullable Operation findOperation(SqlCall call) {
        if (call.getKind() == SqlKind.TIMES
                && call.operand(0) instanceof SqlIdentifier marker
                && SqlNodes.hasName(marker, NOT_MARKER)) {
            return new Operation("BITNOT", List.of(call.<SqlNode>operand(1)));
        }
        if (call.getOperator().getName().equals("<<")
                && call.operand(0) instanceof SqlCall left
                && left.getOperator().getName().equals("<<")) {
            return new Operation(left.operand(1).toString(), List.of(left.operand(0), call.operand(1)));
        }
        return null;
    }
}
