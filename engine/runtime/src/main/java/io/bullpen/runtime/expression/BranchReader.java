package io.bullpen.runtime.expression;

import io.bullpen.data.EvaluationError;
import io.bullpen.data.TypeKind;
import io.bullpen.data.Vector;
import io.bullpen.data.VectorRows;
import io.bullpen.plan.expression.Call;
import io.bullpen.plan.expression.Expression;
import io.bullpen.plan.expression.Literal;
import io.bullpen.plan.expression.ScalarFunction;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.ColumnReader;
import io.bullpen.runtime.MaskKernels;
import io.bullpen.runtime.RowMask;
import io.bullpen.runtime.tile.TileColumn;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Evaluates a CASE or COALESCE of numbers. Each branch takes a mask of the remaining rows, and is blended into the result under it.
 * A condition is thus a filter, and needs no BOOLEAN column.
 */
final class BranchReader implements ColumnReader {
    private final ExpressionScope scope;
    private final List<Branch> branches = new ArrayList<>();
    private final Supplier<Vector> resultBuffer;
    private final BufferPool.Borrower borrower;
    private final Supplier<RowMask> remainingBuffer;
    private final Supplier<RowMask> takenBuffer;
    private final Supplier<int[]> rowBuffer;

    /** Has the words of all rows that a branch has taken. The first branch is copied together with the second. */
    private long[] takenWords = {};

    private boolean resultHasTakenWords;

    private record Branch(RowFilter condition, TileColumn values, boolean constant) {}

    BranchReader(ExpressionScope scope, Call call, Supplier<Vector> resultBuffer) {
        this.scope = scope;
        this.resultBuffer = resultBuffer;
        borrower = scope.getPool().createBorrower();
        remainingBuffer = borrower.bindBuffer(RowMask.class, RowMask::new);
        takenBuffer = borrower.bindBuffer(RowMask.class, RowMask::new);
        rowBuffer = borrower.bindIndexArray();
        Supplier<RowMask> nullBuffer = borrower.bindBuffer(RowMask.class, RowMask::new);
        for (Iterator<Expression> arguments = call.arguments().iterator(); arguments.hasNext(); ) {
            Expression argument = arguments.next();
            if (!arguments.hasNext()) {
                branches.add(new Branch(_ -> {}, TileColumn.shareIn(scope, argument), argument instanceof Literal));
            } else if (call.function() == ScalarFunction.CASE) {
                RowFilter condition = scope.bindPredicate(argument, this::storeError);
                Expression value = arguments.next();
                branches.add(new Branch(condition, TileColumn.shareIn(scope, value), value instanceof Literal));
            } else {
                TileColumn values = TileColumn.shareIn(scope, argument);
                branches.add(new Branch(
                        mask -> removeNulls(values.read(), mask, nullBuffer.get()),
                        values,
                        argument instanceof Literal));
            }
        }
    }

    static boolean supportsCall(Call call) {
        return (call.function() == ScalarFunction.CASE || call.function() == ScalarFunction.COALESCE)
                && call.type().kind() != TypeKind.VARCHAR;
    }

    @Override
    public Vector read() {
        int rowCount = scope.getRowCount();
        Vector result = resultBuffer.get();
        result.reset(RowMask.countWords(rowCount) * Long.SIZE);
        RowMask remaining = remainingBuffer.get();
        RowMask taken = takenBuffer.get();
        remaining.selectAll(rowCount);
        takenWords = LongArrays.EMPTY_ARRAY;
        resultHasTakenWords = false;
        for (int i = 0; i < branches.size() && !remaining.isEmpty(); i++) {
            taken.copyFrom(remaining.getWords(), rowCount);
            branches.get(i).condition().filterRows(taken);
            if (!taken.isEmpty()) {
                remaining.removeRows(taken.getWords());
                copyRows(branches.get(i), taken, result);
            }
        }
        copyTakenWords(result);
        borrower.returnBuffers();
        return result;
    }

    private void removeNulls(Vector values, RowMask mask, RowMask nullRows) {
        nullRows.selectAll(scope.getRowCount());
        MaskKernels.keepMark(values, Vector.NULL, nullRows);
        mask.removeRows(nullRows.getWords());
    }

    private void storeError(int row, EvaluationError error) {
        resultBuffer.get().setMark(row, Vector.toMark(error));
        remainingBuffer.get().removeRow(row);
    }

    /** Copies the {@code taken} rows, and changes that mask. */
    private void copyRows(Branch branch, RowMask taken, Vector result) {
        Vector values = branch.values.read();
        if (values.isWide()) {
            copyTakenWords(result);
        } else {
            long[] words = MaskKernels.padWords(values.getWords(), scope.getRowCount());
            if (takenWords.length == 0) {
                takenWords = words;
            } else {
                MaskKernels.blendWords(taken, words, branch.constant ? 0 : -1, takenWords, result.getWords());
                takenWords = result.getWords();
                resultHasTakenWords = true;
            }
            taken.removeRows(branch.values.readPresentRows().getWords());
        }
        int[] rows = rowBuffer.get();
        for (int i = 0, count = taken.listRows(rows); i < count; i++) {
            VectorRows.copyRow(values, rows[i], result, rows[i]);
        }
    }

    private void copyTakenWords(Vector result) {
        if (takenWords.length > 0 && !resultHasTakenWords) {
            System.arraycopy(takenWords, 0, result.getWords(), 0, scope.getRowCount());
        }
        takenWords = result.getWords();
        resultHasTakenWords = true;
    }
}
