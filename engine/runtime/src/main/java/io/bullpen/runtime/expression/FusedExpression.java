package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Call;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates a tree of calls in one generated loop, or with a fallback for a batch that the loop cannot handle. */
final class FusedExpression implements ColumnReader {
    private final ExpressionScope scope;
    private final Fusion.Program program;
    private final OverflowCheck overflowCheck = new OverflowCheck();
    private final BoundColumns inputs;
    private final long[][] inputWords;
    private final ColumnReader fallback;
    private final Supplier<Vector> resultSupplier;
    /** Generated on first use, because most subexpressions are bound only for the sake of a fallback. */
    private @Nullable WordLoop loop;

    FusedExpression(ExpressionScope scope, Call call, ColumnReader fallback, Supplier<Vector> resultSupplier) {
        this.scope = scope;
        this.fallback = fallback;
        program = Fusion.translate(scope, overflowCheck, call);
        inputs = new BoundColumns(program.inputs(), scope);
        inputWords = new long[program.inputs().size()][];
        this.resultSupplier = resultSupplier;
    }

    @Override
    public Vector read() {
        Vector[] columns = inputs.readVectors();
        for (int i = 0; i < columns.length; i++) {
            if (columns[i].isWide() || (columns[i].hasMarks() && !program.strict())) {
                return fallback.read();
            }
            inputWords[i] = columns[i].getWords();
        }
        if (!overflowCheck.isSafe(program.bound())) {
            return fallback.read();
        }
        if (loop == null) {
            loop = LoopGenerator.getLoop(program.shape());
        }
        int rowCount = scope.getRowCount();
        Vector result = resultSupplier.get();
        result.reset(rowCount);
        loop.computeRows(inputWords, program.parameters(), result.getWords(), rowCount);
        VectorRows.mergeMarks(columns, rowCount, result);
        return result;
    }
}
