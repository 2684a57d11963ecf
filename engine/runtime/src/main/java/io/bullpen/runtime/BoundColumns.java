package io.bullpen.runtime;

import io.bullpen.data.Vector;
import io.bullpen.plan.expression.Expression;
import java.util.List;

/** The readers of several input expressions that are used together, such as the columns of a key. */
public final class BoundColumns {
    private final ColumnReader[] readers;
    private final Vector[] vectors;

    public BoundColumns(List<? extends Expression> expressions, InputBinder binder) {
        readers = expressions.stream().map(binder::bind).toArray(ColumnReader[]::new);
        vectors = new Vector[readers.length];
    }

    /** Returns the columns of the current batch, in an array that the next call reuses. */
    public Vector[] readVectors() {
        for (int i = 0; i < readers.length; i++) {
            vectors[i] = readers[i].read();
        }
        return vectors;
    }

    public boolean hasErrors(int rowCount) {
        for (Vector column : readVectors()) {
            if (column.hasErrors(rowCount)) {
                return true;
            }
        }
        return false;
    }
}
