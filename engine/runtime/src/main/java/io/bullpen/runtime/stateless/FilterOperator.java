package io.bullpen.runtime.stateless;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.physical.PhysicalOperator;
import io.bullpen.plan.table.ReferenceVersion;
import io.bullpen.runtime.BatchConsumer;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.Operator;
import io.bullpen.runtime.expression.ExpressionScope;
import io.bullpen.runtime.expression.RowErrorListener;
import io.bullpen.runtime.expression.RowFilter;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a {@link PhysicalOperator.RowWise} operator. Nothing downstream runs for a batch in which it keeps no row. */
public final class FilterOperator implements Operator {
    private final ExpressionScope output;
    private final BatchConsumer selector;
    private final @Nullable InnerJoinFilter innerJoin;

    private FilterOperator(
            ExpressionScope input,
            ExpressionScope output,
            List<RowFilter> filters,
            @Nullable InnerJoinFilter innerJoin) {
        this.output = output;
        this.innerJoin = innerJoin;
        selector = output.selectRowsOf(input, filters);
    }

    /** Keeps the rows for which all {@code conjuncts} are TRUE. {@code errorListener} gets rows of the input's origin. */
    public static FilterOperator ofPredicates(
            List<Expression> conjuncts, ExpressionScope input, ExpressionScope output, RowErrorListener errorListener) {
        List<RowFilter> filters = conjuncts.stream()
                .map(conjunct -> input.getOriginScope().bindPredicate(conjunct, errorListener))
                .toList();
        return new FilterOperator(input, output, filters, null);
    }

    /** Removes each row with an error in {@code expressions}, and reports the error that a strict function would yield. */
    public static FilterOperator ofErrorChecks(
            List<Expression> expressions,
            ExpressionScope input,
            ExpressionScope output,
            RowErrorListener errorListener) {
        ExpressionScope origin = input.getOriginScope();
        BoundColumns checkedColumns = new BoundColumns(expressions, origin);
        RowErrorListener largestErrorListener = (row, _) -> {
            int mark = Vector.PRESENT;
            for (Vector column : checkedColumns.readVectors()) {
                mark = Math.max(mark, column.getMark(row));
            }
            errorListener.onRowError(row, Vector.toError((byte) mark));
        };
        List<RowFilter> filters = expressions.stream()
                .map(expression -> origin.bindErrorCheck(expression, largestErrorListener))
                .toList();
        return new FilterOperator(input, output, filters, null);
    }

    /** Keeps the rows that pass {@code filter}, which is bound on the input's origin. */
    public static FilterOperator ofRowFilter(RowFilter filter, ExpressionScope input, ExpressionScope output) {
        return new FilterOperator(input, output, List.of(filter), null);
    }

    /** {@code versions} returns the version of the table that the current batch joins. */
    public static FilterOperator ofJoin(
            PhysicalOperator.LookupJoin plan,
            Supplier<ReferenceVersion> versions,
            ExpressionScope input,
            ExpressionScope output) {
        ExpressionScope origin = input.getOriginScope();
        BatchLookup lookup = origin.share(plan, () -> new BatchLookup(plan, versions, origin));
        InnerJoinFilter filter =
                plan.outer() ? null : new InnerJoinFilter(plan.table().name(), lookup);
        return new FilterOperator(input, output, filter == null ? List.of() : List.of(filter), filter);
    }

    public @Nullable InnerJoinFilter findInnerJoin() {
        return innerJoin;
    }

    @Override
    public ColumnReader bindOutput(ColumnReference column) {
        return output.bind(column);
    }

    @Override
    public long getIdleEndNanos() {
        return Long.MAX_VALUE;
    }

    @Override
    public void acceptBatch(int rowCount) {
        selector.acceptBatch(rowCount);
    }
}
