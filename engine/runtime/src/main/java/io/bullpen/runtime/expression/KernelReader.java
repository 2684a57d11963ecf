package io.bullpen.runtime.expression;

import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.functions.Kernel;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.StringResults;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates one call from the columns of its arguments. */
final class KernelReader implements ColumnReader {
    private final ExpressionScope scope;
    private final Kernel kernel;
    private final BoundColumns arguments;
    private final Supplier<Vector> resultBuffer;
    /** Is null unless the result has strings, whose dictionary outlasts the batch. */
    private final StringResults.@Nullable Member resultMember;

    KernelReader(ExpressionScope scope, Call call, Supplier<Vector> pooledBuffer) {
        this.scope = scope;
        kernel = Kernels.createKernel(call);
        int columnCount =
                call.function() == ScalarFunction.IN ? 1 : call.arguments().size();
        arguments = new BoundColumns(call.arguments().subList(0, columnCount), scope);
        if (call.type().kind() == TypeKind.VARCHAR) {
            Vector strings = new Vector(call.type());
            resultBuffer = () -> strings;
            resultMember = scope.getPool().getStringResults().addVector(strings);
        } else {
            resultBuffer = pooledBuffer;
            resultMember = null;
        }
    }

    @Override
    public Vector read() {
        Vector[] columns = arguments.readVectors();
        Vector result = resultBuffer.get();
        if (resultMember == null) {
            result.reset(scope.getRowCount());
        } else {
            resultMember.resetVector(scope.getRowCount());
        }
        kernel.computeBatch(columns, scope.getRowCount(), result);
        return result;
    }
}
