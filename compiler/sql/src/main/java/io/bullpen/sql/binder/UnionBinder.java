package io.bullpen.sql.binder;

import io.bullpen.data.SqlState;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.NamedExpression;
import io.bullpen.plan.logical.ProjectNode;
import io.bullpen.sql.ComputedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSetOperator;

/** Binds a chain of UNION ALL. */
final class UnionBinder {
    private UnionBinder() {}

    static Relation bindUnion(BindingContext context, SqlCall union, Function<SqlNode, Relation> branchBinder) {
        InputProjection projection = new InputProjection(context);
        List<Relation> inputs = new ArrayList<>();
        for (SqlNode branch : SqlNodes.flattenCalls(union, UnionBinder::isUnionAll)) {
            Relation input = branchBinder.apply(branch);
            WindowTableBinder.requireGrouped(context, branch, input);
            if (input.isStored() && !context.canStoreRows(input)) {
                throw context.createUnsupportedError(
                        branch, "each SELECT of UNION ALL must read a stream; query stored rows separately");
            }
            inputs.add(input);
            int columnCount = inputs.getFirst().scope().fields().size();
            if (input.scope().fields().size() != columnCount) {
                throw context.createError(
                        branch,
                        SqlState.SYNTAX_ERROR,
                        "this SELECT of UNION ALL has %d columns; select %d, as the first does"
                                .formatted(input.scope().fields().size(), columnCount));
            }
            projection.addInput(input);
        }
        return context.locateErrors(
                union,
                () -> inputs.stream().anyMatch(Relation::isStored)
                        ? uniteStoredRows(context, inputs)
                        : projection.buildRelation());
    }

    private static Relation uniteStoredRows(BindingContext context, List<Relation> inputs) {
        List<NameScope.Field> fields = new ArrayList<>();
        List<List<NamedExpression>> valuesByInput = Stream.<List<NamedExpression>>generate(ArrayList::new)
                .limit(inputs.size())
                .toList();
        for (NameScope.Field field : inputs.getFirst().scope().fields()) {
            List<Expression> values = Coercions.unifyOperands(
                    "UNION ALL",
                    inputs.stream()
                            .map(input ->
                                    input.scope().fields().get(fields.size()).expression())
                            .toList());
            ColumnReference column =
                    context.createColumn(field.name(), values.getFirst().type(), true);
            IntStream.range(0, inputs.size())
                    .forEach(index ->
                            valuesByInput.get(index).add(new NamedExpression(column.name(), values.get(index))));
            fields.add(new NameScope.Field("", field.name(), column));
        }
        ComputedTables tables = context.getComputedTables();
        List<ProjectNode> branches = IntStream.range(0, inputs.size())
                .mapToObj(index -> new ProjectNode(
                        tables.storeRows(
                                        inputs.get(index),
                                        "a UNION ALL with stored rows needs an end of each stream; bound their event times in WHERE")
                                .node(),
                        valuesByInput.get(index)))
                .toList();
        return tables.defineTable(
                new NameScope(fields),
                (required, filters) -> new ComputedRows.Union(branches.stream()
                        .map(branch -> tables.resolvePlan(branch, required, filters))
                        .toList()));
    }

    static boolean isUnionAll(SqlNode node) {
        return node.getKind() == SqlKind.UNION && ((SqlSetOperator) ((SqlCall) node).getOperator()).isAll();
    }
}
