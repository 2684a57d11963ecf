package io.bullpen.session.system;

import io.bullpen.data.SqlState;
import io.bullpen.sql.SqlScript;
import io.bullpen.sql.lexer.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** Rewrites a sequence of operands, operators and keywords for H2. It quotes every word that is not a listed keyword. */
final class ExpressionRewriter {
    /** The functions that are called without parentheses. */
    static final Set<String> NILADIC_FUNCTIONS =
            Set.of("current_catalog", "current_schema", "current_user", "session_user", "user");

    private static final Set<String> VERBATIM_TOKENS = Set.of("""
            all and any array as asc between by case cross desc distinct else end escape exists false filter first from
            group having ilike in inner is join last left like limit not null nulls offset on or order outer over
            partition right then true using when where , + - * / % = < > <= >= <> != ||""".split("\\s+", -1));
    private static final int MAX_SUFFIX_COUNT = 8;

    private final Deque<SyntaxNode> nodes;

    private ExpressionRewriter(List<SyntaxNode> nodes) {
        this.nodes = new ArrayDeque<>(nodes);
    }

    static String rewriteNodes(List<SyntaxNode> nodes) {
        return new ExpressionRewriter(nodes).readSequence();
    }

    private String readSequence() {
        List<String> parts = new ArrayList<>();
        while (!nodes.isEmpty()) {
            SyntaxNode node = nodes.pop();
            String value = node.token().value();
            if (node.matches("as")) {
                parts.add("as " + quoteName(readNodeAfter(node)));
            } else if (node.matches(value) && VERBATIM_TOKENS.contains(value)) {
                parts.add(isAt("::") ? readSuffixes(value) : value);
            } else if (node.matches(value) && value.contains("~") && !parts.isEmpty()) {
                parts.add(readMatch(node, parts));
            } else {
                parts.add(readOperand(node));
            }
            // A template can begin with a parenthesis, and H2 would take the preceding name for a function.
            if (parts.size() > 1
                    && parts.getLast().startsWith("(")
                    && !VERBATIM_TOKENS.contains(parts.get(parts.size() - 2))) {
                throw node.createUnsupportedError();
            }
        }
        return String.join(" ", parts);
    }

    /** Removes the left operand from {@code parts}. As in PostgreSQL, {@code ||} has the same precedence. */
    private String readMatch(SyntaxNode operator, List<String> parts) {
        String left = parts.removeLast();
        while (parts.size() > 1 && parts.getLast().equals("||")) {
            parts.removeLast();
            left = parts.removeLast() + " || " + left;
        }
        return SqlFunctions.expandTemplate("operator.", operator, List.of(left, readOperand(readNodeAfter(operator))));
    }

    private String readOperand(SyntaxNode node) {
        return readSuffixes(
                switch (node.token().kind()) {
                    case STRING -> SqlScript.quoteString(node.token().value());
                    case NUMBER -> node.token().value();
                    case WORD, QUOTED_IDENTIFIER -> readNameOrCall(node);
                    default -> rewriteBrackets(node);
                });
    }

    private String readNameOrCall(SyntaxNode name) {
        if (!isAt("(")) {
            return name.token().kind() == Token.Kind.WORD
                            && NILADIC_FUNCTIONS.contains(name.token().value())
                    ? SqlFunctions.expandTemplate("", name, List.of())
                    : quoteName(name);
        }
        List<SyntaxNode> arguments = nodes.pop().children();
        int typeIndex = SyntaxNode.findIndex(arguments, "as") + 1;
        if (name.matches("cast") && typeIndex == arguments.size() - 1) {
            return rewriteCast(rewriteNodes(arguments.subList(0, typeIndex - 1)), arguments.getLast());
        }
        return SqlFunctions.expandTemplate(
                "",
                name,
                SyntaxNode.splitAtCommas(arguments).stream()
                        .map(ExpressionRewriter::rewriteNodes)
                        .toList());
    }

    /** Applies the casts, field names and subscripts that follow {@code operand}. */
    private String readSuffixes(String operand) {
        String result = operand;
        for (int count = 0; count < MAX_SUFFIX_COUNT && isAt("::", ".", "["); count++) {
            SyntaxNode suffix = nodes.pop();
            if (suffix.matches("::")) {
                result = rewriteCast(result, readNodeAfter(suffix));
            } else if (suffix.matches(".")) {
                SyntaxNode field = readNodeAfter(suffix);
                result += "." + (field.matches("*") ? "*" : quoteName(field));
            } else {
                result += rewriteBrackets(suffix);
            }
        }
        return result;
    }

    private static String rewriteCast(String operand, SyntaxNode type) {
        boolean resolvesName = operand.matches("(?s)\\(*'.*")
                && SqlFunctions.hasTemplate("to_" + type.token().value());
        return SqlFunctions.expandTemplate(resolvesName ? "to_" : "cast.", type, List.of(operand));
    }

    private static String rewriteBrackets(SyntaxNode node) {
        if (!node.matches("(", "[")) {
            throw node.createUnsupportedError();
        }
        String content =
                node.isSubquery() ? SelectRewriter.rewriteQuery(node.children()) : rewriteNodes(node.children());
        return node.matches("(") ? "(" + content + ")" : "[" + content + "]";
    }

    /** Refuses a name before a parenthesis, which H2 would take for a function. */
    private String quoteName(SyntaxNode name) {
        if (!name.token().isIdentifier() || isAt("(")) {
            throw name.createUnsupportedError();
        }
        String value = name.token().value();
        return SqlScript.quoteIdentifier(
                value.equalsIgnoreCase("information_schema") ? SystemSchema.STANDARD_SCHEMA : value);
    }

    private boolean isAt(String... symbols) {
        return !nodes.isEmpty() && nodes.getFirst().matches(symbols);
    }

    private SyntaxNode readNodeAfter(SyntaxNode previous) {
        if (nodes.isEmpty()) {
            throw previous.token()
                    .createError(
                            SqlState.SYNTAX_ERROR,
                            "syntax error after \"%s\"; expected an operand"
                                    .formatted(previous.token().value()));
        }
        return nodes.pop();
    }
}
