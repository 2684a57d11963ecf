package io.bullpen.runtime.expression;

import io.bullpen.data.StringDictionary;
import io.bullpen.data.Vector;
import io.bullpen.plan.expression.ColumnReference;
import java.util.Arrays;
import java.util.List;

/** A scope over boxed rows. The words of marked rows are arbitrary, as they may be in the engine. */
public final class ScopeFixture {
    private final List<Vector> vectors;
    private final ExpressionScope scope;
    private int columnReadCount;

    public ScopeFixture(List<ColumnReference> columns) {
        vectors = columns.stream().map(column -> new Vector(column.type())).toList();
        scope = new ExpressionScope(column -> () -> {
            columnReadCount++;
            return vectors.get(columns.indexOf(column));
        });
    }

    public ExpressionScope getScope() {
        return scope;
    }

    public int getColumnReadCount() {
        return columnReadCount;
    }

    public void replaceDictionaries() {
        vectors.forEach(vector -> vector.setDictionary(new StringDictionary()));
    }

    public void sendBatch(Object[]... rows) {
        for (int column = 0; column < vectors.size(); column++) {
            Vector vector = vectors.get(column);
            vector.reset(rows.length);
            Arrays.fill(vector.getWords(), -7);
            for (int row = 0; row < rows.length; row++) {
                vector.setObject(row, rows[row][column]);
            }
        }
        scope.acceptBatch(rows.length);
    }
}
