package io.bullpen.sql.binder;

import io.bullpen.data.SqlType;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.RankFunction;
import io.bullpen.plan.expression.SortKey;
import io.bullpen.plan.logical.WindowTopNNode;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/** {@code DISTINCT ON (keys)}, which keeps the first row of each key in {@code order}: a top-N of stored rows with N = 1. */
record DistinctOn(List<SqlNode> keys, List<SqlNode> order) {
    /** Removes from the select list the item into which {@link DialectRewriter} turns the clause, if it is there. */
    static @Nullable DistinctOn extractClause(SqlSelect select, List<SqlNode> order) {
        SqlNodeList items = select.getSelectList();
        if (items.size() < 2
                || !(items.getFirst() instanceof SqlCall call)
                || !call.getOperator().getName().equals(DialectRewriter.DISTINCT_ON_FUNCTION)) {
            return null;
        }
        select.setSelectList(new SqlNodeList(items.subList(1, items.size()), items.getParserPosition()));
        return new DistinctOn(call.getOperandList(), order);
    }

    /** Binds the terms now, which collects their aggregates, and returns the function that appends the node. */
    UnaryOperator<Relation> bindClause(BindingContext context, Function<SqlNode, Expression> termBinder) {
        List<Expression> boundKeys = keys.stream().map(termBinder).toList();
        List<SortKey> sortKeys = order.stream()
                .map(term -> SqlNodes.bindSortKey(term, termBinder))
                .toList();
        return input -> input.withNode(new WindowTopNNode(
                input.node(),
                boundKeys,
                sortKeys,
                1,
                context.createColumn("rank", SqlType.BIGINT, false),
                RankFunction.ROW_NUMBER));
    }
}
