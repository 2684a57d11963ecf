package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/** Binds the ORDER BY of a SELECT that runs once. A term that its result columns cannot express becomes a further column. */
final class OrderByBinder {
    private final BindingContext context;
    private final SqlNodeList terms;
    private final SqlNode query;
    private final List<NamedExpression> columns;
    private final ExpressionBinder binder;
    private final List<SqlNode> missingTerms = new ArrayList<>();

    OrderByBinder(BindingContext context, SqlOrderBy ordered, LogicalPlan plan) {
        this.context = context;
        terms = ordered.orderList;
        terms.stream().map(SqlNodes::unwrapSortTerm).forEach(context::markSortTerm);
        query = ordered.query instanceof SqlWith with ? with.body : ordered.query;
        columns = plan.root().columns();
        binder = new ExpressionBinder(context, NameScope.declareColumns(context, "", plan.columns()));
    }

    /**
     * Appends those terms to the select list. Returns true if there are any, so that the query must be bound again.
     *
     * @param queryBinder binds the query with its current select list
     */
    boolean selectMissingTerms(Supplier<LogicalPlan> queryBinder) {
        if (!(query instanceof SqlSelect select) || select.isDistinct()) {
            return false;
        }
        terms.stream()
                .map(SqlNodes::unwrapSortTerm)
                .filter(term -> isMissing(term) || needsShadowedColumn(select, term, queryBinder))
                .forEach(missingTerms::add);
        appendItems(select, missingTerms);
        return !missingTerms.isEmpty();
    }

    /** Restores the select list, because each use of a common table expression binds it again. */
    void removeMissingTerms() {
        if (query instanceof SqlSelect select) {
            SqlNodeList items = select.getSelectList();
            select.setSelectList(
                    new SqlNodeList(items.subList(0, items.size() - missingTerms.size()), items.getParserPosition()));
        }
    }

    /** As in PostgreSQL, a name within an expression means an input column before it means an alias. */
    private static boolean needsShadowedColumn(SqlSelect select, SqlNode term, Supplier<LogicalPlan> queryBinder) {
        SqlNodeList items = select.getSelectList();
        if (!(term instanceof SqlCall) || !containsAlias(term, items)) {
            return false;
        }
        appendItems(select, List.of(term));
        try {
            var _ = queryBinder.get();
            return true;
        } catch (QueryException _) {
            return false;
        } finally {
            select.setSelectList(items);
        }
    }

    private static boolean containsAlias(@Nullable SqlNode node, SqlNodeList items) {
        return switch (node) {
            case SqlIdentifier name ->
                items.stream()
                        .anyMatch(item -> item.getKind() == SqlKind.AS
                                && name.equalsDeep(((SqlCall) item).operand(1), Litmus.IGNORE));
            case SqlCall call -> call.getOperandList().stream().anyMatch(operand -> containsAlias(operand, items));
            case SqlNodeList list -> list.stream().anyMatch(element -> containsAlias(element, items));
            case null, default -> false;
        };
    }

    private static void appendItems(SqlSelect select, List<SqlNode> addedItems) {
        List<SqlNode> items = new ArrayList<>(select.getSelectList());
        items.addAll(addedItems);
        select.setSelectList(new SqlNodeList(items, select.getSelectList().getParserPosition()));
    }

    /** Returns the keys over the columns of {@code plan}, which include the appended terms. */
    List<SortKey> bindSortKeys(LogicalPlan plan) {
        Function<SqlNode, Expression> termBinder = term -> missingTerms.contains(term)
                ? plan.root()
                        .columns()
                        .get(columns.size() + missingTerms.indexOf(term))
                        .toReference()
                : bindTerm(term);
        return terms.stream()
                .map(term -> SqlNodes.bindSortKey(term, termBinder))
                .toList();
    }

    private boolean isMissing(SqlNode term) {
        try {
            var _ = bindTerm(term);
            return false;
        } catch (QueryException error) {
            return error.getState() == SqlState.UNDEFINED_COLUMN || error.getState() == SqlState.GROUPING_ERROR;
        }
    }

    /** Binds a 1-based column index, a repetition of a select item, or an expression over the result columns. */
    private Expression bindTerm(SqlNode term) {
        if (term instanceof SqlNumericLiteral) {
            long ordinal = binder.bindExpression(
                    term, value -> Literals.requireInteger(value, "the ORDER BY index", 1, columns.size()));
            return columns.get((int) ordinal - 1).toReference();
        }
        if (query instanceof SqlSelect select
                && select.getSelectList().size() == columns.size() + missingTerms.size()) {
            for (int index = 0; index < columns.size(); index++) {
                if (term.equalsDeep(SqlNodes.unwrapCall(select.getSelectList().get(index), SqlKind.AS), Litmus.IGNORE)
                        && columns.stream().noneMatch(column -> column.name().equals(term.toString()))) {
                    return columns.get(index).toReference();
                }
            }
        }
        Expression bound = binder.bindExpression(term, Coercions::requireStorable);
        if (query instanceof SqlSelect select) {
            checkAliasesAreUnique(context, term, select.getSelectList());
        }
        return bound;
    }

    /** The result columns do not show a repeated alias, because it gets a suffix. */
    static void checkAliasesAreUnique(BindingContext context, SqlNode term, SqlNodeList items) {
        Map<String, SqlNode> itemsByAlias = new HashMap<>();
        for (SqlNode item : items) {
            if (containsAlias(term, SqlNodeList.of(item))) {
                String alias = ((SqlCall) item).operand(1).toString();
                SqlNode firstItem = itemsByAlias.computeIfAbsent(alias, _ -> item);
                if (!firstItem.equalsDeep(item, Litmus.IGNORE) && !context.haveSameExpression(firstItem, item)) {
                    throw new QueryException(
                            SqlState.AMBIGUOUS_COLUMN,
                            "ORDER BY column \"%s\" is ambiguous; rename one of the result columns".formatted(alias));
                }
            }
        }
    }
}
