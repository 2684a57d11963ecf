package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Call;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.StringResults;

/** A call that reads one VARCHAR column only, and is evaluated once per distinct value. */
final class CachedStringExpression implements ColumnReader {
    private final ExpressionScope scope;
    private final DistinctStrings strings;
    private final DistinctStrings.Cursor cursor;
    private final ColumnReader newResults;
    private final Vector resultsByValueId;
    private final StringResults.Member resultsMember;
    private final Vector result;

    CachedStringExpression(ExpressionScope scope, DistinctStrings strings, Call call) {
        this.scope = scope;
        this.strings = strings;
        newResults = strings.bindOverNewValues(call);
        resultsByValueId = new Vector(call.type());
        resultsMember = scope.getPool().getStringResults().addVector(resultsByValueId);
        result = new Vector(call.type());
        cursor = strings.openCursor(this::storeResults);
    }

    @Override
    public Vector read() {
        int[] valueIds = cursor.readValueIds();
        result.gather(resultsByValueId, valueIds, scope.getRowCount());
        return result;
    }

    private void storeResults(int firstValueId, int valueCount) {
        if (firstValueId == 0) {
            resultsMember.resetVector(valueCount);
        }
        resultsByValueId.ensureCapacity(firstValueId + valueCount);
        Vector computed = newResults.read();
        for (int row = 0; row < valueCount; row++) {
            VectorRows.copyRow(computed, row, resultsByValueId, firstValueId + row);
        }
        if (resultsMember.hasFullDictionary()) {
            strings.requestRestart();
        }
    }
}
