package io.bullpen.session.rows;

import io.bullpen.data.Column;
import io.bullpen.data.QueryException;
import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.session.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.sql.BoundedQuery;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@code SELECT} over stored rows, which the coordinator filters, projects and orders itself. */
public final class LocalSelect {
    private final BoundedQuery query;
    private final Function<ResultTable, ResultTable> transformation;

    public LocalSelect(BoundedQuery query) {
        this.query = query;
        this.transformation = bindNode(query.plan().root());
    }

    /** Returns the rows that satisfy {@code predicate}. They may have further values after those of {@code columns}. */
    public static ResultCursor<List<@Nullable Object>> filterRows(
            ResultCursor<List<@Nullable Object>> rows, List<Column> columns, Expression predicate) {
        return rows.mapBatches(batch -> RowEvaluator.filterRows(new ResultTable(columns, batch), predicate)
                .rows());
    }

    /** Returns the result for the {@code rows} of the scanned table. */
    public ResultCursor<List<@Nullable Object>> transformRows(ResultCursor<List<@Nullable Object>> rows) {
        List<Column> columns = query.plan().findStream().columns();
        return new OrderedRows(
                query,
                rows.mapBatches(batch ->
                        transformation.apply(new ResultTable(columns, batch)).rows()));
    }

    private static Function<ResultTable, ResultTable> bindNode(LogicalNode node) {
        return switch (node) {
            case LogicalNode.Scan _ -> Function.identity();
            case LogicalNode.Filter filter ->
                bindNode(filter.input()).andThen(input -> RowEvaluator.filterRows(input, filter.predicate()));
            case LogicalNode.Project project ->
                bindNode(project.input()).andThen(input -> projectRows(input, project.columns()));
            default ->
                throw new QueryException(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "joins, windows and aggregates need a stream; name one first in FROM");
        };
    }

    private static ResultTable projectRows(ResultTable input, List<NamedExpression> columns) {
        return new ResultTable(
                columns.stream()
                        .map(column ->
                                new Column(column.name(), column.expression().type(), true))
                        .toList(),
                RowEvaluator.evaluateRows(
                        input, columns.stream().map(NamedExpression::expression).toList()));
    }
}
