package io.bullpen.session.select;

import io.bullpen.catalog.Catalog;
import io.bullpen.data.ByteSlice;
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
import io.bullpen.session.group.GroupResults;
import io.bullpen.session.read.LookupRows;
import io.bullpen.session.value.ResultCursor;
import io.bullpen.session.value.ResultTable;
import io.bullpen.session.value.RowEvaluator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One plan of a {@code SELECT} over stored rows, which the coordinator runs itself. An evaluation error fails the statement. */
public final class LocalSelect {
    private final LogicalPlan plan;
    private final Catalog catalog;

    /** The output of one node. */
    private record Rows(List<Column> columns, ResultCursor<List<@Nullable Object>> cursor) {}

    public LocalSelect(LogicalPlan plan, Catalog catalog) {
        this.plan = plan;
        this.catalog = catalog;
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
        return applyNodes(plan.listNodes(), new Rows(plan.findStream().columns(), rows), reservation);
    }

    /** Is {@link #transformRows} for the {@code partials} of {@code groups}, the node that follows the scan. */
    public ResultCursor<List<@Nullable Object>> transformPartials(
            WindowAggregateNode groups, ResultCursor<ByteSlice> partials, LongConsumer reservation) {
        List<LogicalNode> nodes = plan.listNodes();
        return applyNodes(
                nodes.subList(2, nodes.size()),
                new Rows(GroupResults.listColumns(groups), GroupResults.ofPartials(groups, partials, reservation)),
                reservation);
    }

    private ResultCursor<List<@Nullable Object>> applyNodes(
            List<LogicalNode> nodes, Rows input, LongConsumer reservation) {
        Rows output = input;
        try {
            for (LogicalNode node : nodes) {
                output = applyNode(node, output, reservation);
            }
        } catch (RuntimeException failure) {
            input.cursor().close();
            throw failure;
        }
        return output.cursor();
    }

    private Rows applyNode(LogicalNode node, Rows input, LongConsumer reservation) {
        return switch (node) {
            case ScanNode _ -> input;
            case FilterNode filter ->
                new Rows(input.columns(), filterRows(input.cursor(), input.columns(), filter.predicate()));
            case ProjectNode project -> projectRows(input, project.columns());
            case WindowTopNNode topN ->
                new Rows(input.columns(), new FirstRows(topN, input.columns(), input.cursor(), reservation));
            case WindowAggregateNode groups ->
                new Rows(
                        GroupResults.listColumns(groups),
                        GroupResults.ofRows(groups, input.columns(), input.cursor(), reservation));
            case LookupJoinNode join -> {
                LookupRows output = new LookupRows(join, input.columns(), input.cursor(), catalog, reservation);
                yield new Rows(output.getColumns(), output);
            }
            default -> throw new IllegalArgumentException(node.getClass().getSimpleName() + " needs an event time");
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
