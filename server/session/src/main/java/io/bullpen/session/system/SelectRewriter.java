package io.bullpen.session.system;

import io.bullpen.sql.SqlScript;
import io.bullpen.sql.lexer.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rewrites one SELECT for H2, which has neither lateral joins nor functions that return sets. */
final class SelectRewriter {
    private static final String[] SET_OPERATORS = {"union", "intersect", "except"};
    private static final String[] AGGREGATES = {
        "array_agg", "bool_and", "bool_or", "count", "max", "min", "string_agg", "sum"
    };
    private static final String[] SET_FUNCTIONS = {"unnest", "generate_subscripts", "_pg_expandarray"};

    private final boolean distinct;
    private final List<SyntaxNode> selectList;

    /** The FROM clause with its keyword, or nothing. */
    private final List<SyntaxNode> from;

    private final List<SyntaxNode> laterClauses;

    private SelectRewriter(List<SyntaxNode> nodes) {
        if (!nodes.getFirst().matches("select")) {
            throw nodes.getFirst().createUnsupportedError();
        }
        int fromEnd = SyntaxNode.findIndex(nodes, "where", "group", "having", "order", "limit", "offset");
        int fromStart = IntStream.range(1, fromEnd)
                .filter(index -> nodes.get(index).matches("from")
                        && !nodes.get(index - 1).matches("distinct"))
                .findFirst()
                .orElse(fromEnd);
        distinct = fromStart > 1 && nodes.get(1).matches("distinct");
        selectList = nodes.subList(distinct ? 2 : 1, fromStart);
        from = nodes.subList(fromStart, fromEnd);
        laterClauses = nodes.subList(fromEnd, nodes.size());
    }

    /** Rewrites a SELECT, or several with set operators between them. */
    static String rewriteQuery(List<SyntaxNode> nodes) {
        if (!nodes.isEmpty() && nodes.getFirst().matches("with")) {
            return rewriteWith(nodes);
        }
        boolean isCompound = SyntaxNode.findIndex(nodes, SET_OPERATORS) < nodes.size();
        int end = isCompound ? SyntaxNode.findIndex(nodes, "order", "limit", "offset") : nodes.size();
        StringJoiner sql = new StringJoiner(" ");
        int start = 0;
        while (start < end) {
            SyntaxNode first = nodes.get(start);
            if (first.matches(SET_OPERATORS) || first.matches("all")) {
                sql.add(first.token().value());
                start++;
            } else {
                int length = SyntaxNode.findIndex(nodes.subList(start, end), SET_OPERATORS);
                List<SyntaxNode> operand = nodes.subList(start, start + length);
                sql.add(
                        first.isSubquery()
                                ? ExpressionRewriter.rewriteNodes(operand)
                                : new SelectRewriter(operand).rewriteSelect());
                start += length;
            }
        }
        return sql.add(ExpressionRewriter.rewriteNodes(nodes.subList(end, nodes.size())))
                .toString();
    }

    /** Each common table is a separator, a name, AS and a subquery. */
    private static String rewriteWith(List<SyntaxNode> nodes) {
        StringJoiner tables = new StringJoiner(", ", "WITH ", " ");
        int start = 0;
        do {
            if (start + 4 >= nodes.size()
                    || !nodes.get(start + 2).matches("as")
                    || !nodes.get(start + 3).isSubquery()) {
                throw nodes.get(start).createUnsupportedError();
            }
            tables.add(formatName(nodes.get(start + 1)) + " AS ("
                    + rewriteQuery(nodes.get(start + 3).children()) + ")");
            start += 4;
        } while (nodes.get(start).matches(","));
        return tables + rewriteQuery(nodes.subList(start, nodes.size()));
    }

    private String rewriteFrom() {
        return from.isEmpty()
                ? ""
                : SyntaxNode.splitAtCommas(from.subList(1, from.size())).stream()
                        .map(SelectRewriter::rewriteFromItem)
                        .collect(Collectors.joining(", ", "FROM ", ""));
    }

    /** A call with an alias is a table whose one column has that name too. */
    private static String rewriteFromItem(List<SyntaxNode> item) {
        boolean hasAlias = item.size() == 3 || (item.size() == 4 && item.get(2).matches("as"));
        if (!hasAlias || !isCall(item.subList(0, 2)) || item.getFirst().matches(SET_FUNCTIONS)) {
            return ExpressionRewriter.rewriteNodes(item);
        }
        SyntaxNode function = item.getFirst();
        String rows = SqlFunctions.hasTemplate("from." + function.token().value())
                ? SqlFunctions.expandTemplate(
                        "from.",
                        function,
                        SyntaxNode.splitAtCommas(item.get(1).children()).stream()
                                .map(ExpressionRewriter::rewriteNodes)
                                .toList())
                : "SELECT " + ExpressionRewriter.rewriteNodes(item.subList(0, 2));
        return "(%s) %s(%2$s)".formatted(rows, formatName(item.getLast()));
    }

