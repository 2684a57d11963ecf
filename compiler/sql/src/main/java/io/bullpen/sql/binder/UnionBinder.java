package io.bullpen.sql.binder;

import io.bullpen.data.SqlState;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSetOperator;

/** Binds a chain of UNION ALL. */
final class UnionBinder {
    private UnionBinder() {}

    static Relation bindUnion(BindingContext context, SqlCall union, Function<SqlNode, Relation> branchBinder) {
        InputProjection projection = new InputProjection(context);
        int columnCount = 0;
        for (SqlNode branch : SqlNodes.flattenCalls(union, UnionBinder::isUnionAll)) {
            Relation input = branchBinder.apply(branch);
            WindowTableBinder.requireGrouped(context, branch, input);
            if (input.isStored()) {
                throw context.createUnsupportedError(
                        branch, "each SELECT of UNION ALL must read a stream; query stored rows separately");
            }
            if (columnCount > 0 && input.scope().fields().size() != columnCount) {
                throw context.createError(
                        branch,
                        SqlState.SYNTAX_ERROR,
                        "this SELECT of UNION ALL has %d columns; select %d, as the first does"
                                .formatted(input.scope().fields().size(), columnCount));
            }
            columnCount = input.scope().fields().size();
            projection.addInput(input);
        }
        return context.locateErrors(union, projection::buildRelation);
    }

    static boolean isUnionAll(SqlNode node) {
        return node.getKind() == SqlKind.UNION && ((SqlSetOperator) ((SqlCall) node).getOperator()).isAll();
    }
}
