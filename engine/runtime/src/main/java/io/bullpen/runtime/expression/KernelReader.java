package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.functions.Kernel;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.StringResults;

/** Evaluates one call from the columns of its arguments. */
final class KernelReader implements ColumnReader {
    private final ExpressionScope scope;
    private final Kernel kernel;
    private final BoundColumns arguments;
    private final Vector result;
    private final StringResults.Member resultMember;

    KernelReader(ExpressionScope scope, Call call) {
        this.scope = scope;
        kernel = Kernels.createKernel(call);
        int columnCount =
                call.function() == ScalarFunction.IN ? 1 : call.arguments().size();
        arguments = new BoundColumns(call.arguments().subList(0, columnCount), scope);
        result = new Vector(call.type());
        resultMember = scope.getPool().getStringResults().addVector(result);
    }

    @Override
    public Vector read() {
        resultMember.resetVector(scope.getRowCount());
        kernel.computeBatch(arguments.readVectors(), scope.getRowCount(), result);
        return result;
    }
}
