package io.bullpen.runtime.expression;

import io.bullpen.plan.expression.Expression;
import io.bullpen.runtime.BufferPool;
import io.bullpen.runtime.RowMask;
import java.util.List;
import java.util.function.Supplier;

/**
 * Applies an AND that can fail through the shared masks of its operands. Whether an operand's error counts depends on
 * the other operands, so a batch that has one evaluates the AND as a whole.
 */
final class ConjunctionFilter implements RowFilter {
    private final ExpressionScope scope;
    private final List<RowFilter> conjuncts;
    private final RowFilter wholeFilter;
    private final BufferPool.Borrower borrower;
    private final Supplier<RowMask> inputBuffer;
    private final Supplier<RowMask> conjunctBuffer;
    private boolean hasErrors;

    ConjunctionFilter(ExpressionScope scope, List<Expression> predicates, RowFilter wholeFilter) {
        this.scope = scope;
        this.wholeFilter = wholeFilter;
        conjuncts = predicates.stream()
                .map(predicate -> scope.bindPredicate(predicate, (_, _) -> hasErrors = true))
                .toList();
        borrower = scope.getPool().createBorrower();
        inputBuffer = borrower.bindBuffer(RowMask.class, RowMask::new);
        conjunctBuffer = borrower.bindBuffer(RowMask.class, RowMask::new);
    }

    @Override
    public void filterRows(RowMask mask) {
        RowMask inputRows = inputBuffer.get();
        RowMask conjunctRows = conjunctBuffer.get();
        inputRows.copyFrom(mask.getWords(), scope.getRowCount());
        hasErrors = false;
        for (RowFilter conjunct : conjuncts) {
            // NULL AND error is an error, so each operand must also see the rows that the others remove.
            conjunctRows.copyFrom(inputRows.getWords(), scope.getRowCount());
            conjunct.filterRows(conjunctRows);
            mask.intersectWith(conjunctRows.getWords());
        }
        if (hasErrors) {
            mask.copyFrom(inputRows.getWords(), scope.getRowCount());
            wholeFilter.filterRows(mask);
        }
        borrower.returnBuffers();
    }
}
