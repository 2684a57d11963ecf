package io.bullpen.runtime.expression;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.runtime.ColumnReader;
import java.util.function.Supplier;

/** Computes the exact value of a call for some rows of a batch, from those rows of its columns alone. */
final class SubsetEvaluator {
    private final ExpressionScope subset;
    private final ColumnReader result;
    private int[] rows = {};

    /** May be created during a batch, once {@code call} is bound in {@code scope}. */
    SubsetEvaluator(ExpressionScope scope, Call call) {
        subset = scope.deriveExactScope(column -> bindSubset(scope.bind(column), column.type()));
        result = subset.bind(call);
    }

    /** Replaces the contents of {@code target} with the values of the first {@code count} of {@code batchRows}. */
    void computeRows(int[] batchRows, int count, Vector target) {
        rows = batchRows;
        subset.beginBatch(count);
        target.copyFrom(result.read(), count);
        subset.finishBatch();
    }

    private ColumnReader bindSubset(ColumnReader column, SqlType type) {
        Supplier<Vector> buffer = subset.getBorrower().bindVector(type);
        return () -> {
            column.gatherRows(rows, subset.getRowCount(), buffer.get());
            return buffer.get();
        };
    }
}
