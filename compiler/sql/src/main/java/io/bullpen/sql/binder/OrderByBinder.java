package io.bullpen.sql.binder;

import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.util.Litmus;

/** Binds the ORDER BY of a SELECT that runs once. A term that its result columns cannot express becomes a further column. */
final class OrderByBinder {
    private final SqlNodeList terms;
    private final SqlNode query;
    private final List<NamedExpression> columns;
    private final ExpressionBinder binder;
    private final List<SqlNode> missingTerms = new ArrayList<>();

    OrderByBinder(BindingContext context, SqlOrderBy ordered, LogicalPlan plan) {
        terms = ordered.orderList;
        query = ordered.query instanceof SqlWith with ? with.body : ordered.query;
        columns = plan.root().columns();
        binder = new ExpressionBinder(context, NameScope.declareColumns(context, "", plan.columns()));
    }

    /** Appends those terms to the select list. Returns true if there are any, so that the query must be bound again. */
    boolean selectMissingTerms() {
        if (!(query instanceof SqlSelect select) || select.isDistinct()) {
            return false;
        }
        terms.stream().map(SqlNodes::unwrapSortTerm).filter(this::isMissing).forEach(missingTerms::add);
        List<SqlNode> items = new ArrayList<>(select.getSelectList());
        items.addAll(missingTerms);
        select.setSelectList(new SqlNodeList(items, select.getSelectList().getParserPosition()));
        return !missingTerms.isEmpty();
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
        return binder.bindExpression(term, Coercions::requireStorable);
    }
}
