package io.bullpen.runtime.expression;

import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.functions.Kernel;
import io.bullpen.plan.expression.Expression;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/** Tests membership in a list of literals of any length. */
final class InKernel implements Kernel {
    private final RowIndex members;
    private int[] matches = {};

    InKernel(List<Expression> literals) {
        members = new RowIndex(new Vector[] {LiteralReader.toVector(literals)}, literals.size());
    }

    @Override
    public void computeBatch(Vector[] arguments, int rowCount, Vector result) {
        matches = IntArrays.grow(matches, rowCount, 0);
        members.findRows(arguments, rowCount, matches);
        for (int row = 0; row < rowCount; row++) {
            VectorRows.setBoolean(result, row, matches[row] != RowIndex.NO_MATCH);
        }
        VectorRows.mergeMarks(arguments, rowCount, result);
    }
}
