package io.bullpen.session.select;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.Column;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.FilterNode;
import io.bullpen.plan.logical.LogicalNode;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.LookupJoinNode;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.plan.logical.WindowTopNNode;
import io.bullpen.session.read.OperatorRows;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.RowEvaluator;
import io.bullpen.sql.BoundedQuery;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A {@code SELECT} over stored rows, which the coordinator runs itself. An evaluation error fails the statement. */
public final class LocalSelect {
    private final BoundedQuery query;
    private final Catalog catalog;

    /** The output of one node. */
    private record Rows(List<Column> columns, ResultCursor<List<@Nullable Object>> cursor) {}

    public LocalSelect(BoundedQuery query, Catalog catalog) {
        this.query = query;
        this.catalog = catalog;
    }

    /** Returns true if {@code query} joins or groups rows, which takes as much memory as a preview. */
    public static boolean needsOperators(BoundedQuery query) {
        return query.plan().listNodes().stream()
                .anyMatch(node -> node instanceof LookupJoinNode
                        || node instanceof WindowAggregateNode
                        || node instanceof WindowTopNNode);
    }

    /** Returns the predicate that {@code plan} applies directly to the stored rows, or null. */
    public static @Nullable Expression findScanFilter(LogicalPlan plan) {
        return plan.listNodes().get(1) instanceof FilterNode filter ? filter.predicate() : null;
    }

    /** Returns the rows that satisfy {@code predicate}. They may have further values after those of {@code columns}. */
    public static ResultCursor<List<@Nullable Object>> filterRows(
            ResultCursor<List<@Nullable Object>> rows, List<Column> columns, Expression predicate) {
        return rows.mapBatches(batch -> RowEvaluator.filterRows(new ResultTable(columns, batch), predicate)
                .rows());
    }

    /** Returns the result for the {@code rows} of the scanned table. {@code reservation} receives each change of the retained bytes. */
    public ResultCursor<List<@Nullable Object>> transformRows(
            ResultCursor<List<@Nullable Object>> rows, LongConsumer reservation) {
        Rows output = new Rows(query.plan().findStream().columns(), rows);
        try {
            for (LogicalNode node : query.plan().listNodes()) {
                output = applyNode(node, output, reservation);
            }
        } catch (RuntimeException failure) {
            rows.close();
            throw failure;
        }
        return new OrderedRows(query, output.cursor(), reservation);
    }

    private Rows applyNode(LogicalNode node, Rows input, LongConsumer reservation) {
        return switch (node) {
            case ScanNode _ -> input;
            case FilterNode filter ->
                new Rows(input.columns(), filterRows(input.cursor(), input.columns(), filter.predicate()));
            case ProjectNode project -> projectRows(input, project.columns());
            case WindowTopNNode topN ->
                new Rows(input.columns(), new FirstRows(topN, input.columns(), input.cursor(), reservation));
            default -> {
                OperatorRows output = new OperatorRows(node, input.columns(), input.cursor(), catalog, reservation);
                yield new Rows(output.getColumns(), output);
            }
        };
    }

    private static Rows projectRows(Rows input, List<NamedExpression> columns) {
        List<Expression> expressions =
                columns.stream().map(NamedExpression::expression).toList();
        return new Rows(
                columns.stream()
                        .map(column ->
                                new Column(column.name(), column.expression().type(), true))
                        .toList(),
                input.cursor()
                        .mapBatches(batch ->
                                RowEvaluator.evaluateRows(new ResultTable(input.columns(), batch), expressions)));
    }
}
