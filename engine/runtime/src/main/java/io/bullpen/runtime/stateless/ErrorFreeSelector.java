package io.bullpen.runtime.stateless;

import io.bullpen.data.SqlType;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BoundColumns;
import io.bullpen.runtime.InputBinder;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.expression.RowErrorListener;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/** Selects the rows in which no expression is an error, and reports each other row once. */
public final class ErrorFreeSelector {
    private final BoundColumns checkedColumns;
    private final RowErrorListener errorListener;
    private final Vector mergedMarks = new Vector(SqlType.BOOLEAN);
    private int[] rows = {};

    public ErrorFreeSelector(List<Expression> expressions, InputBinder input, RowErrorListener errorListener) {
        checkedColumns = new BoundColumns(expressions, input);
        this.errorListener = errorListener;
    }

    public SelectedRows selectRows(int rowCount) {
        if (!checkedColumns.hasErrors(rowCount)) {
            return new SelectedRows(RowMask.listAllRows(), rowCount);
        }
        rows = IntArrays.grow(rows, rowCount, 0);
        mergedMarks.reset(rowCount);
        VectorRows.mergeMarks(checkedColumns.readVectors(), rowCount, mergedMarks);
        int count = 0;
        for (int row = 0; row < rowCount; row++) {
            byte mark = mergedMarks.getMark(row);
            if (mark > Vector.NULL) {
                errorListener.onRowError(row, Vector.toError(mark));
            } else {
                rows[count++] = row;
            }
        }
        return new SelectedRows(rows, count);
    }
}