    private static String formatName(SyntaxNode name) {
        if (!name.token().isIdentifier()) {
            throw name.createUnsupportedError();
        }
        return SqlScript.quoteIdentifier(name.token().value());
    }

    private String rewriteSelect() {
        List<List<SyntaxNode>> items = SyntaxNode.splitAtCommas(selectList);
        if (isAlwaysEmpty()
                && items.stream()
                        .noneMatch(item -> item.isEmpty() || item.getLast().matches("*"))) {
            // Clients ask for policies, sequences and the like with expressions that H2 could not even compile.
            return items.stream()
                    .map(item -> "NULL AS " + SqlScript.quoteIdentifier(deriveName(item)))
                    .collect(Collectors.joining(", ", "SELECT ", " WHERE FALSE"));
        }
        String subscriptJoin = findArguments(selectList, SET_FUNCTIONS).stream()
                .map(arguments -> arguments.subList(0, SyntaxNode.findIndex(arguments, ",")))
                .map(array ->
                        "subscript$ <= CARDINALITY(" + ExpressionRewriter.rewriteNodes(requireColumn(array)) + ")")
                .reduce((left, right) -> left + " OR " + right)
                .map(condition -> "JOIN subscripts$ ON " + condition)
                .orElse("");
        return String.join(
                " ",
                distinct ? "SELECT DISTINCT" : "SELECT",
                items.stream().map(SelectRewriter::rewriteItem).collect(Collectors.joining(", ")),
                rewriteFrom(),
                subscriptJoin,
                ExpressionRewriter.rewriteNodes(laterClauses));
    }

    /** A computed array could have more elements than there are subscripts. */
    private static List<SyntaxNode> requireColumn(List<SyntaxNode> array) {
        for (SyntaxNode node : array) {
            if (!node.token().isIdentifier() && !node.matches(".")) {
                throw node.createUnsupportedError();
            }
        }
        return array;
    }

    /** Returns true if an operand of an inner join never has rows, and no aggregate turns that into one row. */
    private boolean isAlwaysEmpty() {
        boolean hasAggregates =
                !findArguments(selectList, AGGREGATES).isEmpty() || containsKeyword(laterClauses, "having");
        return (!hasAggregates || containsKeyword(laterClauses, "group"))
                && !containsKeyword(from, "right", "full")
                && IntStream.range(1, from.size()).anyMatch(index -> isInnerOperand(index) && isEmptyRelation(index));
    }

    private boolean isInnerOperand(int index) {
        return from.get(index - 1).matches("from", ",")
                || (from.get(index - 1).matches("join") && !from.get(index - 2).matches("left", "outer"));
    }

    private boolean isEmptyRelation(int index) {
        if (from.get(index).matches("unnest") && index + 1 < from.size()) {
            // No relation has storage options.
            List<SyntaxNode> argument = from.get(index + 1).children();
            return !argument.isEmpty() && requireColumn(argument).getLast().matches("reloptions");
        }
        return SystemSchema.isEmptyTable(from.get(index).token().value());
    }

    private static boolean containsKeyword(List<SyntaxNode> nodes, String... keywords) {
        return SyntaxNode.findIndex(nodes, keywords) < nodes.size();
    }

    /** Returns the argument list of each call of one of {@code functions}, except in subqueries. */
    private static List<List<SyntaxNode>> findArguments(List<SyntaxNode> nodes, String[] functions) {
        List<List<SyntaxNode>> calls = new ArrayList<>();
        for (int index = 0; index < nodes.size(); index++) {
            SyntaxNode node = nodes.get(index);
            if (node.matches("(") && index > 0 && nodes.get(index - 1).matches(functions)) {
                calls.add(node.children());
            } else if (!node.isSubquery()) {
                calls.addAll(findArguments(node.children(), functions));
            }
        }
        return calls;
    }

    private static String rewriteItem(List<SyntaxNode> item) {
        String sql = ExpressionRewriter.rewriteNodes(item);
        return isCall(item) || isCast(item) || isNiladicCall(item)
                ? sql + " AS " + SqlScript.quoteIdentifier(deriveName(item))
                : sql;
    }

    /** As in PostgreSQL, a call is named after its function, and a cast after its operand. */
    private static String deriveName(List<SyntaxNode> item) {
        List<SyntaxNode> operand = item;
        while (isCast(operand)) {
            operand = item.subList(0, operand.size() - 2);
        }
        Token name = (isCall(operand) ? operand.getFirst() : operand.getLast()).token();
        return name.isIdentifier() ? name.value() : "?column?";
    }

    private static boolean isCall(List<SyntaxNode> item) {
        return item.size() == 2 && item.getLast().matches("(");
    }

    private static boolean isNiladicCall(List<SyntaxNode> item) {
        return item.size() == 1
                && ExpressionRewriter.NILADIC_FUNCTIONS.contains(
                        item.getFirst().token().value());
    }

    private static boolean isCast(List<SyntaxNode> item) {
        return item.size() > 2 && item.get(item.size() - 2).matches("::");
    }
}
