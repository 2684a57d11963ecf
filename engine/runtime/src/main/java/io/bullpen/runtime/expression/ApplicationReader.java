package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.ColumnReference;
import io.bullpen.plan.expression.Lambda;
import io.bullpen.runtime.ColumnReader;
import java.util.function.Supplier;

/** Evaluates the body of an {@code APPLY} in a scope whose columns are the call's arguments. */
final class ApplicationReader implements ColumnReader {
    private final ExpressionScope scope;
    private final ExpressionScope bodyScope;
    private final ColumnReader body;
    private final Supplier<Vector> resultBuffer;

    ApplicationReader(ExpressionScope scope, Call call, Supplier<Vector> resultBuffer) {
        this.scope = scope;
        this.resultBuffer = resultBuffer;
        bodyScope = scope.deriveScope(parameter -> scope.bind(Lambda.getArgument(call, (ColumnReference) parameter)));
        body = bodyScope.bind(Lambda.getBody(call));
    }

    @Override
    public Vector read() {
        bodyScope.beginBatch(scope.getRowCount());
        Vector result = resultBuffer.get();
        result.copyFrom(body.read(), scope.getRowCount());
        bodyScope.finishBatch();
        return result;
    }
}
