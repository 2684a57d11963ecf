package io.bullpen.sql.binder;

import io.bullpen.data.Column;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expressions;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.LogicalPlan;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.plan.logical.ScanNode;
import io.bullpen.plan.logical.WindowAggregateNode;
import io.bullpen.sql.BoundedQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets a {@code SELECT} that runs once treat the rows of a time range as stored rows, which can be grouped without a window. */
final class StreamInputs {
    private final Map<String, LogicalPlan> plansByTable = new HashMap<>();

    /** Returns a scan of stored rows with the fields of {@code stream}, and remembers the plan that computes them. */
    Relation storeRows(BindingContext context, Relation stream) {
        List<NameScope.Field> fields = new ArrayList<>();
        List<NamedExpression> values = new ArrayList<>();
        List<Column> columns = new ArrayList<>();
        for (NameScope.Field field : stream.scope().fields()) {
            boolean nullable = context.isNullable(field.expression());
            ColumnReference column =
                    context.createColumn(field.name(), field.expression().type(), nullable);
            fields.add(new NameScope.Field(field.table(), field.name(), column, field.hidden()));
            values.add(new NamedExpression(column.name(), field.expression()));
            columns.add(new Column(column.name(), column.type(), nullable));
        }
        String table = "$range_" + plansByTable.size();
        plansByTable.put(table, new LogicalPlan(new ProjectNode(stream.node(), values), columns));
        return new Relation(
                new ScanNode(BoundedQuery.describeStoredRows(table, columns)), new NameScope(fields), null, null);
    }

    /** Creates the query for {@code plan}, with the stream input that it scans, if any. That computes only the columns that are read. */
    BoundedQuery createQuery(
            LogicalPlan plan, List<Column> columns, List<SortKey> order, long offset, @Nullable Long limit) {
        String table = plan.findStream().name();
        LogicalPlan input = plansByTable.get(table);
        if (input == null || !(plan.listNodes().get(1) instanceof WindowAggregateNode groups)) {
            return new BoundedQuery(plan, columns, order, offset, limit, input);
        }
        Set<ColumnReference> read = Expressions.collectColumns(Stream.concat(
                        groups.keys().stream().map(NamedExpression::expression),
                        groups.calls().stream().flatMap(call -> call.listArguments().stream()))
                .toList());
        List<Column> retained = input.columns().stream()
                .filter(column -> read.contains(new ColumnReference(column.name(), column.type())))
                .toList();
        return new BoundedQuery(
                plan.replaceStream(BoundedQuery.describeStoredRows(table, retained)),
                columns,
                order,
                offset,
                limit,
                input.retainColumns(retained));
    }
}
