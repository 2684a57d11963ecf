package io.bullpen.sql.binder;

import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.SortKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Accessors for Calcite's syntax tree. */
final class SqlNodes {
    private SqlNodes() {}

    static String getFunctionName(SqlCall call) {
        return call.getOperator().getName().toUpperCase(Locale.ROOT);
    }

    /** Returns true if {@code identifier} is {@code name}, with or without the only schema. */
    static boolean hasName(SqlIdentifier identifier, String name) {
        return identifier.names.equals(List.of(name)) || identifier.names.equals(List.of("public", name));
    }

    /** Returns the first operand of {@code node} if it is a call of one of {@code kinds}, and otherwise the node. */
    static SqlNode unwrapCall(SqlNode node, SqlKind... kinds) {
        return List.of(kinds).contains(node.getKind()) ? ((SqlCall) node).operand(0) : node;
    }

    /** Returns the operands of nested calls of {@code kind}. It does not recurse, because a chain may be long. */
    static List<SqlNode> flattenCalls(SqlNode root, SqlKind kind) {
        return flattenCalls(root, node -> node.getKind() == kind);
    }

    static List<SqlNode> flattenCalls(SqlNode root, Predicate<SqlNode> isNestedCall) {
        List<SqlNode> operands = new ArrayList<>();
        Deque<SqlNode> pending = new ArrayDeque<>(List.of(root));
        while (!pending.isEmpty()) {
            SqlNode node = pending.pop();
            if (isNestedCall.test(node)) {
                ((SqlCall) node).getOperandList().reversed().forEach(pending::push);
            } else {
                operands.add(node);
            }
        }
        return operands;
    }

    /** Returns the expression of an ORDER BY term. */
    static SqlNode unwrapSortTerm(SqlNode term) {
        return unwrapCall(unwrapCall(term, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST), SqlKind.DESCENDING);
    }

    /** Binds an ORDER BY term. As in Flink SQL, NULL is the lowest value by default. */
    static SortKey bindSortKey(SqlNode term, Function<SqlNode, Expression> binder) {
        SqlNode directed = unwrapCall(term, SqlKind.NULLS_FIRST, SqlKind.NULLS_LAST);
        boolean descending = directed.getKind() == SqlKind.DESCENDING;
        boolean nullsFirst =
                term.getKind() == SqlKind.NULLS_FIRST || (term.getKind() != SqlKind.NULLS_LAST && !descending);
        return new SortKey(binder.apply(unwrapSortTerm(term)), descending, nullsFirst);
    }

    /** Returns the subqueries that stand for a value in {@code expression}. It does not recurse, because a chain may be long. */
    static List<SqlNode> listScalarSubqueries(@Nullable SqlNode expression) {
        List<SqlNode> subqueries = new ArrayList<>();
        List<@Nullable SqlNode> pending = new ArrayList<>(Collections.singletonList(expression));
        while (!pending.isEmpty()) {
            switch (pending.removeLast()) {
                case SqlCall call when call.isA(SqlKind.QUERY) -> subqueries.add(call);
                case SqlCall call
                when Set.of(SqlKind.IN, SqlKind.NOT_IN, SqlKind.EXISTS, SqlKind.SOME, SqlKind.ALL)
                        .contains(call.getKind()) -> {}
                case SqlCall call -> pending.addAll(call.getOperandList());
                case SqlNodeList list -> pending.addAll(list);
                case null, default -> {}
            }
        }
        return subqueries;
    }
}
